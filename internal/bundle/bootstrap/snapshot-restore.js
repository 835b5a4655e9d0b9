// Snapshot hooks. A function requires or imports this module as
// "snapshot-restore". Hooks may be async.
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
