// Results and errors of every kind. The event names a case; any other event is returned.
/* eslint-disable no-throw-literal */
const vm = require("node:vm");

class SeatError extends Error {}
const cycle = {};
cycle.self = cycle;

const cases = {
  undefined: () => undefined,
  primitives: () => [null, true, 0, -0, NaN, 1e21, "", "é😀\ud800\u2028\0", undefined],
  string: () => "text",
  function: () => () => 1,
  symbol: () => Symbol("s"),
  objects: () => [Buffer.from("a"), new Date(0), new Map([[1, 2]]), new Uint8Array(1), /a/, new SeatError("e"), { toJSON: () => 1 }],
  buffer: () => Buffer.from("a"),
  bigint: () => ({ id: 1n }),
  cycle: () => cycle,
  "toJSON throws": () => ({ toJSON: () => null.property }),
  thenable: () => ({ then: (resolve) => resolve(1) }),
  "throws TypeError": () => null.property,
  "throws a subclass": () => { throw new SeatError("é\x7f\nsecond line"); },
  "throws a named error": () => { throw Object.assign(new Error("taken"), { name: "SeatTaken", code: 7 }); },
  "throws without a message": () => { throw new Error(); },
  "throws without a stack": () => { throw Object.assign(new Error("m"), { stack: undefined }); },
  "throws with a numeric message": () => { throw Object.assign(new Error(), { message: 1 }); },
  "throws from another realm": () => vm.runInNewContext("throw new RangeError('far')"),
  "throws an error-like object": () => { throw { name: "Like", message: "m", stack: "s" }; },
  "throws an object": () => { throw { statusCode: 400 }; },
  "throws an array": () => { throw [1, 2]; },
  "throws a string": () => { throw "text"; },
  "throws zero": () => { throw 0; },
  "throws null": () => { throw null; },
  "throws undefined": () => { throw undefined; },
};

exports.handler = async (event) => {
  if (event === "list") {
    return Object.keys(cases);
  }
  return event?.case ? cases[event.case]() : [event];
};
