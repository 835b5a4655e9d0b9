// Handlers of every style. Each group is compared with the client that supports it.
/* eslint-disable no-throw-literal */
const http = require("node:http");
const { setTimeout: sleep } = require("node:timers/promises");

/** Keeps the event loop from ever being empty, as a connection pool does. */
const holdEventLoop = () => setInterval(() => {}, 1000);
const fail = () => { throw new RangeError("failed"); };
const queue = [];
const kept = {};

// Both clients support these. The reference is the client of Lambda's runtime for the Node.js version.
exports.common = {
  async: async (event) => event,
  promise: (event) => sleep(5, event),
  ignoresEventLoop: async () => holdEventLoop() && 1,
  throwsSynchronously: fail,
  throwsNull: () => { throw null; },
  returnsNothing: () => {},
  returnsNothingBeforeATimer: () => void setTimeout(() => {}, 5),
  receiver: async function handler() { "use strict"; return typeof this; },
  context: async (_event, c) => [
    c.awsRequestId, c.functionName, c.functionVersion, c.memoryLimitInMB, c.logGroupName, c.logStreamName,
    c.invokedFunctionArn, c.clientContext, c.identity, c.tenantId, c.getRemainingTimeInMillis() > 0,
  ],
  taskOrder: () => new Promise((resolve) => {
    process.nextTick(resolve, "tick");
    queueMicrotask(() => resolve("microtask"));
  }),
  exits: async () => process.exit(0),
  hasGlobal: async () => Object.keys(globalThis.awslambda).filter((name) => name !== "InvokeStore"),
  listensForRejections: async () => {
    process.on("unhandledRejection", () => {});
    Promise.reject(new Error("background"));
    return sleep(5, 1);
  },
};

// Version 4 refuses these or crashes.
exports.version3 = {
  callback: (event, _context, callback) => callback(null, event),
  callbackWaits: (_event, _context, callback) => {
    const result = [];
    callback(undefined, result);
    setTimeout(() => result.push("drained"), 5);
  },
  callbackDoesNotWait: (_event, context, callback) => {
    holdEventLoop();
    context.callbackWaitsForEmptyEventLoop = false;
    callback(null, 1);
  },
  callbackErrorDoesNotWait: (_event, _context, callback) => callback(holdEventLoop() && new Error("failed")),
  callbackWithFalse: (_event, _context, callback) => callback(false, 1),
  callbackTwice: (_event, _context, callback) => [callback(null, 1), callback(null, 2), callback("late")],
  callbackThenThrows: (_event, _context, callback) => fail(callback(null, 1)),
  callbackThenCrashes: (_event, _context, callback) => setTimeout(fail, 5, callback(null, 1)),
  callbackBeforePromise: async (_event, _context, callback) => callback(null, "callback") ?? "promise",
  promiseBeforeCallback: async (_event, _context, callback) => setTimeout(callback, 5, null, "callback") && "promise",
  callbackNeverCalled: (_event, _context, callback) => typeof callback,
  succeed: (_event, context) => context.succeed(holdEventLoop() && 1),
  succeedThenExits: (_event, context) => process.exit(context.succeed(1)),
  succeedThenKilled: (_event, context) => process.kill(process.pid, context.succeed(1) ?? "SIGKILL"),
  fail: (_event, context) => context.fail(),
  done: (_event, context) => context.done(null, 1),
  doneWithError: (_event, context) => context.done("failed", 1),
  contextKeys: async (_event, context) => Object.keys(context),
  promiseNeverSettles: () => new Promise(() => {}),
  rejectionAfterResult: async () => Promise.reject(new Error("background")) && "ok",
  rejectionBeforeResult: async () => Promise.reject(new Error("background")) && sleep(50),
  uncaughtException: () => sleep(50, setTimeout(fail)),
  returnsTimer: (_event, context) => setTimeout(() => context.succeed("real"), 5),
  returnsTimerOnly: () => setTimeout(() => {}, 5),
  returnsServer: (_event, context) => http.createServer().listen(0, "127.0.0.1", () => context.succeed("real")),
  returnsStringFirst: (_event, context) => setTimeout(context.succeed, 150, "real") && "incidental",
  returnsObjectFirst: (_event, { fail: reject }) => setTimeout(reject, 5, "real") && { incidental: true },
  returnsQueueLength: (...args) => setTimeout(() => queue.shift()(null, "real"), 5) && queue.push(args[2]),
  argumentsObject() { return setTimeout(arguments[2], 5, null, "real") && 1; },
  bound: ((_event, context) => setTimeout(context.done, 5, null, "real") && 1).bind(null),
  computedMethod: (_event, context) => setTimeout(context[["succeed"][0]], 5, "real") && 1,
  defaultParameters: (_event, context = {}, callback = fail) => setTimeout(callback, 5, null, context.functionName) && true,
};

// Version 3 ignores a returned value.
exports.version4 = {
  value: (event) => ({ event }),
  falsyValue: () => 0,
  valueWithHeldLoop: (_event, context) => holdEventLoop() && context.awsRequestId,
  valueWithCapturedContext: ({ seat }, context) => setInterval(() => console.log(context.awsRequestId, seat), 1e6) && 1,
  valueThroughWrapper: (...args) => exports.version4.valueWithHeldLoop(...args),
  valueWithKeptContext: (_event, context) => (kept.context = context).awsRequestId,
  valueWithPromotedContext: (_event, context) => {
    kept.objects = Array.from({ length: 2e6 }, () => ({}));
    return holdEventLoop() && Object.hasOwn(context, "awsRequestId");
  },
};

exports.list = async () => ["common", "version3", "version4"].flatMap((group) => Object.keys(exports[group]).map((name) => `${group}.${name}`));

exports.log = async () => {
  const error = Object.assign(new TypeError("failed"), { code: 7, stack: "first\nsecond" });
  for (const method of ["trace", "debug", "log", "info", "warn", "error", "fatal"]) {
    console[method]("%s %d", method, 1);
  }
  for (const args of [[], [{ nested: { error } }], [1n], ["two\nlines"], ["with", error], [error]]) {
    console.warn(...args);
  }
  throw error;
};
