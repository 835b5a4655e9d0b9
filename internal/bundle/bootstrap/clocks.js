// Keeps the clocks of each thread consistent with what initialization has read from them.
// It must be loaded before the function, which may keep references to the readers.
"use strict";

const { getEnvironmentData, isMainThread, setEnvironmentData } = require("node:worker_threads");

const OFFSETS_KEY = "burst.usageOffsets";
const SHIFTED_ORIGIN_KEY = "burst.hasShiftedOrigin";
// The members of each reader's result that only grow.
const COUNTERS = {
  cpuUsage: ["user", "system"],
  resourceUsage: ["userCPUTime", "systemCPUTime", "minorPageFault", "majorPageFault", "fsRead", "fsWrite", "voluntaryContextSwitches", "involuntaryContextSwitches"],
  ...(isMainThread && process.threadCpuUsage && { threadCpuUsage: ["user", "system"] }),
};

const { now } = Date;
// All threads share what the process had used at the snapshot, in the order of COUNTERS.
const offsets = getEnvironmentData(OFFSETS_KEY) ?? new Float64Array(new SharedArrayBuffer(8 * Object.values(COUNTERS).flat().length));
setEnvironmentData(OFFSETS_KEY, offsets);
const readers = [];

/** Makes a copy's counters go on from those of the snapshot, although the kernel's start at zero. A worker calls waitUntilRestored first. */
function continueUsage(waitUntilRestored) {
  let firstIndex = 0;
  for (const [name, members] of Object.entries(COUNTERS)) {
    const [read, readerOffsets] = [process[name], offsets.subarray(firstIndex, (firstIndex += members.length))];
    readers.push({ read, members, readerOffsets });
    const wrapper = (previous) => {
      if (!isMainThread) {
        waitUntilRestored();
      }
      const usage = read(previous);
      members.forEach((member, index) => (usage[member] += readerOffsets[index]));
      return usage;
    };
    process[name] = Object.defineProperties(wrapper, Object.getOwnPropertyDescriptors(read));
  }
}

/** Only the snapshot may follow on this thread. */
function saveUsage() {
  for (const { read, members, readerOffsets } of readers) {
    const usage = read();
    readerOffsets.set(members.map((member) => usage[member]));
  }
}

/** The monotonic clock of an early copy excludes the snapshot's age. The workers that start afterwards do the same. */
function shiftTimeOrigin() {
  setEnvironmentData(SHIFTED_ORIGIN_KEY, true);
  Reflect.defineProperty(performance, "timeOrigin", { value: now() - performance.now(), configurable: true });
}

const hasShiftedOrigin = () => getEnvironmentData(SHIFTED_ORIGIN_KEY) === true;

if (hasShiftedOrigin()) {
  shiftTimeOrigin();
}

module.exports = { continueUsage, hasShiftedOrigin, saveUsage, shiftTimeOrigin };
