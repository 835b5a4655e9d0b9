// Runs and deoptimizes machine code that was generated before the snapshot, and overflows the stack.
function mix(values) {
  let total = 0;
  for (const { weight } of values) {
    total = (total * 31 + Number(weight)) % 1_000_003;
  }
  return total;
}

const values = Array.from({ length: 5_000 }, (_, weight) => ({ weight }));
const pattern = /(\w+)@(\w+)\.example/gu;
for (let round = 0; round < 500; round++) {
  mix(values);
  "a@b.example".replace(pattern, "$2");
}
const recurse = () => recurse() + 1;

exports.handler = async (step) => {
  values[step] = [{ weight: 0.5 }, { other: 1, weight: "3" }, { weight: 4n }][step % 3];
  const overflow = await Promise.resolve().then(recurse).catch((error) => error.name);
  return [mix(values), `user${step}@host.example`.replace(pattern, "$2:$1"), overflow];
};
