package origin

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestCountsBeforeADamagedRecordAreKept(t *testing.T) {
	path, config, version := filepath.Join(t.TempDir(), "counts"), Config{Logger: slog.New(slog.DiscardHandler)}, chunk.Hash{1}
	loadTotal := func() (total uint64) {
		for _, count := range loadReadCounts(path, config).listCounts(version) {
			total += count.ByteCount
		}
		return total
	}
	addAndSave := func(byteCounts ...int) []byte {
		counts := loadReadCounts(path, config)
		defer counts.file.close()
		for _, byteCount := range byteCounts {
			counts.add(version, byteCount)
			require.NoError(t, counts.save(false))
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	content := addAndSave(1, 2, 4)
	require.EqualValues(t, 7, loadTotal())
	for removedBytes := 1; removedBytes < chunk.HashSize; removedBytes++ {
		require.NoError(t, os.WriteFile(path, content[:len(content)-removedBytes], 0o600))
		require.EqualValues(t, 3, loadTotal())
	}
	addAndSave(8, 16)
	require.EqualValues(t, 27, loadTotal())

	for bitIndex := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		require.Contains(t, []uint64{0, 1, 3}, loadTotal(), "bit %d", bitIndex)
	}

	earlierRelease, err := proto.Marshal(&wire.ReadCounts{Format: 1, Counts: []*wire.ReadCount{{Version: version[:], ProcessId: 1, ByteCount: 100}}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, earlierRelease, 0o600))
	addAndSave(1)
	require.EqualValues(t, 101, loadTotal())
}
