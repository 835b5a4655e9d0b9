package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestMergedFenceCoversExactlyWhatAnyPartCovers(t *testing.T) {
	const maxEpoch = 12
	rapid.Check(t, func(t *rapid.T) {
		var merged *wire.Fence
		var isExpected [maxEpoch + 2]bool
		var expectedRevision uint64
		for range 4 {
			part := &wire.Fence{LastEpoch: rapid.Uint64Range(0, maxEpoch).Draw(t, "lastEpoch"), TokenRevision: rapid.Uint64Range(0, 5).Draw(t, "tokenRevision")}
			for epoch := uint64(1); epoch <= part.LastEpoch; epoch++ {
				if rapid.IntRange(0, 3).Draw(t, "fencedIfZero") == 0 {
					isExpected[epoch] = true
				} else {
					part.LiveEpochs = append(part.LiveEpochs, epoch)
				}
			}
			merged, expectedRevision = Merge(merged, part), max(expectedRevision, part.TokenRevision)
			require.Equal(t, expectedRevision, merged.TokenRevision)
			for epoch := 1; epoch < len(isExpected); epoch++ {
				require.Equal(t, isExpected[epoch], isFenced(merged, uint64(epoch)), "epoch %d of %v", epoch, merged)
			}
		}
	})
}
