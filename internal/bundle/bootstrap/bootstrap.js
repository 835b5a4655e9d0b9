// Runs a Node.js handler as AWS Lambda's runtime does, with snapshot hooks.
//
// Whatever can be done before the snapshot is done there, once. A restored copy
// resumes inside waitForRestore.
"use strict";

const fs = require("node:fs");

const { getHeapCodeStatistics } = require("node:v8");
const { Client, connect, formatPost, INVOCATION_NEXT, RESTORE_NEXT } = require("./client.js");
const { runDry } = require("./dry-run.js");
const { configureLogging, Invocation, reportError } = require("./invocation.js");
const { createPlatformError, loadHandler } = require("./loader.js");
const { reseed } = require("./reseed.js");
const hooks = require("./snapshot-restore.js");

const { gc, performance, setImmediate } = globalThis; // the function may replace them
const getWallTime = Date.now;

const WARM_UP_COUNT = 16; // their replies must fit in the client's first read
const WARM_UP_REPLY =
  'HTTP/1.1 200 OK\r\nContent-Length: 15\r\nLambda-Runtime-Deadline-Ms: 1\r\n\r\n{"key":[1,"a"]}';

let client;
let dryHandler;
let invocation;
let startErrorPath = "/init/error";

/** Reports an error that no invocation can survive. */
function exitWithError(error, errorType) {
  try {
    client.send(invocation?.formatErrorRequest(error) ?? formatPost(startErrorPath, reportError(error, errorType)));
    client.receiveReply();
  } finally {
    process.exit(1);
  }
}

/** Receives one event. The handler's result goes to onSettled. */
function startInvocation(connection, handler, onSettled) {
  const { head, body } = connection.receiveReply();
  invocation = new Invocation(head, onSettled);
  invocation.start(head.includes("\r\nBurst-Dry-Run: ") ? dryHandler : handler, body);
}

/**
 * Runs the invocation path on canned replies, so that V8 compiles it before the
 * snapshot and not in every copy.
 */
async function warmUp() {
  const path = "/tmp/.warm-up";
  fs.writeFileSync(path, WARM_UP_REPLY.repeat(WARM_UP_COUNT));
  const descriptor = fs.openSync(path, "r+");
  const cannedClient = new Client(descriptor);
  for (let index = 0; index < WARM_UP_COUNT; index++) {
    const request = await new Promise((resolve) => startInvocation(cannedClient, async (event) => event, resolve));
    await new Promise(setImmediate);
    cannedClient.send(request);
    reseed();
    Math.random();
  }
  invocation = undefined;
  fs.closeSync(descriptor);
  fs.unlinkSync(path);
}

async function runHooks(list, errorType) {
  try {
    for (const hook of list) {
      await hook();
    }
  } catch (error) {
    exitWithError(error, errorType);
  }
}

function serve(handler) {
  // The result is sent from the event loop, not from a microtask: otherwise a
  // handler that never waits would keep the loop from ever running.
  const onSettled = (request) => setImmediate(sendResult, request);
  const sendResult = (request) => {
    client.send(request + INVOCATION_NEXT);
    client.receiveReply();
    startInvocation(client, handler, onSettled);
  };
  client.send(INVOCATION_NEXT);
  startInvocation(client, handler, onSettled);
}

/** Reports whether the function has a socket open besides the Runtime API's. */
function hasOpenSocket() {
  const isSocket = (name) => fs.statSync(`/proc/self/fd/${name}`, { throwIfNoEntry: false })?.isSocket();
  return fs.readdirSync("/proc/self/fd").filter((name) => Number(name) > 2 && isSocket(name)).length > 1;
}

/** Lets the event loop poll for I/O once and then run the close callbacks. */
async function runPendingCallbacks() {
  await new Promise(setImmediate);
  await new Promise(setImmediate);
}

/**
 * Keeps timeOrigin + now() the wall time, which tracing libraries rely on. The
 * monotonic clock does not count the time between the snapshot and the restore.
 */
function defineTimeOrigin() {
  let timeOrigin;
  Object.defineProperty(performance, "timeOrigin", {
    configurable: true,
    get: () => (timeOrigin ??= getWallTime() - performance.now()),
  });
}

/** Leaves V8 with no collection work, which every copy would otherwise repeat. */
function collectGarbage() {
  gc();
  // gc returns before sweeping has ended, and V8 then links the swept pages to
  // its free lists at a later allocation. Iterating the heap forces both now.
  getHeapCodeStatistics();
}

async function waitForRestore() {
  await runHooks(hooks.beforeSnapshotHooks, "Runtime.BeforeSnapshotError");
  await runPendingCallbacks();
  const hasConnections = hasOpenSocket();
  collectGarbage();
  await runPendingCallbacks();
  defineTimeOrigin();

  client.send(RESTORE_NEXT);
  client.receiveReply();
  startErrorPath = "/restore/error";
  reseed();
  if (hasConnections) {
    await runPendingCallbacks(); // connection pools see that their peers are gone
  }
  if (hooks.afterRestoreHooks.length > 0) {
    client.send(formatPost("/restore/hooks", "")); // from here on, a delay is the function's
    client.receiveReply();
  }
  await runHooks(hooks.afterRestoreHooks, "Runtime.AfterRestoreError");
}

async function main() {
  client = await connect(process.env.AWS_LAMBDA_RUNTIME_API);
  configureLogging();
  const { log } = console;
  dryHandler = (event, context) => runDry(event, context, log);
  process.on("uncaughtException", (error) => exitWithError(error));
  process.on("unhandledRejection", (reason) => exitWithError(createPlatformError("Runtime.UnhandledPromiseRejection", reason)));
  process.on("beforeExit", () => invocation?.finish());

  await warmUp();
  const handler = await loadHandler(process.env.LAMBDA_TASK_ROOT, process.env._HANDLER);
  // Node.js loads fetch at its first use, which would cost each copy 100 ms.
  // It is loaded after the function, which may install its own dispatcher.
  void globalThis.Headers;
  await waitForRestore();
  serve(handler);
}

main().catch((error) => exitWithError(error));
