package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestPythonCopiesKeepSeedsComputedFromLookupsAndParameters(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `
import os, zlib
from random import Random
def create_generator(value): return Random(value)
generators = {
    "sum": Random(int(os.environ["SEED"]) + 1),
    "concatenation": Random(os.environ["SEED"] + "-shard"),
    "parameter": create_generator(zlib.crc32(b"a")),
}
def handler(event, context): return {name: generator.random() for name, generator in generators.items()}`).withVariable("SEED", "1122334455")
	expected, actual := decodeJSON[map[string]float64](t, f.boot().call("0")), decodeJSON[map[string]float64](t, f.takeSnapshot()().call("0"))
	require.Len(t, expected, 3)
	require.Equal(t, expected, actual)
}

const pythonReturnedSeeds = `
import hashlib, os, random, time, zlib
from random import Random
BASE, OPTIONS, CLOCKS = 10**6 + 3, {"stage": "unlisted".upper()}, [time.time_ns() * 3]
def hash_name(name): return zlib.crc32(name) + 1
def digest_name(name, byte_count=6):
    digest = hashlib.sha256()
    digest.update(name.encode())
    return int.from_bytes(digest.digest()[:byte_count], "big")
def fold_name(name):
    value = 2166136261
    for byte in name.encode():
        value = (value ^ byte) * 16777619 % 2**32
    return value if value > 1000 else BASE
def read_setting(): return int(os.environ["VALUE"]) + hash_name(b"b")
def select_by_stage(stage): return 1 if stage == "TEST" else 2
def select_fixed(is_fixed): return 42 if is_fixed else time.time_ns()
stored, selected = hash_name(b"c"), select_by_stage(OPTIONS["stage"])
constant = [
    Random(hash_name(b"a")), Random(digest_name("a")), Random(fold_name("a") + 1), Random(read_setting()), Random(stored + 1),
    Random(select_by_stage(OPTIONS["stage"])), Random(selected + BASE), Random(select_fixed(True)),
    Random(int(hashlib.sha256(b"a").hexdigest()[:11], 16)),
]
def read_clock(): return time.time_ns() * 3
def call_clock(): return read_clock() + 1
def read_default(value=time.time_ns() * 3): return value
def read_global(): return REPLACED
def pop_value(values): return values.pop()
def get_clocks(): return CLOCKS
def create_digest(): return hashlib.sha256()
def create_reader(value): return lambda: value
def draw_reseeded(generator):
    generator.seed()
    return generator.getrandbits(60)
def draw_shared(): return random.getrandbits(60)
def read_import():
    from time import time_ns as read
    return read() * 3
REPLACED = time.time_ns() * 3
from_global, from_shared, value = read_global(), draw_shared(), 0
REPLACED = 0
random.seed(0)
digest = create_digest()
digest.update(os.urandom(8))
digest = digest.digest()
values, read_closure, parent = [time.time_ns() * 3], create_reader(time.time_ns() * 3), Random(1)
variable = [
    Random(hash_name(os.urandom(8))), Random(call_clock()), Random(read_default()), Random(from_global), Random(from_shared),
    Random(pop_value(values)), Random(get_clocks().pop()), Random(digest), Random(read_closure()), Random(draw_reseeded(parent)),
    Random(read_import()), Random(select_fixed(False) * 3),
]
`

func TestPythonCopiesKeepAComputedSeedThatAFunctionReturns(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, pythonReturnedSeeds)
}

const pythonTupleAssignments = `
import time
from random import Random
constant, variable = [], []
for length in range(2, 6):
    for clock_index in range(length):
        names = ", ".join(f"value{index}" for index in range(length))
        values = ", ".join("time.time_ns() % 7" if index == clock_index else f"len('a') + {10**6 + index}" for index in range(length))
        lines = [f"{names} = {values}"]
        lines += [f"{'variable' if index == clock_index else 'constant'}.append(Random(value{index}))" for index in range(length)]
        exec("\n".join(lines), dict(globals()))
        exec("def initialize():\n  " + "\n  ".join(lines) + "\ninitialize()", dict(globals()))
`

func TestPythonCopiesTellTheSeedsOfATupleAssignmentApart(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, pythonTupleAssignments)
}

func TestPythonCopiesKeepAComputedSeedInAnAttribute(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import argparse, random, zlib
options = argparse.Namespace(value=zlib.crc32(b"a") + 1)
generator = random.Random(options.value)
def handler(event, context): return generator.random()`).takeSnapshot()
	first, second := restore().call("0"), restore().call("0")
	knownfailure.Expect(t, "a computed constant seed in an attribute is renewed", func(t require.TestingT) { require.Equal(t, first, second) })
}
