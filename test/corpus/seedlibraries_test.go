//go:build thirdparty

package corpus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

func TestCopiesRenewNumpyGeneratorsOfEveryVariableSeed(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, pythonLibraries.newInlineFunction(t, ".py", `
import secrets, time
from numpy import random
generators = {
    "time": random.RandomState(int(time.time())), "entropy": random.RandomState(secrets.randbits(32)), "reseeded": random.RandomState(1),
    "jumped": random.Generator(random.PCG64().jumped()), "shared": random,
}
generators["reseeded"].seed()
state = random.get_state()
random.seed(0)
random.set_state(state)
def handler(event, context):
    return {name: generator.random() for name, generator in generators.items()}`), fewCopyCount)
}

func TestCopiesKeepNumpyStatesThatWereAssignedFromConstantSeeds(t *testing.T) {
	t.Parallel()
	compareWithFresh(t, pythonLibraries.newInlineFunction(t, ".py", `
from numpy import random
random.seed(42)
random.set_state(random.get_state())
generators = [random, random.Generator(random.MT19937(42).jumped()), random.Generator(random.Philox(42).jumped())]
def handler(event, context):
    return [generator.random() for generator in generators]`), defaultStepCount)
}

func TestCopiesRenewNumpyGeneratorsWithOverlappingSeeds(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, pythonLibraries.newInlineFunction(t, ".py", `
import time
from numpy import random
first_seed = int(time.time()) - 100_000
generators = [random.RandomState(first_seed + index) for index in range(1000)]
def handler(event, context): return {index: generators[index].random() for index in (0, 1, 999)}`), fewCopyCount)
}

const numpySeedOrigins = `
import copy, os, pickle, random, time, zlib
import numpy
from numpy.random import MT19937, PCG64, Generator, RandomState, SeedSequence, default_rng
BASE = 10**6 + 3
numpy.random.seed(BASE * 2)
numpy.random.random(2000)
def derive_value(index): return BASE * 7 + index
parent, bits, reseeded, assigned = default_rng(BASE), MT19937(BASE), RandomState(), default_rng()
reseeded.seed(BASE + 1)
assigned.bit_generator.state = default_rng(500).bit_generator.state
constant = [
    numpy.random, parent, reseeded, assigned, default_rng(seed=zlib.crc32(b"name")), default_rng([BASE, 2]), RandomState([1, BASE]), Generator(bits.jumped()),
    RandomState(numpy.random.randint(2**31)), default_rng(parent.integers(2**60)), *map(default_rng, SeedSequence(12345).spawn(2)),
    copy.deepcopy(RandomState(BASE + 2)), pickle.loads(pickle.dumps(default_rng(BASE + 3))), Generator(PCG64(int(os.environ["VALUE"]))),
    default_rng(derive_value(1)), RandomState(derive_value(int(os.environ["VALUE"]))),
]
unseeded, cleared = default_rng(), RandomState(1)
cleared.seed()
variable = [
    unseeded, cleared, default_rng(None), RandomState(os.getpid()), default_rng(int(time.time()) % 1000),
    copy.deepcopy(RandomState()), pickle.loads(pickle.dumps(unseeded)),
    default_rng(abs(hash("text"))), default_rng(derive_value(time.time_ns() * 3)),
]
if hasattr(parent, "spawn"):
    constant += parent.spawn(2)
    variable += variable[-1].spawn(2)
`

func TestCopiesTellNumpySeedsByTheirOrigin(t *testing.T) {
	t.Parallel()
	const copyingLine = "main.py:22" // it reads the states of generators without a seed
	checkSeedOrigins(t, pythonLibraries, numpySeedOrigins, barrier.Full, copyingLine)
	checkSeedOrigins(t, newPythonVersionSuite(t, "3.12", "numpy"), numpySeedOrigins, barrier.Full, copyingLine) // NumPy 2
}

func TestCopiesTellSeedsByTheirOriginInEachPythonVersion(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"3.9", "3.12", "3.14"} {
		t.Run(version, func(t *testing.T) {
			language := newPythonVersionSuite(t, version)
			checkSeedOrigins(t, language, pythonSeedOrigins, barrier.Full)
			compareGeneratedPrograms(t, language, pythonSeedGrammar)
		})
	}
}

// newPythonVersionSuite bundles an interpreter of setup-clients.sh, with some of its packages.
func newPythonVersionSuite(t *testing.T, version string, packageNames ...string) *suite {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	prefix, paths := filepath.Join(cacheDirectory, "burst-ci/python"+version), []string{"testdata/python/."}
	for _, name := range packageNames {
		paths = append(paths, filepath.Join(prefix, "lib/python"+version, "site-packages", name))
	}
	return getSharedSuite(bundle.Options{Runtime: bundle.RuntimePython, Handler: "cache.handler", Interpreter: filepath.Join(prefix, "bin/python3")}, paths...)
}

func TestNode24CopiesRenewEveryUUIDFunction(t *testing.T) {
	t.Parallel()
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	options := bundle.Options{Runtime: bundle.RuntimeNode, Handler: "cache.handler", Interpreter: filepath.Join(cacheDirectory, "burst-ci/node24/bin/node")}
	requireUniqueDrawsFrom(t, getSharedSuite(options, "testdata/nodejs/.").newInlineFunction(t, ".mjs", `
import * as crypto from "node:crypto";
import { Resolver } from "node:dns";
globalThis.resolver = new Resolver(); // c-ares reads /dev/urandom, which must not fail the deploy
const names = Object.keys(crypto).filter((name) => name.startsWith("randomUUID"));
export const handler = async () => Object.fromEntries(names.map((name) => [name, crypto[name]().slice(-12)]));
await handler();`), fewCopyCount)
}
