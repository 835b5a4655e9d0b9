// Shrinks and grows a buffer in place. The bytes that return must be zero.
// Node.js 18 lacks resize, and its buffer keeps its size.
const buffer = new ArrayBuffer(1 << 20, { maxByteLength: 1 << 22 });
const bytes = new Uint8Array(buffer).fill(7);

exports.handler = async (step) => {
  buffer.resize?.((1 << 19) >> step);
  buffer.resize?.(1 << 21);
  return bytes.reduce((sum, byte) => sum + byte, 0);
};
