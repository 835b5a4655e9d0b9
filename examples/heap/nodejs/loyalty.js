// A map of members, each with a list of purchases.
"use strict";

const records = require("./records");

const members = new Map();
for (let index = 0; index < records.RECORD_COUNT; index++) {
  const purchases = Array.from({ length: 3 }, (_, number) => ({
    receipt: records.computeDigest(index, number),
    amounts: [records.computeCents(index), number],
  }));
  members.set(`member-${index}`, { address: `member${index}@example.org`, purchases });
}

// Lists the purchases of 5 scattered members.
exports.handler = records.createHandler((key) =>
  Array.from({ length: 5 }, (_, step) => members.get(`member-${records.selectIndex(key, step)}`))
    .flatMap((member) => member.purchases)
    .map(({ receipt, amounts }) => `${receipt} ${amounts[0]}\n`),
);
