// Range scans: a sorted array whose neighbouring elements were allocated far apart.
"use strict";

const records = require("./records");

const RANGE_LENGTH = 40;
// A prime that does not divide the record count, so that its multiples visit every index.
const ALLOCATION_STRIDE = 2_147_483_647;

const quotes = Array.from({ length: records.RECORD_COUNT }, (_, position) => {
  const index = (position * (ALLOCATION_STRIDE % records.RECORD_COUNT)) % records.RECORD_COUNT;
  return { sequence: index, signature: records.computeDigest(index), price: { cents: records.computeCents(index) } };
}).sort((a, b) => a.sequence - b.sequence);

function findPosition(sequence) {
  let [low, high] = [0, quotes.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    [low, high] = quotes[middle].sequence < sequence ? [middle + 1, high] : [low, middle];
  }
  return low;
}

exports.handler = records.createHandler((key) => {
  const start = findPosition(records.selectIndex(key, 0));
  return quotes.slice(start, start + RANGE_LENGTH).map(({ signature, price }) => `${signature} ${price.cents}\n`);
});
