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

func TestPythonCopiesKeepAComputedSeedThatAFunctionReturns(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import random, zlib
def hash_name(name): return zlib.crc32(name) + 1
generator = random.Random(hash_name(b"a"))
def handler(event, context): return generator.random()`).takeSnapshot()
	first, second := restore().call("0"), restore().call("0")
	knownfailure.Expect(t, "a computed constant seed that a function returns is renewed", func(t require.TestingT) { require.Equal(t, first, second) })
}
