// Frees buffers that were filled before the snapshot, and checks that new ones are zero.
const collect = globalThis.gc;

const SIZES = [5_000, 100_000, 3_000_000];
const buffers = Array.from({ length: 30 }, (_, index) => Buffer.alloc(SIZES[index % 3], index + 1));
const sumBytes = (buffer) => buffer.reduce((sum, byte) => sum + byte, 0);

exports.handler = async () => {
  buffers.splice(0, 6);
  collect();
  await new Promise(setImmediate);
  return [SIZES.map((size) => sumBytes(new Uint8Array(size))), buffers.map((buffer) => buffer.at(-1))];
};
