// Passes a request's trace headers to the handler, as Lambda's runtime client does.
"use strict";

const NO_FIELDS = Object.freeze({});

/** Gives a context without trace fields its w3c method, without adding to its keys. */
const CONTEXT_PROTOTYPE = Object.defineProperty({}, "w3c", { value: () => NO_FIELDS, writable: true });

let hasTraceID = false;

/** Sets _X_AMZN_TRACE_ID, or removes it if traceID is undefined. */
function setTraceID(traceID) {
  if (traceID !== undefined) {
    process.env._X_AMZN_TRACE_ID = traceID;
  } else if (hasTraceID) {
    delete process.env._X_AMZN_TRACE_ID;
  }
  hasTraceID = traceID !== undefined;
}

/** Makes context.w3c() return the W3C fields of context.clientContext.w3c, and removes that member. */
function moveW3CFields(context) {
  const carried = context.clientContext.w3c;
  delete context.clientContext.w3c;
  const names = ["traceparent", "tracestate", "baggage"].filter((name) => typeof carried?.[name] === "string");
  const fields = Object.freeze(Object.fromEntries(names.map((name) => [name, carried[name]])));
  context.w3c = () => fields;
}

module.exports = { CONTEXT_PROTOTYPE, moveW3CFields, setTraceID };
