// Depends on an interval and on a distant timeout that were set before the snapshot.
const { EventEmitter, once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");

const ticks = new EventEmitter();
setInterval(() => ticks.emit("tick"), 5);
let hasExpired = false;
setTimeout(() => (hasExpired = true), 3_600_000);
const initialTime = performance.now();

exports.handler = async (step) => {
  await once(ticks, "tick");
  const start = Date.now();
  await sleep(20);
  return [step, hasExpired, performance.now() > initialTime, Date.now() - start >= 15];
};
