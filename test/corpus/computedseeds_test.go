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

const pythonModifiedContainers = `
import argparse, os, time
from random import Random
def read_clock(): return 1000 + time.time_ns() % 10**12 * 7
def reset(settings): settings.update(seed=0)
constant, variable = [], []
def run(program, generators):
    exec(program + "\ngenerators.append(Random(value))", dict(globals(), generators=generators))
    exec("def initialize():\n " + program.replace("\n", "\n ") + "\n generators.append(Random(value))\ninitialize()", dict(globals(), generators=generators))
for creation, lookup, changes, unrelated_change in [
    ("settings = {'seed': %s, 'other': 1}", "settings.get('seed', 0)",
     ["settings['seed'] = 0", "settings['seed'] *= 0", "settings.pop('seed')", "settings.clear()", "del settings['seed']"], "settings.pop('other')"),
    ("settings = {'inner': {'seed': %s}}", "settings['inner']['seed']", ["settings['inner']['seed'] = 0"], "settings['other'] = 0"),
    ("settings = [%s, 5]", "settings[0]", ["del settings[0]", "settings.reverse()", "settings[-2] = 0"], "settings.append(1)"),
    ("settings = argparse.Namespace(seed=%s)", "settings.seed", ["settings.seed = 0", "settings.seed *= 0"], "settings.other = 0"),
]:
    for suffix in ("", " + 1"):
        for change in changes:
            run(f"{creation % 'read_clock()'}\nvalue = {lookup}{suffix}\n{change}", variable)
        run(f"{creation % '87654321'}\nvalue = {lookup}{suffix}\n{unrelated_change}", constant)
run("settings = {'seed': read_clock()}\nvalue = settings['seed']\nreset(settings)", variable)
run("settings = {'seed': 87654321}\nvalue = settings['seed']\nreset(settings)", constant)
run("value = int(os.environ['VALUE']) + 1\nos.environ['OTHER'] = '1'\nif not value: os.remove('file')", constant)
run("settings = argparse.Namespace(seed=87654321, table={})\nvalue = settings.seed + 1\nsettings.table.clear()\n{}[settings.seed] = 0", constant)
variable.append(Random(1))
variable[-1].seed(version=2)
`

func TestPythonCopiesRenewASeedWhoseContainerHasChanged(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, pythonModifiedContainers)
}

// Only a trace reads the bytecode, so the calls of get_bytecode measure the work without a clock.
func TestPythonDeployStopsTracingALoopThatDiscardsItsGenerators(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, `
import burst_origins, time, zlib
from random import Random
def create(value): return Random(value)
get_bytecode, read_counts = burst_origins.get_bytecode, []
burst_origins.get_bytecode = lambda code: read_counts.append(1) or get_bytecode(code)
for index in range(25_000):
    read_counts.clear()
    from_literal = create(zlib.crc32(b"%d" % index) if index < 24_999 else 42)
assert not read_counts
for value in [*range(25_000), time.time_ns() * 3]:
    from_list = create(value)
for index in range(25_000):
    from_clock = Random(time.time_ns() % 7)
constant, variable = [from_literal, create(zlib.crc32(b"name") + 1)], [from_list, from_clock]
`)
}

const pythonSmallOperands = `
import datetime, random, secrets, time, zlib
from random import Random
BASE = 10**6 + 3
def pack_bytes(values): return int.from_bytes(bytes(values), "big")
def hash_text(value): return zlib.crc32(str(value).encode()) + BASE
def pack_time(hour, minute, second): return BASE + hour * 3600 + minute * 60 + second
key, deck, ranks, literals = [secrets.randbelow(256) for _ in range(16)], list(range(52)), list(range(40)), [11, 12, 14, 19]
random.shuffle(deck)
now, fields, release = datetime.datetime.now(), time.gmtime(), datetime.date(2020, 1, 17)
hour, minute, second, day = now.hour, now.minute, now.second, release.day
constant = [Random(hash_text(ranks)), Random(pack_bytes(literals)), Random(BASE + day)]
constant += [Random(pack_time(epoch, worker, epoch + worker)) for epoch in range(20, 23) for worker in range(30, 33)]
variable = [
    Random(pack_bytes(key)), Random(int.from_bytes(bytes(key), "big")), Random(hash_text(deck)), Random(hash_text(pack_bytes)),
    Random(pack_time(hour, minute, second)), Random(BASE + hour * 3600 + minute * 60 + second), Random(BASE + fields[4] * 60 + fields[5]),
]
`

func TestPythonCopiesRenewASeedThatIsMadeOfSmallVariableValues(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, pythonSmallOperands)
}

const pythonAttributeSeeds = `
import argparse, time, zlib
from random import Random
BASE = 10**6 + 3
class Model:
    def __init__(self, base, rank):
        self.value = base * 31 + rank
        self.generator = Random(self.value)
def overwrite(options): vars(options).update(value=time.time_ns() * 3)
def raise_error(): raise SystemExit("the deploy ran code of the function")
options, replaced = argparse.Namespace(value=zlib.crc32(b"a") + 1), argparse.Namespace(value=zlib.crc32(b"b") + 1)
options.name_hash = zlib.adler32("name".encode()) ^ BASE
overwrite(replaced)
if not BASE:
    options.value = raise_error()
    options.value = BASE**BASE**BASE
forwarded = argparse.Namespace(value=replaced.value)
constant = [Random(options.value), Random(options.name_hash + 1), Model(BASE, 2).generator]
variable = [Random(replaced.value), Random(forwarded.value), Model(BASE, int(time.time()) % 7).generator, Random("text".__hash__())]
variable.append(Model(*[BASE, 99 + time.time_ns() % 97 + 1]).generator)  # no literal is in the range 100 to 196
`

func TestPythonCopiesKeepAComputedSeedInAnAttribute(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, pythonAttributeSeeds)
}

func TestPythonCopiesKeepAComputedSeedThatAFinishedCallHasStored(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import random, zlib
class Options:
    def __init__(self, name): self.value = zlib.crc32(name) + 1
options = Options(b"a")
generator = random.Random(options.value)
def handler(event, context): return generator.random()`).takeSnapshot()
	first, second := restore().call("0"), restore().call("0")
	knownfailure.Expect(t, "a computed constant seed that a finished call has stored is renewed", func(t require.TestingT) { require.Equal(t, first, second) })
}
