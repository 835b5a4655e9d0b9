// Lambda's error objects.
"use strict";

const { isNativeError } = require("node:util").types;

// Lambda's Node.js 24 runtime has a new client (aws-lambda-ric 4), with other rules.
const HAS_NODE_24_RULES = parseInt(process.versions.node) >= 24;

const UNREADABLE_ERROR = {
  errorType: "handled",
  errorMessage:
    "callback called with Error argument, but there was a problem while retrieving one or more of its message, name, and stack",
  trace: HAS_NODE_24_RULES ? [] : undefined,
};

/** Returns an error that is reported under the type name, with the stack of cause if it has one. */
function createPlatformError(name, cause) {
  const error = new Error(String(cause));
  error.name = name;
  error.stack = cause?.stack ?? `${name}: ${error.message}`;
  return error;
}

/** Returns the error for a result that JSON.stringify refuses. */
function createStringifyError(cause) {
  const error = new Error("Unable to stringify response body", { cause });
  return HAS_NODE_24_RULES ? createPlatformError("Runtime.JSONStringifyError", error.message) : error;
}

function isError(thrown) {
  if (HAS_NODE_24_RULES) {
    return thrown instanceof Error;
  }
  return isNativeError(thrown) || ["name", "message", "stack"].every((key) => thrown?.[key] && typeof thrown[key] === "string");
}

const escapeDelete = (text) => text?.replaceAll("\x7f", "%7F");

/** Returns the error object for any thrown value. */
function describeError(thrown) {
  try {
    if (!isError(thrown)) {
      return { errorType: typeof thrown, errorMessage: HAS_NODE_24_RULES ? String(thrown) : thrown.toString(), trace: [] };
    }
    const stack = escapeDelete(thrown.stack);
    const trace = stack === undefined && HAS_NODE_24_RULES ? [] : stack.split("\n");
    return { errorType: escapeDelete(thrown.name), errorMessage: escapeDelete(thrown.message), trace };
  } catch {
    return UNREADABLE_ERROR;
  }
}

module.exports = { createPlatformError, createStringifyError, describeError, HAS_NODE_24_RULES };
