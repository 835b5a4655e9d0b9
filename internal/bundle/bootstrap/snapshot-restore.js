// Snapshot hooks. A function loads this module with require("snapshot-restore"),
// or uses the same functions on the global object `snapshotRestore`. Hooks may
// be async.
"use strict";

const beforeSnapshotHooks = [];
const afterRestoreHooks = [];

/** Calls hook once before the snapshot. The last one registered runs first. */
function registerBeforeSnapshot(hook) {
  beforeSnapshotHooks.unshift(hook);
  return hook;
}

/** Calls hook in each copy before its first event, in order of registration. */
function registerAfterRestore(hook) {
  afterRestoreHooks.push(hook);
  return hook;
}

module.exports = { registerBeforeSnapshot, registerAfterRestore, beforeSnapshotHooks, afterRestoreHooks };
