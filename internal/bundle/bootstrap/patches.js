// Wraps functions of Node.js during initialization.
"use strict";

const undoSteps = [];
let isObserving = true;

/** Runs observer unless another one is running: the function's Error.prepareStackTrace or file system wrappers may draw too. */
function runObserver(observer, ...args) {
  if (isObserving && undoSteps.length > 0) {
    isObserving = false;
    try {
      observer?.(...args);
    } finally {
      isObserving = true;
    }
  }
}

/** Until removePatches, passes the receiver and the arguments of each call to before, and its result to after. apply makes the call. */
function observeCalls(owner, name, before, after, apply = Reflect.apply) {
  const original = owner[name];
  const wrapper = function (...args) {
    runObserver(before, this, args);
    const result = apply(original, this, args);
    runObserver(after, result);
    return result;
  };
  owner[name] = Object.defineProperties(wrapper, Object.getOwnPropertyDescriptors(original));
  undoSteps.push(() => owner[name] === wrapper && Reflect.set(owner, name, original));
}

/** A wrapper to which the function has kept a reference only forwards afterwards. */
function removePatches() {
  undoSteps.splice(0).reverse().forEach((undo) => undo());
}

module.exports = { observeCalls, removePatches, runObserver, undoSteps };
