// Collects barriers: the steps of initialization that copies cannot share.
"use strict";

const { existsSync } = require("node:fs");
const { BroadcastChannel, isMainThread, receiveMessageOnPort } = require("node:worker_threads");

const MODE = process.env.BURST_SNAPSHOT_MODE ?? "full";
const MAX_BARRIER_COUNT = 1000;

/** In an early run, stop takes the snapshot unless the deployer has accepted the barrier. */
const earlyRun = { stop: undefined };

const barriers = [];
const knownSites = new Set();
// Workers send their barriers to the main thread on this channel.
let channel;

function openWorkerChannel() {
  channel ??= new BroadcastChannel("burst.barriers");
  channel.onmessage = ({ data }) => isMainThread && barriers.push(data);
  channel.unref();
  return channel;
}

/** Announces the caller's next step. In an early run, this may return in a copy. */
function reachBarrier(kind, location, description) {
  const site = `${kind} ${location.split(" from ")[0]}`;
  if (knownSites.has(site)) {
    return;
  }
  knownSites.add(site);
  const barrier = { kind, location, description };
  if (!isMainThread) {
    openWorkerChannel().postMessage(barrier);
  } else if (earlyRun.stop) {
    earlyRun.stop(barrier);
  } else {
    barriers.push(barrier);
  }
}

/** Signals the host, which observes this system call until the snapshot. */
const sendMark = (name) => void existsSync(`/var/runtime/${name}`);

/** Returns the result of call, whose native draws are announced or renewed. The host reports any other one as a barrier. */
function classifyDraws(call) {
  sendMark("begin-classified-call");
  try {
    return call();
  } finally {
    sendMark("end-classified-call");
  }
}

/** In an early run, tells the host whether a read of the wall clock is a barrier from here on. */
function setClockObservation(isActive) {
  if (MODE === "early") {
    sendMark(`${isActive ? "resume" : "pause"}-clock-observation`);
  }
}

/** Returns the result of read, whose reads of the wall clock are no barrier. */
function readClockUnobserved(read) {
  if (earlyRun.stop === undefined) {
    return read();
  }
  setClockObservation(false);
  try {
    return read();
  } finally {
    setClockObservation(true);
  }
}

/** Returns the barriers that precede the snapshot, those of workers included. */
function takeBarriers() {
  for (let received; channel !== undefined && (received = receiveMessageOnPort(channel)); ) {
    barriers.push(received.message);
  }
  channel?.close();
  if (barriers.length > MAX_BARRIER_COUNT) {
    const description = `over ${MAX_BARRIER_COUNT} call sites that draw random values`;
    barriers.splice(MAX_BARRIER_COUNT, Infinity, { kind: "draw", location: "initialization", description });
  }
  return barriers.splice(0);
}

module.exports = { classifyDraws, earlyRun, MODE, openWorkerChannel, reachBarrier, readClockUnobserved, sendMark, setClockObservation, takeBarriers };
