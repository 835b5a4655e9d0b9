// Calls a handler with AWS Lambda's context object and completion rules.
"use strict";

const { format } = require("node:util");

const { formatPost, getHeader } = require("./client.js");
const { createPlatformError } = require("./loader.js");

const LOG_LEVELS = { log: "INFO", info: "INFO", debug: "DEBUG", warn: "WARN", error: "ERROR", trace: "TRACE" };

const functionName = process.env.AWS_LAMBDA_FUNCTION_NAME;
const functionVersion = process.env.AWS_LAMBDA_FUNCTION_VERSION;
const memoryLimitInMB = process.env.AWS_LAMBDA_FUNCTION_MEMORY_SIZE;
const logGroupName = process.env.AWS_LAMBDA_LOG_GROUP_NAME;
const logStreamName = process.env.AWS_LAMBDA_LOG_STREAM_NAME;

let currentRequestId;

/** Gives console output Lambda's prefix, and loses no line when the process is killed. */
function configureLogging() {
  process.stdout._handle?.setBlocking(true);
  for (const [method, level] of Object.entries(LOG_LEVELS)) {
    console[method] = (...args) => {
      process.stdout.write(`${new Date().toISOString()}\t${currentRequestId}\t${level}\t${format(...args)}\n`);
    };
  }
}

/** Logs a thrown value and returns it as a Lambda error object. */
function reportError(thrown, errorType) {
  console.error(thrown);
  const isError = thrown instanceof Error;
  return JSON.stringify({
    errorType: errorType ?? (isError ? String(thrown.name) : typeof thrown),
    errorMessage: isError ? String(thrown.message) : format("%s", thrown),
    trace: isError ? String(thrown.stack).split("\n") : [],
  });
}

function parseJSON(text) {
  try {
    return JSON.parse(text.charCodeAt(0) === 0xfeff ? text.slice(1) : text);
  } catch (error) {
    throw createPlatformError("Runtime.UnmarshalError", error);
  }
}

/** One event. The first outcome, from whichever source, is its result. */
class Invocation {
  #head;
  #id;
  #onSettled;
  #isSettled = false;
  #callbackResult = null;

  /** onSettled receives the request that posts the result. */
  constructor(head, onSettled) {
    this.#head = head;
    this.#id = getHeader(head, "\r\nLambda-Runtime-Aws-Request-Id: ");
    this.#onSettled = onSettled;
    currentRequestId = this.#id;
  }

  start(handler, body) {
    try {
      const context = this.#createContext();
      const result = handler(body === "" ? {} : parseJSON(body), context, (error, value) => {
        if (error !== undefined && error !== null) {
          this.fail(error);
        } else if (context.callbackWaitsForEmptyEventLoop) {
          this.#callbackResult = value;
        } else {
          this.#succeed(value);
        }
      });
      if (typeof result?.then === "function") {
        result.then(context.succeed, context.fail);
      } else if (result !== undefined && handler.length < 3) {
        this.#succeed(result);
      }
    } catch (error) {
      this.fail(error);
    }
  }

  /** Ends the invocation because the event loop has nothing left to run. */
  finish() {
    this.#succeed(this.#callbackResult);
  }

  fail(error) {
    if (!this.#isSettled) {
      this.#settle("error", reportError(error));
    }
  }

  formatErrorRequest(error) {
    return formatPost(`/invocation/${this.#id}/error`, reportError(error));
  }

  #succeed(value) {
    try {
      if (!this.#isSettled) {
        this.#settle("response", JSON.stringify(value) ?? "null");
      }
    } catch (error) {
      this.fail(createPlatformError("Runtime.MarshalError", error));
    }
  }

  #settle(action, body) {
    this.#isSettled = true;
    this.#onSettled(formatPost(`/invocation/${this.#id}/${action}`, body));
  }

  #createContext() {
    const deadline = Number(getHeader(this.#head, "\r\nLambda-Runtime-Deadline-Ms: "));
    const clientContext = getHeader(this.#head, "\r\nLambda-Runtime-Client-Context: ");
    return {
      awsRequestId: this.#id,
      invokedFunctionArn: getHeader(this.#head, "\r\nLambda-Runtime-Invoked-Function-Arn: "),
      clientContext: clientContext && parseJSON(clientContext),
      identity: undefined,
      functionName,
      functionVersion,
      memoryLimitInMB,
      logGroupName,
      logStreamName,
      callbackWaitsForEmptyEventLoop: true,
      getRemainingTimeInMillis: () => deadline - Date.now(),
      succeed: (value) => this.#succeed(value),
      fail: (error) => this.fail(error ?? "handled"),
      done: (error, value) => (error === undefined || error === null ? this.#succeed(value) : this.fail(error)),
    };
  }
}

module.exports = { configureLogging, Invocation, reportError };
