// Keeps a cache that churns the heap over many invocations.
const cache = new Map(Array.from({ length: 20_000 }, (_, key) => [key, Array(key % 40).fill(key)]));

exports.handler = async (step) => {
  let checksum = 0;
  for (let offset = 0; offset < 300; offset++) {
    const key = (step * 7919 + offset * 104_729) % 30_000;
    checksum = (cache.get(key) ?? []).reduce((sum, value) => (sum * 31 + value) | 0, checksum);
    cache.delete(key);
    cache.set((key * 3) % 30_000, Array(offset).fill(checksum));
  }
  return [checksum, cache.size];
};
