//go:build thirdparty

package corpus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestCopiesRenewAnOwnGeneratorWithAClockSeed(t *testing.T) {
	t.Parallel()
	restore := node.newInlineFunction(t, ".js", `
let state = Date.now() % 2147483646 + 1;
exports.handler = async () => (state = state * 48271 % 2147483647);`).takeSnapshot()
	expectRepeatedDraw(t, "a function's own generator with a clock seed repeats in every copy", restore)
}

func TestCopiesKeepADerivedConstantSeed(t *testing.T) {
	t.Parallel()
	expectRenewal := func(t *testing.T, f *function) {
		restore := f.takeSnapshot()
		first, second := restore().call("0"), restore().call("0")
		knownfailure.Expect(t, "a derived constant seed is renewed", func(t require.TestingT) { require.Equal(t, first, second) })
	}
	for name, expression := range map[string]string{"method": `Hasher(1).hash_name(b"a")`, "closure": `create_hasher(1)(b"a")`} {
		t.Run(name, func(t *testing.T) {
			expectRenewal(t, python.newInlineFunction(t, ".py", `
import random, zlib
class Hasher:
    def __init__(self, offset): self.offset = offset
    def hash_name(self, name): return zlib.crc32(name) + self.offset
def create_hasher(offset): return lambda name: zlib.crc32(name) + offset
generator = random.Random(`+expression+`)
def handler(event, context): return generator.random()`))
		})
	}
	for name, language := range map[string]*suite{"go": golang, "java": java, "ruby": ruby} {
		t.Run(name, func(t *testing.T) { expectRenewal(t, language.newFunction(t, "derived_seed")) })
	}
}

func TestGoCopiesRenewAVariableSeedThatEqualsALiteral(t *testing.T) {
	t.Parallel()
	expectRepeatedDraw(t, "a variable seed that equals a literal counts as constant", golang.newFunction(t, "literal_seed").takeSnapshot())
}

func TestPythonCopiesRenewASeedThatExecAssigns(t *testing.T) {
	t.Parallel()
	restore := python.newInlineFunction(t, ".py", `
import hashlib, random, secrets
value = int(hashlib.sha256(b"a").hexdigest(), 16)
exec("value = secrets.randbits(64) * 3 + 1")
generator = random.Random(value)
def handler(event, context): return generator.random()`).takeSnapshot()
	expectRepeatedDraw(t, "a seed that exec assigns over a computed constant counts as constant", restore)
}

func TestManyGeneratorsWithOneSeedStayEqualInACopy(t *testing.T) {
	t.Parallel()
	for name, language := range map[string]*suite{"go": golang, "java": java, "ruby": ruby, "dotnet": dotnet} {
		t.Run(name, func(t *testing.T) {
			distinctCount := decodeJSON[int](t, language.newFunction(t, "many_equal_seeds").takeSnapshot()().call("0"))
			knownfailure.Expect(t, "2,000 generators with one seed diverge", func(t require.TestingT) { require.Equal(t, 1, distinctCount) })
		})
	}
}

func TestRubyCopiesRenewAnUnfilledGeneratorThatAThreadIsDrawingFrom(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"drawing_thread_beyond_limit", "drawing_ractor"} {
		t.Run(program, func(t *testing.T) {
			f := ruby.newFunction(t, program)
			knownfailure.ExpectIntermittent(t, "a draw during the snapshot crashes or undoes the reset", func(t require.TestingT) {
				first, second := invokeTwoCopies[[]int64](t, f)
				index := min(len(first), len(second)) - 1
				require.NotEqual(t, first[index], second[index])
			})
		})
	}
}

func TestDeployFindsADeviceReadAfterManySystemCalls(t *testing.T) {
	t.Parallel()
	listCallSites := func(callCount string) string {
		return strings.Join(python.newInlineFunction(t, ".py", `
import os
descriptor = os.open("/dev/urandom", os.O_RDONLY)
for _ in range(`+callCount+`): os.getppid()
state = os.read(descriptor, 32)
def handler(event, context): pass`).listEntropyCallSites(), "\n")
	}
	require.Contains(t, listCallSites("0"), "/dev/urandom")
	callSites := listCallSites("20_000")
	knownfailure.Expect(t, "a read of /dev/urandom after 10,000 system calls is not seen", func(t require.TestingT) { require.Contains(t, callSites, "/dev/urandom") })
}
