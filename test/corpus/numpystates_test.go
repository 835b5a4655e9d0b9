//go:build thirdparty

package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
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
		requireUniqueDrawsOfCopies(t, language.newInlineFunction(t, ".py", source).deployAs(barrier.Early).restore, fewCopyCount)
	})
}

func TestCopiesRenewTheChildrenOfASeedSequenceWithComputedEntropy(t *testing.T) {
	t.Parallel()
	restore := pythonLibraries.newInlineFunction(t, ".py", `
import random
from numpy.random import SeedSequence, default_rng
root = SeedSequence(random.getrandbits(64))
def handler(event, context): return default_rng(root.spawn(1)[0]).random()`).deployAs(barrier.Early).restore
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
`, barrier.Early)
	})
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
`, barrier.Early)
	})
}
