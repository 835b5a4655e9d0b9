// A hash table with chains of closures, each of which holds a JSON document that a read parses.
"use strict";

const records = require("./records");

const CHAIN_LENGTH = 6;
const buckets = new Array(Math.ceil(records.RECORD_COUNT / CHAIN_LENGTH)).fill(() => undefined);

for (let index = 0; index < records.RECORD_COUNT; index++) {
  const items = [0, 1].map((number) => ({ code: records.computeDigest(index, number), cents: records.computeCents(index) }));
  const document = JSON.stringify({ basket: index, items });
  const findInRest = buckets[index % buckets.length];
  buckets[index % buckets.length] = (basket) => (basket === index ? document : findInRest(basket));
}

// Lists the items of 5 scattered baskets.
exports.handler = records.createHandler((key) =>
  Array.from({ length: 5 }, (_, step) => records.selectIndex(key, step))
    .flatMap((basket) => JSON.parse(buckets[basket % buckets.length](basket)).items)
    .map(({ code, cents }) => `${code} ${cents}\n`),
);
