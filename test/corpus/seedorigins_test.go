package corpus

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

const pythonSeedOrigins = `
import argparse, datetime, functools, hashlib, json, os, time, zlib
from random import Random
import settings
BASE = 10**6 + 3
NAME_HASH = zlib.crc32("name".encode())
with open("/var/task/settings.json") as file:
    configuration = json.load(file)
options, parent = argparse.Namespace(value=settings.SEED), Random(BASE)
def create(value, started_at=None): return Random(value)
def create_from_global(): return Random(NAME_HASH + 1)
constant = [
    parent, Random(parent.getrandbits(64)), Random(x=BASE), Random(f"{BASE}/name"), Random(1.5), Random(-BASE), Random(NAME_HASH),
    Random(int.from_bytes(hashlib.sha256(b"name").digest()[3:9], "little")), create(7654321, time.time()), create_from_global(),
    Random(settings.SEED), Random(options.value * 3), Random(configuration["seed"] + 1), Random(configuration.get("name_seed")),
    Random(int(os.environ["VALUE"])), Random(os.environ["VALUE"]), Random(int(os.getenv("ABSENT", "3456789"))),
    *[Random(BASE + index) for index in range(3)],
]
class Hasher:
    def __init__(self, name): self.value = zlib.crc32(name) + 1
    def hash_name(self, name): return zlib.crc32(name) + self.value
constant += [Random(Hasher(b"a").value), Random(Hasher(b"a").hash_name(b"b")), Random((lambda offset: lambda: NAME_HASH + offset)(1)())]
by_name = {name: Random(name) for name in set("abcdefgh")}  # each process creates them in another order
constant += [by_name[name] for name in sorted(by_name)]
for name in ("first", "second"):
    constant.append(Random(name))
REMAINDER = int(time.time()) % 1000
REPLACED = 0
def replace():
    global REPLACED
    REPLACED = time.time_ns() * 3
replace()
digest, unseeded = hashlib.sha256(), Random()
digest.update(b"%d" % time.time_ns())
def create_from_closure():
    value = BASE + 1
    def assign():
        nonlocal value
        value = time.time_ns() * 3
    assign()
    return Random(value)
def create_from_digest():
    value = hashlib.sha256()
    value.update(b"%d" % time.time_ns())
    value = value.digest()
    return Random(value)
create_with_time = functools.partial(create, time.time_ns() * 3)
variable = [
    create(int(time.time()) % 1000), create_from_closure(), create_from_digest(), create_with_time(1),
    unseeded, Random(REMAINDER), Random(REMAINDER + BASE), Random(REPLACED), Random(str(datetime.datetime.now())),
    Random(os.getpid()), Random(digest.digest()), Random(hash("text")), create(time.time_ns() * 3),
    Random(time.time_ns() * 3 if BASE else 1), Random(REPLACED or 1),
]
`

// checkSeedOrigins runs source, which fills the lists constant and variable with generators.
func checkSeedOrigins(t *testing.T, language *suite, source string, expected barrier.Mode, acceptedSites ...string) {
	f := language.newInlineFunction(t, ".py", source+`
def handler(event, context):
    return {"Constant": [each.random() for each in constant], "Variable": [each.random() for each in variable]}`).
		withFile("settings.py", "SEED = 20_240_131").withFile("settings.json", `{"seed": 87654321, "name_seed": "some text"}`).withVariable("VALUE", "1122334455")
	f.spec.AcceptedSites = acceptedSites
	type draws struct{ Constant, Variable []float64 }
	fresh, restore := decodeJSON[draws](t, f.boot().call("0")), f.deployAs(expected).restore
	first, second := decodeJSON[draws](t, restore().call("0")), decodeJSON[draws](t, restore().call("0"))
	require.NotEmpty(t, fresh.Variable)
	for index, expected := range fresh.Constant {
		assert.Equal(t, expected, first.Constant[index], "constant[%d]", index)
	}
	for index := range fresh.Variable {
		assert.NotEqual(t, first.Variable[index], second.Variable[index], "variable[%d]", index)
	}
}

func TestPythonCopiesTellSeedsByTheirOrigin(t *testing.T) {
	t.Parallel()
	checkSeedOrigins(t, python, pythonSeedOrigins, barrier.Full)
}
