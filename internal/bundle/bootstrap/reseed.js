// Gives each restored copy its own process ID, generator seeds and pools of random bytes.
// It must be loaded before the function, which may keep references to the generators.
"use strict";

const { readlinkSync } = require("node:fs");

const { startTracking, stopTracking } = require("./draws.js");
const { beginPendingRestore, endInitialization, endPendingRestore } = require("./generators.js");
const { listRenewals } = require("./pools.js");
const reseedOpenSSL = require("./reseed_openssl.node");

// This file's first load precedes every module of the function, unless a wrapper has changed NODE_OPTIONS.
const PRELOAD_OPTION = /(?:^|\s)(?:-r|--require|--import|--(?:experimental-)?loader)[\s=]+(\S+)/;
const firstPreload = PRELOAD_OPTION.exec(`${process.env.NODE_OPTIONS} ${process.execArgv.join(" ")}`)?.[1];

let renewals = [];
let processId;

/** Ends tracking, and returns the body of POST /init/entropy. */
function reportDraws() {
  endInitialization();
  const callSites = stopTracking();
  if (firstPreload !== undefined && firstPreload !== `${__dirname}/preload.js`) {
    callSites.push({ location: firstPreload, state: "a preload that runs before the platform's; append it to the existing NODE_OPTIONS" });
  }
  return JSON.stringify(callSites);
}

/** Chooses what a copy renews. It follows the last garbage collection, which drops unused pools. */
function prepareSnapshot() {
  renewals = listRenewals();
  beginPendingRestore();
  // Node.js reads the process ID once, at its start.
  Reflect.defineProperty(process, "pid", {
    get: () => (processId ??= Number(readlinkSync("/proc/self"))),
    set: (value) => (processId = value),
  });
}

/** Reseeds OpenSSL and the pools now, and the generators at their next use. */
function reseed() {
  reseedOpenSSL();
  endPendingRestore();
  processId = undefined;
  for (let index = 0; index < renewals.length; index++) {
    renewals[index]();
  }
}

module.exports = { prepareSnapshot, reportDraws, reseed, startTracking };
