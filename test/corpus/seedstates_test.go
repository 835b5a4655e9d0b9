//go:build thirdparty

package corpus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopiesRenewVariableStatesThatWereLoaded(t *testing.T) {
	t.Parallel()
	restore := pythonLibraries.newInlineFunction(t, ".py", `
import os, pickle, random, numpy as np
generators = {"unpickled": pickle.loads(pickle.dumps(np.random.default_rng())), "shared": np.random}
generators["restored"] = legacy = np.random.RandomState()
state = legacy.get_state()
legacy.seed(0)
legacy.set_state(state)
np.random.set_state(np.random.RandomState().get_state())
generators["assigned"] = np.random.default_rng(0)
generators["assigned"].bit_generator.state = np.random.PCG64().state
if os.fork() == 0:
    with open("/tmp/generators", "wb") as file: pickle.dump([random.Random(), np.random.default_rng()], file)
    os._exit(0)
os.wait()
with open("/tmp/generators", "rb") as file: generators["child_random"], generators["child_numpy"] = pickle.load(file)
def handler(event, context): return {name: generator.random() for name, generator in generators.items()}`).takeSnapshot()
	first, second := decodeJSON[map[string]float64](t, restore().call("0")), decodeJSON[map[string]float64](t, restore().call("0"))
	require.Len(t, first, 6)
	for name := range first {
		assert.NotEqual(t, first[name], second[name], name)
	}
}

var numpySeedGrammar = seedGrammar{
	prelude: pythonSeedGrammar.prelude + `
import numpy
from numpy.random import MT19937, PCG64, PCG64DXSM, SFC64, Generator, Philox, RandomState, SeedSequence, default_rng
def create_legacy(argument): return RandomState(argument % 2**32)
`,
	sources: pythonSeedGrammar.sources,
	transforms: slices.Concat(pythonSeedGrammar.transforms, []string{
		"numpy.random.seed(value % 2**32)\nvalue = int(numpy.random.randint(2**60))\nnumpy.random.seed(0)",
		"source = default_rng(value)\nvalue = int(source.integers(2**60))\nsource.bit_generator.state = PCG64(1).state",
	}),
	constructors: []string{
		`generator = default_rng(value)`, `generator = create_legacy(value)`, `generator = Generator(MT19937(value))`, `generator = Generator(Philox(value).jumped(2))`,
		`generator = Generator(SFC64(value))`, `generator = RandomState(PCG64DXSM(value))`, `generator = RandomState()`, `generator = Generator(SFC64())`,
		`generator = run_in_child(RandomState)`, `generator = run_in_child(default_rng)`, "generator = RandomState()\ngenerator.seed([1, value % 2**32])",
		"state = Random(value).getstate()[1]\ngenerator = RandomState(1)\ngenerator.set_state(('MT19937', state[:-1], state[-1]))",
		`generator = Generator(PCG64(1).jumped(value))`,
	},
	moves: []string{
		`generator = copy.deepcopy(generator)`, `generator = pickle.loads(pickle.dumps(generator))`, `generator.random(2000)`,
		"bits = type(generator._bit_generator)(0)\nbits.state = generator._bit_generator.state\ngenerator = Generator(bits)",
		"state = RandomState(generator._bit_generator).get_state(legacy=False)\ngenerator = RandomState(type(generator._bit_generator)())\ngenerator.set_state(state)",
	},
}

func TestCopiesOfGeneratedNumpyProgramsAgreeIfFreshProcessesDo(t *testing.T) {
	t.Parallel()
	compareGeneratedPrograms(t, pythonLibraries, numpySeedGrammar)
	compareGeneratedPrograms(t, newPythonVersionSuite(t, "3.12", "numpy"), numpySeedGrammar) // NumPy 2
}

func TestCopiesKeepStatesFromThePackage(t *testing.T) {
	t.Parallel()
	files := decodeJSON[map[string][]byte](t, pythonLibraries.newInlineFunction(t, ".py", `
import base64, bz2, gzip, io, json, lzma, pickle, random, zlib, numpy as np
def dump(protocol=4):
    return pickle.dumps([random.Random(), np.random.RandomState(), np.random.default_rng(), np.random.Generator(np.random.Philox())], protocol)
def handler(event, context):
    archive = io.BytesIO()
    np.savez_compressed(archive, key=np.random.RandomState().get_state()[1])
    files = {
        "4.pkl": dump(), "2.pkl": dump(2), "pkl.gz": gzip.compress(dump()), "pkl.bz2": bz2.compress(dump()), "pkl.xz": lzma.compress(dump()),
        "pkl.z": zlib.compress(dump()), "state.json": json.dumps(np.random.PCG64().state).encode(), "key.npz": archive.getvalue(),
    }
    return {name: base64.b64encode(content).decode() for name, content in files.items()}`).boot().call("0"))
	f := pythonLibraries.newInlineFunction(t, ".py", `
import bz2, gzip, json, lzma, os, pickle, random, zlib, numpy as np
foreign = random.Random(1)
foreign.setstate((3, (*(hash(str(index)) % 2**32 for index in range(624)), 624), None))
decoders = {"4.pkl": bytes, "2.pkl": bytes, "pkl.gz": gzip.decompress, "pkl.bz2": bz2.decompress, "pkl.xz": lzma.decompress, "pkl.z": zlib.decompress}
generators = [np.random.default_rng(), np.random]
generators[0].bit_generator.state = json.load(open("state.json"))
np.random.set_state(("MT19937", np.load("key.npz")["key"], 0))
for name, decode in decoders.items():
    generators += pickle.loads(decode(open(name, "rb").read()))
for generator in generators * 1000: generator.random()
def handler(event, context): return [generator.random() for generator in generators]`)
	for name, content := range files {
		f.withFile(name, string(content))
	}
	expected := f.boot().call("0")
	require.Equal(t, expected, f.takeSnapshot()().call("0"))
}
