// Finds the point of an early snapshot: before the first draw, clock read, connection, worker or subprocess.
// The host finds the reads of the clock that no wrapper sees, and then selects exec.
"use strict";

const childProcess = require("node:child_process");
const dgram = require("node:dgram");
const dns = require("node:dns");
const fs = require("node:fs");
const { syncBuiltinESMExports } = require("node:module");
const { Socket } = require("node:net");
const { resolve } = require("node:path");

const { earlyRun, reachBarrier, readClockUnobserved, setClockObservation } = require("./barriers.js");
const { captureFrames, describeCallSite, isFunctionFrame, matchesSite } = require("./frames.js");
const { observer } = require("./generators.js");
const { observeCalls, runObserver, undoSteps } = require("./patches.js");
const { HARMLESS_CLOCK_IMPORTS } = require("./sites.js");

const createObserver = (kind, description) => () => reachBarrier(kind, describeCallSite(), description);

function announceRead(description) {
  const frames = captureFrames();
  const loaderIndex = frames.findIndex(({ file }) => file.startsWith("node:internal/modules/"));
  const moduleFrame = frames.slice(0, Math.max(loaderIndex, 0)).findLast(isFunctionFrame);
  if (moduleFrame === undefined || !matchesSite(moduleFrame, HARMLESS_CLOCK_IMPORTS)) {
    reachBarrier("clock", describeCallSite(frames), description);
  }
}

const announceClockRead = () => announceRead("a read of the clock");

/** Announces each read of a property. The value is read afterwards, which may be in a copy. */
function observeProperty(owner, name, announce) {
  const [original, value] = [Object.getOwnPropertyDescriptor(owner, name), owner[name]];
  const get = () => {
    runObserver(announce);
    return earlyRun.stop ? value : owner[name];
  };
  Object.defineProperty(owner, name, { get, configurable: true });
  undoSteps.push(() => (original ? Reflect.defineProperty(owner, name, original) : Reflect.deleteProperty(owner, name)));
}

/** Returns the result of read, in a copy unless the read is harmless. */
function readClock(read) {
  runObserver(announceClockRead);
  return readClockUnobserved(read);
}

/** The proxy stays in the copies, without its traps, because libraries compare the Date that they have kept. */
function observeDate() {
  const { now } = Date;
  const wrapper = (Date.now = Object.defineProperties(() => readClock(now), Object.getOwnPropertyDescriptors(now)));
  undoSteps.push(() => Date.now === wrapper && Reflect.set(Date, "now", now));
  const traps = {
    apply: (target) => readClock(target),
    construct(target, args, newTarget) {
      const construct = () => Reflect.construct(target, args, newTarget);
      return args.length === 0 ? readClock(construct) : construct();
    },
  };
  globalThis.Date = Date.prototype.constructor = new Proxy(Date, traps);
  undoSteps.push(() => (traps.apply = traps.construct = undefined));
}

function observeOpen(_receiver, [path]) {
  if (resolve(String(path?.pathname ?? path)).startsWith("/tmp/")) {
    reachBarrier("file", describeCallSite(), "an open file in /tmp");
  }
}

/** Passes each barrier to stop, before its step. */
function observeBarriers(stop) {
  earlyRun.stop = stop;
  const [onConnection, onSubprocess] = [createObserver("connection", "a connection"), createObserver("state", "a subprocess")];
  const listLookups = (owner) => Object.getOwnPropertyNames(owner).filter((name) => /^(lookup|resolve|reverse)/.test(name));
  const resolvers = [dns, dns.promises, dns.Resolver.prototype, dns.promises.Resolver.prototype];
  for (const [owner, names, observe] of [
    [Socket.prototype, ["connect"], onConnection],
    [dgram.Socket.prototype, ["connect", "send"], onConnection],
    ...resolvers.map((resolver) => [resolver, listLookups(resolver), onConnection]),
    [childProcess, ["execFileSync", "execSync", "spawnSync"], onSubprocess],
    [childProcess.ChildProcess.prototype, ["spawn"], onSubprocess],
    [fs, ["open", "openSync", "writeFileSync"], observeOpen],
    [fs.promises, ["appendFile", "open", "writeFile"], observeOpen],
    [fs, ["watch"], createObserver("state", "a file watcher")],
  ]) {
    names.forEach((name) => observeCalls(owner, name, observe));
  }
  observeDate();
  observeProperty(process, "pid", () => announceRead("a read of the process ID"));
  observeProperty(performance, "timeOrigin", announceClockRead);
  observer.onWorker = createObserver("state", "a worker thread");
  syncBuiltinESMExports();
  setClockObservation(true);
}

module.exports = { observeBarriers };
