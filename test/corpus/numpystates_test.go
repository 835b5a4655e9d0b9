//go:build thirdparty

package corpus

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func runWithEachNumpy(t *testing.T, check func(language *suite)) {
	check(pythonLibraries)
	check(newPythonVersionSuite(t, "3.12", "numpy")) // NumPy 2
}

func TestThreadsDrawUniqueValuesInEachPythonVersionAndFromNumpy(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"3.9", "3.14"} {
		requireUniqueDrawsFrom(t, newPythonVersionSuite(t, version).newInlineFunction(t, ".py", pythonStandardGenerators+pythonEarlyDraws), fewCopyCount)
	}
	runWithEachNumpy(t, func(language *suite) {
		requireUniqueDrawsFrom(t, language.newInlineFunction(t, ".py", `
from numpy import random
generators = {name: random.Generator(getattr(random, name)()) for name in ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")}
generators.update(shared=random, legacy=random.RandomState())`+pythonEarlyDraws), fewCopyCount)
	})
}

func TestNumpyGeneratorsInEqualStatesStayEqualInACopy(t *testing.T) {
	t.Parallel()
	runWithEachNumpy(t, func(language *suite) {
		requireUniqueDrawsFrom(t, language.newInlineFunction(t, ".py", `
import time
from numpy import random
seed = int(time.time())
pairs = {create.__name__: (create(seed), create(seed), create(seed + 1)) for create in (random.default_rng, random.RandomState)}
def handler(event, context):
    draws = {name: [generator.random() for generator in generators] for name, generators in pairs.items()}
    assert all(first == second != other for first, second, other in draws.values())
    return draws`), fewCopyCount)
	})
}

func TestGeneratorsInEqualStatesStayEqualInEachRuntime(t *testing.T) {
	t.Parallel()
	for name, language := range map[string]*suite{"java": java, "dotnet": dotnet} {
		t.Run(name, func(t *testing.T) { checkEqualSeeds(t, language.newFunction(t, "equal_seeds")) })
	}
}

func TestJavaCopiesKeepANegativeSeedFromTheEnvironment(t *testing.T) {
	t.Parallel()
	compareWithFresh(t, java.newFunction(t, "environment_seed").withVariable("VALUE", "-5025562857975149833"), defaultStepCount)
}

func TestDotnetUnusedSubclassesWithOneSmallSeedStayEqualInACopy(t *testing.T) {
	t.Parallel()
	draws := decodeJSON[[2]int64](t, dotnet.newFunction(t, "small_equal_seeds").takeSnapshot()().call("0"))
	require.Equal(t, draws[0], draws[1])
}

func TestGoBytesLeftOverFromReadStayEqualInACopy(t *testing.T) {
	t.Parallel()
	draws := decodeJSON[[2][4]byte](t, golang.newFunction(t, "leftover_bytes").takeSnapshot()().call("1"))
	require.Equal(t, draws[0], draws[1])
}

func TestGoCopiesRenewEachCountOfLeftoverBytes(t *testing.T) {
	t.Parallel()
	restore := golang.newFunction(t, "leftover_counts").takeSnapshot()
	var firstBytes [8][]byte // by the length of initialization's Read
	for range fewCopyCount {
		draws := decodeJSON[[3 * len(firstBytes)][16]byte](t, restore().call("1"))
		for byteCount := range firstBytes {
			require.Equal(t, draws[3*byteCount], draws[3*byteCount+1], byteCount)
			require.NotEqual(t, draws[3*byteCount][:6], draws[3*byteCount+2][:6], byteCount)
			firstBytes[byteCount] = append(firstBytes[byteCount], draws[3*byteCount][0])
		}
	}
	for byteCount, values := range firstBytes {
		require.Greater(t, len(slices.Compact(values)), 1, byteCount)
	}
}

func TestRubyGeneratorsInEqualStatesStayEqualInACopy(t *testing.T) {
	t.Parallel()
	restore := ruby.newFunction(t, "equal_seeds").takeSnapshot()
	draws := decodeJSON[[3]int64](t, restore().call("0"))
	require.NotEqual(t, draws[0], draws[2])
	require.NotEqual(t, draws[0], decodeJSON[[3]int64](t, restore().call("0"))[0])
	require.Equal(t, draws[0], draws[1])
}

func TestRubyCopiesKeepStringsInTheMemoryOfFreedGenerators(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"freed_generators", "overlapped_generators"} {
		corruptCount := decodeJSON[int](t, ruby.newFunction(t, program).takeSnapshot()().call("0"))
		require.Zero(t, corruptCount, program)
	}
}

func TestRubyCopiesKeepStringsInTheSplitMemoryOfFreedGenerators(t *testing.T) {
	t.Parallel()
	f := ruby.newFunction(t, "split_generators")
	first, second := invokeTwoCopies[int](t, f)
	require.Zero(t, first+second, "corrupt strings")
}

func TestCopiesDeriveTheSameDataFromASeedSequenceAgain(t *testing.T) {
	t.Parallel()
	runWithEachNumpy(t, func(language *suite) {
		const source = `
from numpy.random import SeedSequence, default_rng
root = SeedSequence()
entropy, sequences = root.entropy, [root, *root.spawn(2)]
def derive_values(): return [default_rng(sequence).random() for sequence in sequences]
expected = derive_values()
def handler(event, context):
    assert derive_values() == expected and root.entropy == entropy and default_rng(entropy).random() == expected[0]
    assert sequences[2].spawn_key == (1,) and default_rng(SeedSequence(**sequences[2].state)).random() == expected[2]
    return {"child": default_rng(root.spawn(1)[0]).random()}`
		requireUniqueDrawsFrom(t, language.newInlineFunction(t, ".py", source), fewCopyCount)
	})
}

func TestDeployReadsEachDrawOnceForAllSeedSequences(t *testing.T) {
	t.Parallel()
	restore := pythonLibraries.newInlineFunction(t, ".py", `
import burst_draws, uuid
from numpy.random import SeedSequence
ids, children, reads = [uuid.uuid4() for _ in range(300)], SeedSequence(12345).spawn(300), []
list_numbers = burst_draws._list_numbers
burst_draws._list_numbers = lambda data: reads.append(data) or list_numbers(data)
def handler(event, context): return len(reads)`).takeSnapshot()
	require.InDelta(t, 600, decodeJSON[int](t, restore().call("0")), 300)
}

func TestCopiesRenewTheChildrenOfASeedSequenceWithComputedEntropy(t *testing.T) {
	t.Parallel()
	restore := pythonLibraries.newInlineFunction(t, ".py", `
import random
from numpy.random import SeedSequence, default_rng
root = SeedSequence(random.getrandbits(64))
def handler(event, context): return default_rng(root.spawn(1)[0]).random()`).takeSnapshot()
	first, second := restore().call("0"), restore().call("0")
	require.NotEqual(t, first, second)
}

func TestCopiesTellSeedSequencesByTheOriginOfTheirEntropy(t *testing.T) {
	t.Parallel()
	runWithEachNumpy(t, func(language *suite) {
		checkSeedOrigins(t, language, `
import contextlib, copy, json, os, pickle, random, settings, time, zlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
import numpy
from numpy.random import SeedSequence, SeedSequence as Alias, default_rng
def spawn_in_handler(sequence): return SimpleNamespace(random=lambda: default_rng(sequence.spawn(1)[0]).random())
def create_sequence(entropy): return SeedSequence(entropy)
def draw_entropy(): return random.getrandbits(64)
with contextlib.suppress(ValueError): SeedSequence(random.getrandbits(64), spawn_key=(-1,))
after_error = SeedSequence((1, 2))
mixed, drawn, computed = SeedSequence([42, random.getrandbits(64)]), SeedSequence(random.getrandbits(64)), SeedSequence(zlib.crc32(b"a") + 1)
SeedSequence(random.randrange(3, 4)), SeedSequence(77, spawn_key=(random.randrange(2, 1000),))
changed_entropy = [5, 6]
invalid = SeedSequence(changed_entropy)
changed_entropy.append(None)
constant = [
    after_error, SeedSequence(42), SeedSequence(0), SeedSequence([42, 7]), SeedSequence(77, spawn_key=(1,)), SeedSequence(2**127 - 1),
    SeedSequence(0x8c3c010cb4754c905776bdac5ee7501), SeedSequence(entropy=settings.SEED + 1, pool_size=8), SeedSequence(int(os.environ["VALUE"]) * 3),
    SeedSequence(json.load(open("settings.json"))["seed"]), SeedSequence(numpy.array([1, 2, 3])), SeedSequence(random.Random(1).getrandbits(64) % 200),
    computed, *computed.spawn(os.cpu_count())[0].spawn(2), SeedSequence(computed.entropy), SeedSequence(**computed.state),
    SeedSequence(computed.entropy, spawn_key=(9,)), copy.deepcopy(computed), create_sequence(zlib.crc32(b"b") + 1),
    default_rng(zlib.crc32(b"c") + 1).bit_generator._seed_seq, *[SeedSequence(index) for index in range(5)],
    *[SeedSequence([settings.SEED, index]) for index in range(5)], *ThreadPoolExecutor(4).map(create_sequence, range(100)),
]
variable = [
    mixed, drawn, *drawn.spawn(2), *drawn.spawn(1)[0].spawn(1), SeedSequence(drawn.entropy), pickle.loads(pickle.dumps(drawn)),
    Alias(random.getrandbits(64)), SeedSequence((1, random.getrandbits(64))), SeedSequence(time.time_ns() * 31), SeedSequence(os.getpid() + 2**40),
    SeedSequence(draw_entropy()), create_sequence(random.getrandbits(64)), SeedSequence(random.getrandbits(64), spawn_key=(1,)),
    SeedSequence(default_rng().integers(2**32, size=4)), default_rng(random.getrandbits(64)).bit_generator._seed_seq,
    *ThreadPoolExecutor(4).map(SeedSequence, [draw_entropy() for _ in range(100)]),
]
constant, variable = list(map(spawn_in_handler, constant)), list(map(spawn_in_handler, variable))
`)
	})
}

func TestRubyCopiesRenewGeneratorsAtEachPosition(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, ruby.newFunction(t, "generator_positions"), fewCopyCount)
}

func TestRubyCopiesRenewDuplicatesOfAGenerator(t *testing.T) {
	t.Parallel()
	restore := ruby.newFunction(t, "duplicated_generator").takeSnapshot()
	first, second := decodeJSON[[3]int64](t, restore().call("0")), decodeJSON[[3]int64](t, restore().call("0"))
	for index, method := range []string{"dup", "clone", "Marshal.dump"} {
		require.NotEqual(t, first[index], second[index], method)
	}
}

// invokeTwoCopies reports errors to t instead of f.t, for known issues that can crash the process from the snapshot on.
func invokeTwoCopies[T any](t require.TestingT, f *function) (first, second T) {
	ctx := f.t.Context()
	_, err := manager.Snapshot(ctx, f.directory, f.spec)
	require.NoError(t, err)
	image, err := manager.OpenImage(f.directory, os.DirFS(f.directory))
	require.NoError(t, err)
	defer image.Close()
	invokeCopy := func() (value T) {
		restored, err := image.Restore(ctx)
		require.NoError(t, err)
		defer restored.Kill()
		result, err := restored.Invoke(ctx, runtimeapi.Invocation{ID: "id-1", Event: []byte("0"), Timeout: waitTimeout})
		require.NoError(t, err)
		require.Empty(t, result.FunctionError, "%s\n%.200s", result.Body, result.LogTail)
		require.NoError(t, json.Unmarshal(result.Body, &value))
		return value
	}
	return invokeCopy(), invokeCopy()
}

func TestRubyCopiesRenewAGeneratorThatAThreadIsDrawingFrom(t *testing.T) {
	t.Parallel()
	f := ruby.newFunction(t, "drawing_thread")
	first, second := invokeTwoCopies[[]int64](t, f)
	index := min(len(first), len(second)) - 1
	require.Positive(t, index)
	require.NotEqual(t, first[index], second[index])
}

func TestRubyCopiesRenewTheSeedsThatAHandlerReads(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, ruby.newFunction(t, "restored_seed"), fewCopyCount)
}

func TestRubyCopiesRenewTheDefaultGeneratorOfAnotherRactor(t *testing.T) {
	t.Parallel()
	requireUniqueDrawsFrom(t, ruby.newFunction(t, "ractor_generator"), fewCopyCount)
}

func TestRubyCopiesRenewMoreGeneratorsThanTheyFill(t *testing.T) {
	t.Parallel()
	restore := ruby.newFunction(t, "many_generators").takeSnapshot()
	first, second := decodeJSON[[]int64](t, restore().call("0")), decodeJSON[[]int64](t, restore().call("0"))
	require.Len(t, first, 30_000)
	for index := range first {
		require.NotEqual(t, first[index], second[index], index)
	}
}

func TestRubySeedReproducesARenewedGenerator(t *testing.T) {
	t.Parallel()
	draws := decodeJSON[[2]int64](t, ruby.newFunction(t, "replayed_seed").takeSnapshot()().call("0"))
	knownfailure.Expect(t, "the seed of a renewed Ruby generator does not reproduce its values", func(t require.TestingT) { require.Equal(t, draws[0], draws[1]) })
}

func TestRubyCopiesRenewDuplicatesOfGeneratorsBeyondTheFillLimit(t *testing.T) {
	t.Parallel()
	const generatorCount = 13_000 // a copy fills the states of 12,500
	first, second := invokeTwoCopies[[]int64](t, ruby.newFunction(t, "many_duplicated_generators"))
	require.Len(t, first, generatorCount)
	require.Len(t, second, generatorCount)
	repeatedCount := 0
	for index := range first {
		if first[index] == second[index] {
			repeatedCount++
		}
	}
	knownfailure.Expect(t, "duplicates of Ruby generators beyond 12,500 repeat in every copy", func(t require.TestingT) { require.Zero(t, repeatedCount) })
}

func TestDotnetCopiesRenewAnUnusedSubclassOfRandom(t *testing.T) {
	t.Parallel()
	restore := dotnet.newFunction(t, "unused_subclass").takeSnapshot()
	first, second := decodeJSON[[4]int64](t, restore().call("0")), decodeJSON[[4]int64](t, restore().call("0"))
	require.NotEqual(t, first[0], second[0], "clock seed")
	require.Equal(t, first[0], first[1], "equal seeds")
	require.NotEqual(t, first[2], second[2], "no seed")
	require.Equal(t, first[3], second[3], "constant seed")
}

func TestDotnetCopiesRunWithoutAnUnseededGenerator(t *testing.T) {
	t.Parallel()
	first, second := invokeTwoCopies[int64](t, dotnet.newFunction(t, "subclass_without_thread_pool"))
	require.Positive(t, min(first, second))
}

func TestDotnetCopiesRenewAnUnusedSubclassWithoutTheThreadPool(t *testing.T) {
	t.Parallel()
	restore := dotnet.newFunction(t, "subclass_without_thread_pool").takeSnapshot()
	require.NotEqual(t, restore().call("0"), restore().call("0"))
}

func TestCopiesRenewNumpySeedSequencesAndCachedDeviates(t *testing.T) {
	t.Parallel()
	runWithEachNumpy(t, func(language *suite) {
		checkSeedOrigins(t, language, `
import functools, secrets, time, zlib
from types import SimpleNamespace
from numpy.random import PCG64, Generator, Philox, RandomState, SeedSequence, default_rng
def spawn_in_handler(sequence): return SimpleNamespace(random=lambda: default_rng(sequence.spawn(1)[0]).random())
used, legacy, constant_legacy = SeedSequence(), RandomState(PCG64()), RandomState(PCG64(12345))
legacy.normal(), constant_legacy.normal()
clock_key = SeedSequence(12345, spawn_key=(time.time_ns(),))
drawn_key = SeedSequence(12345, spawn_key=(2**40 + secrets.randbits(30),))
name_key = SeedSequence(12345, spawn_key=(zlib.crc32(b"name"),))
with_key, with_literal = functools.partial(Philox, key=secrets.randbits(64) + 1), functools.partial(Philox, key=123456)
computed = SeedSequence(zlib.crc32(b"name") + 1)
constant = [
    default_rng(name_key), *map(default_rng, SeedSequence(12345).spawn(300)), SimpleNamespace(random=constant_legacy.normal),
    *map(spawn_in_handler, [SeedSequence(12345), name_key, computed]), Generator(with_literal(counter=0)),
]
variable = [
    default_rng(clock_key), default_rng(drawn_key), *map(default_rng, clock_key.spawn(2)), default_rng(used), SimpleNamespace(random=legacy.normal),
    *map(spawn_in_handler, [SeedSequence(), used, used.spawn(1)[0], SeedSequence([1, time.time_ns()]), clock_key]),
    Generator(with_key(counter=0)),
]
`)
	})
}
