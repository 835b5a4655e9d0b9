// Gives each restored copy its own process ID, generator seeds and pools of random bytes.
// It must be loaded before the function, which may keep references to the generators.
"use strict";

const { readlinkSync } = require("node:fs");

const { earlyRun, setClockObservation, takeBarriers } = require("./barriers.js");
const { saveUsage } = require("./clocks.js");
const { describeSockets, reopenedPorts, trackConnections } = require("./connections.js");
const { trackDraws } = require("./draws.js");
const { endInitialization, expireSeeds } = require("./generators.js");
const { removePatches, undoSteps } = require("./patches.js");
const { closeDebugger, listRenewals } = require("./pools.js");
const reseedOpenSSL = require("./reseed_openssl.node");
const { afterRestoreHooks } = require("./snapshot-restore.js");

// This file's first load precedes every module of the function, unless a wrapper has changed NODE_OPTIONS.
const PRELOAD_OPTION = /(?:^|\s)(?:-r|--require|--import|--(?:experimental-)?loader)[\s=]+(\S+)/;
const firstPreload = PRELOAD_OPTION.exec(`${process.env.NODE_OPTIONS} ${process.execArgv.join(" ")}`)?.[1];

let renewals = [];
let processId;

/** Observes initialization from the first call on. It must precede the function's imports. */
function startTracking() {
  if (undoSteps.length === 0) {
    trackDraws();
    trackConnections();
  }
}

function listBarriers() {
  const barriers = takeBarriers();
  if (firstPreload !== undefined && firstPreload !== `${__dirname}/preload.js`) {
    const remedy = "append it to the existing NODE_OPTIONS";
    barriers.push({ kind: "draw", location: firstPreload, description: "a preload that runs before the platform's", remedy });
  }
  if (process._getActiveRequests().some((request) => /^(GetAddrInfo|GetNameInfo|Query)ReqWrap$/.test(request.constructor?.name))) {
    barriers.push({ kind: "pending", description: "a name lookup in progress" });
  }
  return barriers;
}

/** Reports the barriers, and chooses what a copy renews. No callback may run between this and the snapshot. */
function prepareSnapshot(client) {
  setClockObservation(false);
  const sockets = describeSockets();
  earlyRun.stop = undefined;
  endInitialization();
  removePatches();
  closeDebugger();
  client.postJSON("/init/report", { barriers: listBarriers(), sockets, reopened_ports: reopenedPorts, has_after_restore_hooks: afterRestoreHooks.length > 0 });
  renewals = listRenewals();
  // Node.js reads the process ID once, at its start.
  Reflect.defineProperty(process, "pid", {
    get: () => (processId ??= Number(readlinkSync("/proc/self"))),
    set: (value) => (processId = value),
  });
  saveUsage();
}

/** Reseeds OpenSSL and the pools now, and the generators at their next use. */
function reseed() {
  reseedOpenSSL();
  expireSeeds();
  processId = undefined;
  for (let index = 0; index < renewals.length; index++) {
    renewals[index]();
  }
}

module.exports = { prepareSnapshot, reseed, startTracking };
