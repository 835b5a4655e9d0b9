// The reviews of purchases, indexed by their tags.
"use strict";

const records = require("./records");

const reviews = Array.from({ length: records.RECORD_COUNT }, (_, index) => ({
  number: index,
  paragraphs: [0, 1, 2].map((number) => records.computeDigest(index, number)),
  purchase: { cents: records.computeCents(index), buyer: `buyer${index}@example.org` },
}));
const reviewsByTag = new Map([["", reviews]]);
for (let term = 0; term < records.TERM_COUNT; term++) {
  reviewsByTag.set(`tag-${term}`, records.listMatches(term).map((index) => reviews[index]));
}

// Lists the reviews of the cheapest purchases with one tag.
exports.handler = records.createHandler((key) =>
  [...reviewsByTag.get(`tag-${key % records.TERM_COUNT}`)]
    .sort((a, b) => a.purchase.cents - b.purchase.cents || a.number - b.number)
    .slice(0, 10)
    .flatMap(({ paragraphs, purchase }) => paragraphs.map((text) => `${text} ${purchase.cents}\n`)),
);
