// Grows the memory of an instance from before the snapshot, and traps on its guard pages.
// (module (memory (export "m") 1) (func (export "f") (param i32) (result i32) local.get 0 i32.load))
const code = "0061736d0100000001060160017f017f030201000503010001070902016d0200016600000a0901070020002802000b";
const { m: memory, f: load } = new WebAssembly.Instance(new WebAssembly.Module(Buffer.from(code, "hex"))).exports;
new Uint8Array(memory.buffer).fill(1);

exports.handler = async (step) => {
  const oldBytes = memory.grow(1) * 65_536;
  const trap = await Promise.resolve(1 << 30).then(load).catch((error) => error.name);
  new Uint8Array(memory.buffer)[oldBytes] = step;
  return [load(0), load(oldBytes), load(oldBytes + 4), trap];
};
