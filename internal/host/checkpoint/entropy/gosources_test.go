package entropy

import (
	"bytes"
	"math/rand"
	"os"
	"reflect"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

func TestSourceIsLocatedOnlyWhileItsStateIsIntact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seeded := source{seed: rapid.Int64().Draw(t, "seed")}
		generator := rand.NewSource(seeded.seed)
		outputCount := rapid.IntRange(0, 3*ringLength).Draw(t, "outputCount")
		for range outputCount {
			generator.Int63()
		}
		var pinner runtime.Pinner
		pinner.Pin(generator)
		defer pinner.Unpin()
		state := readBytes(tracee.Memory(os.Getpid()), uint64(reflect.ValueOf(generator).Pointer()), ringOffset+8*ringLength)
		spans, isUsed := seeded.locate(bytes.NewReader(state), maxReplayCount)
		require.Equal(t, []Span{{ringOffset, 8 * ringLength}}, spans)
		require.Equal(t, outputCount > 0, isUsed)

		state[rapid.IntRange(0, len(state)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		spans, _ = seeded.locate(bytes.NewReader(state), maxReplayCount)
		require.Empty(t, spans)
	})
}
