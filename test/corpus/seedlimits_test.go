//go:build thirdparty

package corpus

import (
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
