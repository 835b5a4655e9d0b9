package chunklog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

// Sectors of the open log are overwritten, and each chunk that then fails a read is appended again, as repair does.
func TestChunksBehindADamagedHeaderSurviveARestart(t *testing.T) {
	const sectorBytes = 512
	for seed := range uint64(8) {
		directory, chunks, random := t.TempDir(), chunktest.GenerateSet(seed, 40, 300), rand.New(rand.NewPCG(seed, 0))
		log, err := OpenIndexed(directory, 6000)
		require.NoError(t, err)
		for index, hash := range chunks.Hashes {
			require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
			if random.IntN(6) == 0 {
				offset := random.Int64N(log.active.size)
				_, err := log.active.file.WriteAt(make([]byte, min(sectorBytes, log.active.size-offset)), offset)
				require.NoError(t, err)
			}
		}
		for index, hash := range chunks.Hashes {
			if _, err := log.Read(hash); err != nil {
				require.ErrorIs(t, err, chunk.ErrCorrupt)
				require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
			}
		}
		require.NoError(t, log.Sync())
		require.LessOrEqual(t, len(log.ListSegments()), 6, "a repaired chunk needs no segment of its own")
		require.NoError(t, log.Close())

		log, err = OpenIndexed(directory, 6000)
		require.NoError(t, err)
		for index, hash := range chunks.Hashes {
			stored, err := log.Read(hash)
			require.NoError(t, err, "seed %d, chunk %d", seed, index)
			require.Equal(t, chunks.Stored[index], stored)
		}
		require.NoError(t, log.Close())
	}
}

func TestOpenFindsTheChunksBehindDamageThatNoReadHasSeen(t *testing.T) {
	for seed := range uint64(4) {
		directory, chunks, random := t.TempDir(), chunktest.GenerateSet(seed, 100, 30<<10), rand.New(rand.NewPCG(seed, 0))
		log, err := OpenIndexed(directory, 64<<20)
		require.NoError(t, err)
		isDamaged := make([]bool, len(chunks.Hashes))
		for index, hash := range chunks.Hashes {
			offset := log.SizeBytes()
			require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
			if isDamaged[index] = random.IntN(10) == 0; isDamaged[index] {
				_, err := log.active.file.WriteAt([]byte{0xff}, offset+random.Int64N(8)) // the magic or the length
				require.NoError(t, err)
			}
		}
		require.NoError(t, log.Close())
		for range 2 { // The second Open has an index file.
			log, err = OpenIndexed(directory, 64<<20)
			require.NoError(t, err)
			for index, hash := range chunks.Hashes {
				_, err := log.Read(hash)
				require.Equal(t, isDamaged[index], err != nil, "seed %d, chunk %d", seed, index)
			}
			require.NoError(t, log.Close())
		}
	}
}
