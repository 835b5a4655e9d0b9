package cache

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

const (
	testCapacity  = 1 << 20
	testChunkSize = 4 << 10
)

// openCache opens a cache without its writer, so that tests decide when chunks reach the disk.
func openCache(t testing.TB, directory string, capacity int64) *Cache {
	opened, err := Open(Config{
		Directory: directory, CapacityBytes: capacity, Logger: slog.New(slog.DiscardHandler),
		HashFailures: prometheus.NewCounter(prometheus.CounterOpts{Name: "failures"}),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.close()) })
	return opened
}

func putAndWrite(t testing.TB, c *Cache, chunks chunktest.Set, isPreferred bool) {
	for index, hash := range chunks.Hashes {
		c.Put(hash, chunks.Stored[index], isPreferred)
		for isEmpty := false; !isEmpty; {
			var err error
			isEmpty, err = c.writeOldest()
			require.NoError(t, err)
			require.LessOrEqual(t, c.SizeBytes(), c.config.CapacityBytes)
		}
	}
}

func countHits(t *testing.T, c *Cache, chunks chunktest.Set) (count int) {
	for index, hash := range chunks.Hashes {
		if stored, found := c.Get(hash); found {
			require.Equal(t, chunks.Stored[index], stored)
			count++
		}
	}
	return count
}

func TestScanEvictsNeitherReadNorPreferredChunks(t *testing.T) {
	c := openCache(t, t.TempDir(), testCapacity)
	read, preferred, unused := chunktest.GenerateSet(1, 64, testChunkSize), chunktest.GenerateSet(2, 64, testChunkSize), chunktest.GenerateSet(3, 64, testChunkSize)
	putAndWrite(t, c, read, false)
	putAndWrite(t, c, preferred, true)
	putAndWrite(t, c, unused, false)
	require.Equal(t, 64, countHits(t, c, read))

	putAndWrite(t, c, chunktest.GenerateSet(4, 10*testCapacity/testChunkSize, testChunkSize), false)
	require.Equal(t, 64, countHits(t, c, read))
	require.Equal(t, 64, countHits(t, c, preferred))
	require.Zero(t, countHits(t, c, unused))
}

func TestChunksInUseOutlastAScanOfPreferredChunks(t *testing.T) {
	c := openCache(t, t.TempDir(), testCapacity)
	hot := chunktest.GenerateSet(0, 64, testChunkSize)
	putAndWrite(t, c, hot, false)
	for round := range uint64(20) {
		require.Equal(t, 64, countHits(t, c, hot), "round %d", round)
		putAndWrite(t, c, chunktest.GenerateSet(round+1, 64, testChunkSize), true)
	}
}

func TestChunksSurviveRestartWithinTheNewCapacity(t *testing.T) {
	directory, chunks := t.TempDir(), chunktest.GenerateSet(1, 200, testChunkSize)
	first := openCache(t, directory, testCapacity)
	putAndWrite(t, first, chunks, false)
	require.NoError(t, first.close())
	second := openCache(t, directory, testCapacity)
	require.Equal(t, 200, countHits(t, second, chunks))
	require.NoError(t, second.close())

	smaller := openCache(t, directory, testCapacity/2)
	require.LessOrEqual(t, smaller.SizeBytes(), int64(testCapacity/2))
	require.Greater(t, countHits(t, smaller, chunks), 100)
}

func TestUnwritableDiskOnlyBoundsTheCache(t *testing.T) {
	directory := t.TempDir()
	c := openCache(t, directory, 1<<30)
	require.NoError(t, os.Remove(filepath.Join(directory, "probation")))
	chunks := chunktest.GenerateSet(1, 64, chunk.MaxSize)
	for index, hash := range chunks.Hashes {
		c.Put(hash, chunks.Stored[index], false)
		_, err := c.writeOldest()
		require.Error(t, err)
	}
	require.Equal(t, maxQueuedBytes/len(chunks.Stored[0]), countHits(t, c, chunks))

	require.NoError(t, os.Mkdir(filepath.Join(directory, "probation"), 0o700))
	putAndWrite(t, c, chunks, false)
	require.Equal(t, 64, countHits(t, c, chunks))
	require.Zero(t, c.queuedBytes)
}

func TestClearEmptiesQueueAndDisk(t *testing.T) {
	directory := t.TempDir()
	c := openCache(t, directory, testCapacity)
	written, queued := chunktest.GenerateSet(1, 300, testChunkSize), chunktest.GenerateSet(2, 1, testChunkSize)
	putAndWrite(t, c, written, true)
	c.Put(queued.Hashes[0], queued.Stored[0], false)
	require.NoError(t, c.Clear())
	require.Zero(t, countHits(t, c, written)+countHits(t, c, queued))
	files, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, files)
}

func BenchmarkGet(b *testing.B) {
	c, chunks := openCache(b, b.TempDir(), 1<<30), chunktest.GenerateSet(1, 1000, 26<<10)
	putAndWrite(b, c, chunks, false)
	for index := 0; b.Loop(); index++ {
		c.Get(chunks.Hashes[index%len(chunks.Hashes)])
	}
}
