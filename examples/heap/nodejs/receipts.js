// An allocation-heavy handler: each event makes a few megabytes of short-lived objects, which can start
// a collection of the young generation.
"use strict";

const records = require("./records");

const COPY_COUNT = 200;

const receipts = {};
for (let index = 0; index < records.RECORD_COUNT; index++) {
  const items = [0, 1].map((number) => ({ code: records.computeDigest(index, number), cents: records.computeCents(index) }));
  receipts[`receipt-${index}`] = { items };
}

// Copies 4 scattered receipts through JSON, repeatedly.
exports.handler = records.createHandler((key) => {
  let selected = [0, 1, 2, 3].map((step) => receipts[`receipt-${records.selectIndex(key, step)}`]);
  for (let count = 0; count < COPY_COUNT; count++) {
    selected = JSON.parse(JSON.stringify(selected)).map((receipt) => ({ ...receipt, layout: new Array(500).fill(count) }));
    selected.forEach((receipt) => delete receipt.layout);
  }
  return selected.flatMap(({ items }) => items.map(({ code, cents }) => `${code} ${cents}\n`));
});
