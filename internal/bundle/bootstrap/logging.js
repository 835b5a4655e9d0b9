// Console output in Lambda's formats, selected by AWS_LAMBDA_LOG_FORMAT and AWS_LAMBDA_LOG_LEVEL.
"use strict";

const { format } = require("node:util");

const { readClockUnobserved } = require("./barriers.js");
const { describeError } = require("./errors.js");

const { now } = Date;
const formatTime = () => new Date(readClockUnobserved(now)).toISOString(); // the time of a log line is no barrier

const LEVELS = ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"];
/** Logging libraries read the invocation ID from this property of globalThis. */
const REQUEST_ID = Symbol.for("aws.lambda.runtime.requestId");

const isJSONFormat = process.env.AWS_LAMBDA_LOG_FORMAT?.toUpperCase() === "JSON";

const splitStack = ({ stack }) => (typeof stack === "string" ? stack.split("\n") : stack);
const listErrorFields = (error) => ({ errorType: error.constructor?.name, errorMessage: error.message, stackTrace: splitStack(error) });

function formatTextRecord(level, message, ...parameters) {
  return `${formatTime()}\t${globalThis[REQUEST_ID]}\t${level}\t${format(message, ...parameters)}`;
}

/** A single argument keeps its structure, if it can be encoded. */
function formatJSONRecord(level, message, ...parameters) {
  const record = { timestamp: formatTime(), level, requestId: globalThis[REQUEST_ID] };
  if (parameters.length > 0) {
    const error = parameters.find((parameter) => parameter instanceof Error);
    return JSON.stringify({ ...record, message: format(message, ...parameters), ...(error && listErrorFields(error)) });
  }
  try {
    return JSON.stringify({ ...record, message }, (_key, value) => (value instanceof Error ? { ...listErrorFields(value), ...value } : value));
  } catch {
    return JSON.stringify({ ...record, message: format(message) });
  }
}

/** Replaces the console's methods. No line is lost when the process is killed. */
function configureLogging() {
  // Both descriptors share O_NONBLOCK, which the first use of either stream sets.
  for (const stream of [process.stdout, process.stderr]) {
    stream._handle?.setBlocking(true);
  }
  const formatRecord = isJSONFormat ? formatJSONRecord : formatTextRecord;
  const minLevelIndex = LEVELS.indexOf(process.env.AWS_LAMBDA_LOG_LEVEL?.toUpperCase());
  for (const [index, level] of LEVELS.entries()) {
    const writeRecord = (...args) => void process.stdout.write(`${formatRecord(level, ...args)}\n`);
    console[level.toLowerCase()] = index >= minLevelIndex ? writeRecord : () => {};
  }
  console.log = console.info;
}

function expandError(_key, value) {
  return value instanceof Error
    ? { errorType: value.name, errorMessage: value.message, code: value.code, ...value, stack: splitStack(value) }
    : value;
}

/** Logs the failure of an invocation. */
function logError(heading, thrown) {
  try {
    const error = thrown instanceof Error ? thrown : new Error(String(thrown));
    console.error(...(isJSONFormat ? [error] : [heading, `\t${JSON.stringify(error, expandError)}`]));
  } catch {
    console.error(heading, `\t${JSON.stringify(describeError(thrown))}`);
  }
}

module.exports = { configureLogging, logError, REQUEST_ID };
