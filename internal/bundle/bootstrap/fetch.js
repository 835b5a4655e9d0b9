// Loads the fetch of Node.js before the snapshot. At its first use, that would cost each copy 100 ms.
//
// Loading it installs a global dispatcher, which the package undici would take in place of its own, newer one. So that
// dispatcher stays hidden until the first step at which a fresh process would load fetch. See journal/first-invocation.md.
"use strict";

const { captureFrames } = require("./frames.js");

const DISPATCHER = Symbol.for("undici.globalDispatcher.1");
// Reading one of these globals loads fetch.
const LOADING_GLOBALS = ["CloseEvent", "EventSource", "FormData", "Headers", "MessageEvent", "Request", "Response", "WebSocket"];

let hiddenDispatcher;

/** Loads fetch, and returns the dispatchers that it has tried to define on globalThis, as [key, descriptor]. */
function loadWithoutDispatchers() {
  const { defineProperty } = Object;
  const definitions = [];
  const isDispatcher = (owner, key) => owner === globalThis && typeof key === "symbol" && key.description?.startsWith("undici.globalDispatcher.");
  Reflect.set(Object, "defineProperty", (owner, key, descriptor) => (isDispatcher(owner, key) ? definitions.push([key, descriptor]) && owner : defineProperty(owner, key, descriptor)));
  try {
    void globalThis.Headers;
  } finally {
    Reflect.set(Object, "defineProperty", defineProperty);
  }
  return definitions;
}

/** Replaces a global with an accessor. An assignment makes it a plain property again. */
function defineAccessor(key, get, enumerable) {
  const set = (value) => Reflect.defineProperty(globalThis, key, { value, writable: true, configurable: true });
  Reflect.defineProperty(globalThis, key, { get, set, enumerable, configurable: true });
}

function loadFetch() {
  const definitions = loadWithoutDispatchers();
  hiddenDispatcher = definitions.find(([key]) => key === DISPATCHER)?.[1].value;
  const replaced = new Map(); // the getter and the final descriptor of each accessor
  const reveal = () => {
    for (const [key, [get, descriptor]] of replaced) {
      if (Object.getOwnPropertyDescriptor(globalThis, key)?.get === get) {
        Reflect.defineProperty(globalThis, key, descriptor);
      }
    }
    replaced.clear();
  };
  const replace = (key, descriptor, isLoadingRead) => {
    const get = () => (isLoadingRead() ? (reveal(), descriptor.get ? descriptor.get.call(globalThis) : descriptor.value) : undefined);
    replaced.set(key, [get, descriptor]);
    defineAccessor(key, get, descriptor.enumerable);
  };
  for (const [key, descriptor] of definitions) {
    // The function may have kept a reference to fetch, so its call shows only as this read.
    replace(key, descriptor, () => captureFrames()[0]?.file.startsWith("node:") ?? true);
  }
  for (const name of definitions.length > 0 ? LOADING_GLOBALS : []) {
    const descriptor = Object.getOwnPropertyDescriptor(globalThis, name);
    void (descriptor && replace(name, descriptor, () => true));
  }
}

/** Returns a new Agent of the undici that fetch will use, or undefined if the function has installed another kind of dispatcher. */
function createPrivateDispatcher() {
  const dispatcher = hiddenDispatcher ?? globalThis[DISPATCHER];
  const hasSymbol = (object, description) => Object.getOwnPropertySymbols(object).some((symbol) => symbol.description === description);
  const prototype = dispatcher && Object.getPrototypeOf(dispatcher);
  const isAgent = prototype && hasSymbol(dispatcher, "factory") && hasSymbol(prototype, "dispatch") && /^_?Agent$/.test(prototype.constructor.name);
  return isAgent && !Object.hasOwn(prototype, "dispatch") ? new prototype.constructor() : undefined;
}

module.exports = { createPrivateDispatcher, loadFetch };
