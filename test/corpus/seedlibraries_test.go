//go:build thirdparty

package corpus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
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

func TestNode24CopiesRenewEveryUUIDFunction(t *testing.T) {
	t.Parallel()
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	options := bundle.Options{Runtime: bundle.RuntimeNode, Handler: "cache.handler", Interpreter: filepath.Join(cacheDirectory, "burst-ci/node24/bin/node")}
	requireUniqueDrawsFrom(t, newSuite(options, copyPaths("testdata/nodejs/.")).newInlineFunction(t, ".mjs", `
import * as crypto from "node:crypto";
import { Resolver } from "node:dns";
globalThis.resolver = new Resolver(); // c-ares reads /dev/urandom, which must not fail the deploy
const names = Object.keys(crypto).filter((name) => name.startsWith("randomUUID"));
export const handler = async () => Object.fromEntries(names.map((name) => [name, crypto[name]().slice(-12)]));
await handler();`), fewCopyCount)
}

func TestDotnetCopiesRenewARandomWithAClockSeed(t *testing.T) {
	t.Parallel()
	expectRepeatedDraw(t, ".NET's Random with a variable seed repeats in every copy", dotnet.newFunction(t, "clock_seed").takeSnapshot())
}

func TestJavaCopiesRenewASubclassOfRandom(t *testing.T) {
	t.Parallel()
	expectRepeatedDraw(t, "a subclass of Java's Random repeats in every copy", java.newFunction(t, "subclass").takeSnapshot())
}

func TestJavaCopiesDropACachedGaussian(t *testing.T) {
	t.Parallel()
	expectRepeatedDraw(t, "the value that Java's nextGaussian has cached repeats in every copy", java.newFunction(t, "gaussian").takeSnapshot())
}

func TestCopiesRenewNumpyGeneratorsWithOverlappingSeeds(t *testing.T) {
	t.Parallel()
	restore := pythonLibraries.newInlineFunction(t, ".py", `
import time
from numpy import random
first_seed = int(time.time()) - 100_000
generators = [random.RandomState(first_seed + index) for index in range(1000)]
def handler(event, context): return generators[0].random()`).takeSnapshot()
	expectRepeatedDraw(t, "a seed that another generator had in the first initialization counts as constant", restore)
}
