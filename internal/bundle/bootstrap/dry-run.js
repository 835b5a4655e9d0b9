// Stands in for the handler while a deploy records which pages a start needs.
//
// No code of the function runs. The copy is thrown away afterwards. Every page read
// here is sent to hosts ahead of the start, instead of one fault at a time.
"use strict";

const { randomBytes, randomUUID } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");

// The function may replace these.
const { now } = Date;
const { random } = Math;

/** Uses the parts of Node.js that most handlers use. log is console.log as the bootstrap set it. */
async function runDry(event, context, log) {
  const names = Object.entries(event).map(([key, value]) => `${key}:${JSON.stringify(value)}`.toUpperCase());
  const numbers = Array.from({ length: 4 }, (_, index) => Math.floor(random() * 97) ^ index);
  log(context.awsRequestId, event);
  await Promise.all([sleep(1)]);
  return {
    ...event,
    text: [names.sort().join().trim().split(","), randomBytes(8).subarray(1).toString("hex"), randomUUID()],
    numbers: [numbers.reduce((sum, number) => sum + number) / new Set(numbers).size, Number("1"), now() * 1.5],
    other: [new Map([[1, 2]]).get(1), context.getRemainingTimeInMillis()],
  };
}

module.exports = { runDry };
