// Calls a handler with AWS Lambda's context object and completion rules.
"use strict";

const { formatPost, getHeader } = require("./client.js");
const { createPlatformError, createStringifyError, describeError, HAS_NODE_24_RULES } = require("./errors.js");
const { logError, REQUEST_ID } = require("./logging.js");
const { CONTEXT_PROTOTYPE, moveW3CFields, setTraceID } = require("./trace.js");
const { waitUntilUnreachable } = require("./reachability.js");

const functionName = process.env.AWS_LAMBDA_FUNCTION_NAME;
const functionVersion = process.env.AWS_LAMBDA_FUNCTION_VERSION;
const memoryLimitInMB = process.env.AWS_LAMBDA_FUNCTION_MEMORY_SIZE;
const logGroupName = process.env.AWS_LAMBDA_LOG_GROUP_NAME;
const logStreamName = process.env.AWS_LAMBDA_LOG_STREAM_NAME;

const { now } = Date; // the function may replace it

const HANDLER_RECEIVER = {}; // `this` in a handler is an object on Lambda

function parseJSON(text) {
  try {
    return JSON.parse(text.charCodeAt(0) === 0xfeff ? text.slice(1) : text);
  } catch (error) {
    throw createPlatformError("Runtime.UnmarshalError", error);
  }
}

/** Reports whether value is a function, timer, server, request or stream, which is never a result. */
const isHandle = (value) => [value, value?.on, value?.unref].some((member) => typeof member === "function");

/** The closure shares no scope with the functions that complete an invocation. */
const createCountdown = (deadline) => () => deadline - Date.now();

/** One event. The first outcome, from whichever source, is its result. */
class Invocation {
  #reply;
  #id;
  #onSettled;
  #hasOutcome = false;
  #isSettled = false;
  #resultAtDrain = null;
  #cancelWait;
  #enteredMs = 0;

  /** reply carries the event. onSettled receives the request that posts the result. */
  constructor(reply, onSettled) {
    this.#reply = reply;
    this.#id = getHeader(reply.head, "\r\nLambda-Runtime-Aws-Request-Id: ");
    this.#onSettled = onSettled;
    globalThis[REQUEST_ID] = this.#id;
  }

  /** lateCompletion is the result of findLateCompletion for handler. */
  start(handler, lateCompletion) {
    // The callback and the context's methods all refer to this function, and nothing else may.
    const complete = (error, value, waitsForDrain) => this.#complete(error, value, waitsForDrain);
    try {
      const { body, isValidUTF8 } = this.#reply;
      if (!isValidUTF8) {
        throw createPlatformError("Runtime.UnmarshalError", "the event or the client context is not valid UTF-8");
      }
      const context = this.#createContext(complete);
      const callback = (error, value) => complete(error, value, context.callbackWaitsForEmptyEventLoop);
      const event = body === "" ? {} : parseJSON(body);
      this.#enteredMs = now();
      const result = handler.call(HANDLER_RECEIVER, event, context, callback);
      if (typeof result?.then === "function") {
        result.then(context.succeed, HAS_NODE_24_RULES ? (error) => this.#throw(error) : context.fail);
      } else if (handler.length < 3 && !isHandle(result) && (result !== undefined || HAS_NODE_24_RULES)) {
        if (lateCompletion === "nothing") {
          this.#succeed(result);
        } else {
          this.#acceptReturnValue(result, new WeakSet().add(lateCompletion === "callback" ? callback : complete));
        }
      }
    } catch (error) {
      this.#throw(error);
    }
  }

  /** Ends the invocation because the event loop has nothing left to run. */
  finish() {
    this.#succeed(this.#resultAtDrain);
  }

  fail(error, heading = "Invoke Error") {
    logError(heading, error);
    this.#settle("error", JSON.stringify(describeError(error)));
  }

  /**
   * A returned value may be incidental, as in `(...args) => queue.push(args)`. It is the result only
   * once no other can come: the event loop is empty, or the function in completions is unreachable.
   */
  #acceptReturnValue(value, completions) {
    if (!this.#hasOutcome) {
      this.#resultAtDrain = value;
      this.#cancelWait = waitUntilUnreachable(completions, () => this.finish());
    }
  }

  #throw(error) {
    if (HAS_NODE_24_RULES && !this.#hasOutcome) {
      this.fail(error); // even null
    } else {
      this.#complete(error, undefined, true);
    }
  }

  #complete(error, value, waitsForDrain) {
    if (this.#hasOutcome) {
      return;
    }
    this.#hasOutcome = true;
    this.#cancelWait?.();
    if (error !== undefined && error !== null) {
      this.fail(error);
    } else if (waitsForDrain) {
      this.#resultAtDrain = value;
    } else {
      this.#succeed(value);
    }
  }

  #succeed(value) {
    let body;
    try {
      body = JSON.stringify(value ?? null);
    } catch (error) {
      this.fail(createStringifyError(error));
      return;
    }
    if (body === undefined) {
      this.fail(new TypeError("Wrong arguments")); // Lambda's error for a function or a symbol
    } else {
      this.#settle("response", body);
    }
  }

  #settle(action, body) {
    if (!this.#isSettled) {
      this.#isSettled = this.#hasOutcome = true;
      this.#cancelWait?.();
      this.#onSettled(formatPost(`/invocation/${this.#id}/${action}`, body, `Burst-Entered-Unix-Us: ${this.#enteredMs}000\r\n`));
    }
  }

  #createContext(complete) {
    const { head } = this.#reply;
    const clientContext = getHeader(head, "\r\nLambda-Runtime-Client-Context: ");
    setTraceID(getHeader(head, "\r\nLambda-Runtime-Trace-Id: "));
    const context = {
      __proto__: CONTEXT_PROTOTYPE,
      callbackWaitsForEmptyEventLoop: true,
      succeed: (value) => complete(null, value, false),
      fail: (error) => complete(error ?? "handled"),
      done: (error, value) => complete(error, value, false),
      functionVersion,
      functionName,
      memoryLimitInMB,
      logGroupName,
      logStreamName,
      clientContext: clientContext && parseJSON(clientContext),
      identity: undefined,
      invokedFunctionArn: getHeader(head, "\r\nLambda-Runtime-Invoked-Function-Arn: "),
      awsRequestId: this.#id,
      tenantId: undefined,
      getRemainingTimeInMillis: createCountdown(Number(getHeader(head, "\r\nLambda-Runtime-Deadline-Ms: "))),
    };
    if (context.clientContext?.w3c !== undefined) {
      moveW3CFields(context);
    }
    return context;
  }
}

module.exports = { Invocation };
