package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGoCopiesRenewBufferedReaders(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, golang.newFunction(t, "pools"))
}

func TestGoDeployFindsUnknownState(t *testing.T) {
	t.Parallel()
	callSites := golang.newFunction(t, "unknown_state").listEntropyCallSites()
	require.Len(t, callSites, 4)
	for index, expected := range []string{
		"fillPool.*: a pool of 512 random bytes", "newChaCha8.*: the seed of a generator", "newPCG.*: the seed of a generator", "readTable.*: a pool of 4096 random bytes",
	} {
		require.Regexp(t, expected, callSites[index])
	}
}

func TestPythonDeployTellsUnknownStateFromValuesAndData(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{
		"main.py:3: a pool of 4096 random bytes", "main.py:5", "main.py:6", "main.py:7",
		"a read of /dev/urandom: an open file with a buffer of 4096 random bytes",
	}, python.newInlineFunction(t, ".py", `
import os, random, uuid
pool = bytearray(os.urandom(4096))
generator = random.Random(uuid.uuid4().int)
key = os.urandom(64)
data = os.urandom(1 << 20)
rows = [os.urandom(1024) for _ in range(2000)]
renewed = random.Random(os.urandom(256))
device = open("/dev/urandom", "rb", buffering=4096)
device.read(16)
def handler(event, context): pass`).listEntropyCallSites())
}

func TestNodeDeployTellsUnknownStateFromValuesAndData(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{
		"main.js:4:30 from main.js:5:35: a pool of 1024 random bytes", "main.js:6:14: a pool of 256 random bytes", "main.js:7:13", "main.js:8:14", "main.js:9:37",
	}, node.newInlineFunction(t, ".js", `
const { randomBytes, randomFillSync } = require("node:crypto");
let pool = new Uint8Array(1024), left = 0;
const take = () => (left || (randomFillSync(pool), (left = 1024)), pool[--left]);
for (let n = 0; n < 3 << 20; n++) take();
const text = randomBytes(256).toString("hex");
const key = randomBytes(64);
const data = randomBytes(1 << 20);
for (let n = 0; n < 2000; n++) void randomBytes(1024);
exports.handler = async () => {};`).listEntropyCallSites())
}

func TestDeployFindsANativeGenerator(t *testing.T) {
	t.Parallel()
	callSites := python.newInlineFunction(t, ".py", `
import ctypes
ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(32), 32, 0)
def handler(event, context): pass`).listEntropyCallSites()
	require.Len(t, callSites, 1)
	require.Regexp(t, `\(libffi\.so.*: the seed of a generator$`, callSites[0])
}
