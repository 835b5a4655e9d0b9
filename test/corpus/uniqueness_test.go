package corpus

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
)

const uniquenessCopyCount = 200

// requireUniqueDraws needs a handler that returns one draw for each generator's name.
func requireUniqueDraws(t *testing.T, f *function) { requireUniqueDrawsFrom(t, f, uniquenessCopyCount) }

func requireUniqueDrawsFrom(t *testing.T, f *function, copyCount int) {
	requireUniqueDrawsOfCopies(t, f.takeSnapshot(), copyCount)
}

func requireUniqueDrawsOfCopies(t *testing.T, restore func() process, copyCount int) {
	draws := map[string]map[string]bool{}
	for range copyCount {
		restored := restore()
		for generator, value := range decodeJSON[map[string]json.RawMessage](t, restored.call("0")) {
			if draws[generator] == nil {
				draws[generator] = map[string]bool{}
			}
			draws[generator][string(value)] = true
		}
		restored.Kill()
	}
	assert.NotEmpty(t, draws)
	for generator, values := range draws {
		assert.Equal(t, copyCount, len(values), "distinct draws of %s", generator)
	}
}

func TestPythonCopiesDrawUniqueValues(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, python.newInlineFunction(t, ".py", `
import secrets, ssl, tempfile, uuid
from random import gauss, random
def handler(event, context):
    return {"random": random(), "gauss": gauss(0, 1), "uuid4": str(uuid.uuid4()), "secrets": secrets.token_hex(),
            "ssl": ssl.RAND_bytes(16).hex(), "tempfile": tempfile.mktemp() + tempfile.mktemp()}
handler(None, None)`))
}

func TestPythonCopiesReseedOpenSSLLoadedByAnExtension(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, python.newInlineFunction(t, ".py", `
import ctypes, glob
library = ctypes.CDLL(glob.glob("/usr/lib/libssl.so*")[0])
def handler(event, context):
    buffer = ctypes.create_string_buffer(16)
    library.RAND_bytes(buffer, 16)
    return {"RAND_bytes": buffer.raw.hex()}
handler(None, None)`))
}

func TestNodeCopiesDrawUniqueValues(t *testing.T) {
	t.Parallel()
	requireUniqueDraws(t, node.newInlineFunction(t, ".mjs", `
import { generateKeyPairSync, randomBytes, randomInt, randomUUID, webcrypto } from "node:crypto";
import { promisify } from "node:util";
const { random } = Math;
export const handler = async () => ({
  random: random(), randomUUID: randomUUID(), randomInt: randomInt(2 ** 47), webUUID: webcrypto.randomUUID(),
  bytes: randomBytes(16), threadPoolBytes: await promisify(randomBytes)(16), objectURL: URL.createObjectURL(new Blob()),
  key: generateKeyPairSync("ed25519").publicKey.export({ format: "jwk" }).x,
});
for (let round = 0; round < 20; round++) await handler();`))
}
