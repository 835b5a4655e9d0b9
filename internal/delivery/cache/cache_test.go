package cache

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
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

func putAndWrite(t testing.TB, c *Cache, chunks chunktest.Set, class Class) {
	for index, hash := range chunks.Hashes {
		c.Put(hash, chunks.Stored[index], class)
		for isEmpty := false; !isEmpty; {
			var err error
			isEmpty, err = c.writeBatch()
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

func TestScanEvictsNeitherPinnedNorOwnedChunks(t *testing.T) {
	c := openCache(t, t.TempDir(), testCapacity)
	pinned, owned, unused := chunktest.GenerateSet(1, 64, testChunkSize), chunktest.GenerateSet(2, 64, testChunkSize), chunktest.GenerateSet(3, 64, testChunkSize)
	putAndWrite(t, c, pinned, ClassRead)
	putAndWrite(t, c, owned, ClassOwned)
	putAndWrite(t, c, unused, ClassRead)
	pinAll(t, c, pinned)

	putAndWrite(t, c, chunktest.GenerateSet(4, 10*testCapacity/testChunkSize, testChunkSize), ClassRead)
	require.Equal(t, 64, countHits(t, c, pinned))
	require.Equal(t, 64, countHits(t, c, owned))
	require.Zero(t, countHits(t, c, unused))
}

func pinAll(t require.TestingT, c *Cache, chunks chunktest.Set) {
	missing, err := c.Pin(chunks.Hashes)
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestChunksInUseOutlastAScanOfOwnedChunks(t *testing.T) {
	c := openCache(t, t.TempDir(), testCapacity)
	hot := chunktest.GenerateSet(0, 64, testChunkSize)
	putAndWrite(t, c, hot, ClassRead)
	for round := range uint64(20) {
		require.Equal(t, 64, countHits(t, c, hot), "round %d", round)
		putAndWrite(t, c, chunktest.GenerateSet(round+1, 64, testChunkSize), ClassOwned)
	}
}

// Each round redeploys one of two functions, and the cache holds only a few of its versions.
func TestReleasedVersionsAreEvictedBeforeAnyOtherChunk(t *testing.T) {
	directory := t.TempDir()
	c := openCache(t, directory, testCapacity)
	owned, stable := chunktest.GenerateSet(1, 40, testChunkSize), chunktest.GenerateSet(2, 48, testChunkSize)
	putAndWrite(t, c, owned, ClassOwned)
	putAndWrite(t, c, stable, ClassFilled)
	for round := range uint64(20) {
		current := chunktest.GenerateSet(10+round, 48, testChunkSize)
		c.UnpinAll()
		putAndWrite(t, c, current, ClassFilled)
		pinAll(t, c, current)
		pinAll(t, c, stable)
		c.ReleaseUnpinned()
		if round == 8 {
			require.NoError(t, c.close())
			c = openCache(t, directory, testCapacity)
			pinAll(t, c, current)
			pinAll(t, c, stable)
			c.ReleaseUnpinned()
		}
	}
	require.Zero(t, c.GetEvictedOwnedBytes())
	require.Equal(t, 40, countHits(t, c, owned))
}

func TestPinnedChunksSurviveAnyTraffic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	c := openCache(t, t.TempDir(), testCapacity)
	var pinned []chunk.Hash
	for round := range uint64(300) {
		chunks := chunktest.GenerateSet(round+1, 1+random.IntN(40), testChunkSize)
		putAndWrite(t, c, chunks, Class(random.IntN(int(classCount))))
		switch random.IntN(12) {
		case 0:
			c.UnpinAll()
			pinned = nil
		case 1, 2:
			c.ReleaseUnpinned()
		default:
			if missing, err := c.Pin(chunks.Hashes); err == nil {
				pinned = append(pinned, slices.DeleteFunc(chunks.Hashes, func(hash chunk.Hash) bool { return slices.Contains(missing, hash) })...)
			}
		}
		require.False(t, slices.ContainsFunc(pinned, func(hash chunk.Hash) bool { return !c.Has(hash) }), "round %d", round)
		require.LessOrEqual(t, int64(len(pinned)-1)*testChunkSize, c.GetPinCapacityBytes())
	}
}

func TestDefaultCapacityLeavesHalfOfTheDisk(t *testing.T) {
	directory := t.TempDir()
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &disk))
	capacity := openCache(t, directory, 0).GetCapacityBytes()
	require.Positive(t, capacity)
	require.LessOrEqual(t, capacity, int64(disk.Blocks)*disk.Bsize/2)
}

func TestEvictionOfOwnedChunksIsCounted(t *testing.T) {
	c := openCache(t, t.TempDir(), testCapacity)
	owned := chunktest.GenerateSet(1, 2*testCapacity/testChunkSize, testChunkSize)
	putAndWrite(t, c, owned, ClassOwned)
	require.EqualValues(t, owned.StoredBytes+int64(len(owned.Hashes))*chunklog.RecordOverhead-c.SizeBytes(), c.GetEvictedOwnedBytes())
}

func TestWaitForRoomFollowsTheWriter(t *testing.T) {
	c := openCache(t, t.TempDir(), 1<<30)
	chunks := chunktest.GenerateSet(1, 2*maxBulkQueuedBytes/chunk.MaxSize, chunk.MaxSize)
	for index, hash := range chunks.Hashes {
		c.Put(hash, chunks.Stored[index], ClassFilled)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, c.WaitForRoom(ctx), context.DeadlineExceeded)
	transporttest.Start(t, c.Run)
	require.NoError(t, c.WaitForRoom(t.Context()))
	require.Equal(t, len(chunks.Hashes), countHits(t, c, chunks))
}

func TestCorruptChunksAreMissesAndLeaveTheCache(t *testing.T) {
	directory := t.TempDir()
	c := openCache(t, directory, testCapacity)
	corrupt, valid := chunktest.GenerateSet(1, 4, testChunkSize), chunktest.GenerateSet(2, 40, testChunkSize)
	putAndWrite(t, c, corrupt, ClassFilled)
	require.NoError(t, chunklog.Corrupt(directory))
	putAndWrite(t, c, valid, ClassFilled)
	for _, hash := range slices.Concat(valid.Hashes, corrupt.Hashes, []chunk.Hash{{}}) {
		c.StartRead(hash)
	}
	require.Equal(t, 40, countHits(t, c, valid))
	require.Zero(t, countHits(t, c, corrupt))
	require.False(t, slices.ContainsFunc(corrupt.Hashes, c.Has))
}

func TestChunksSurviveRestartWithinTheNewCapacity(t *testing.T) {
	directory, chunks := t.TempDir(), chunktest.GenerateSet(1, 200, testChunkSize)
	first := openCache(t, directory, testCapacity)
	putAndWrite(t, first, chunks, ClassRead)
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
		c.Put(hash, chunks.Stored[index], ClassRead)
		_, err := c.writeBatch()
		require.Error(t, err)
	}
	require.Equal(t, maxQueuedBytes/len(chunks.Stored[0]), countHits(t, c, chunks))

	require.NoError(t, os.Mkdir(filepath.Join(directory, "probation"), 0o700))
	putAndWrite(t, c, chunks, ClassRead)
	require.Equal(t, 64, countHits(t, c, chunks))
	require.Zero(t, c.queue.byteCount)
}

// Copying pinned chunks forward frees nothing, so a disk smaller than the pins would be rewritten without end.
func TestFailedWriteFreesSpaceEvenFromPinnedChunks(t *testing.T) {
	directory := t.TempDir()
	c := openCache(t, directory, testCapacity)
	pinned, read := chunktest.GenerateSet(1, 64, testChunkSize), chunktest.GenerateSet(2, 1, testChunkSize)
	putAndWrite(t, c, pinned, ClassFilled)
	pinAll(t, c, pinned)
	require.NoError(t, os.Remove(filepath.Join(directory, "probation")))
	c.Put(read.Hashes[0], read.Stored[0], ClassRead)
	_, err := c.writeBatch()
	require.Error(t, err)
	require.Less(t, countHits(t, c, pinned), 64)
}

func TestClearEmptiesQueueAndDisk(t *testing.T) {
	directory := t.TempDir()
	c := openCache(t, directory, testCapacity)
	written, queued := chunktest.GenerateSet(1, 300, testChunkSize), chunktest.GenerateSet(2, 1, testChunkSize)
	putAndWrite(t, c, written, ClassOwned)
	c.Put(queued.Hashes[0], queued.Stored[0], ClassRead)
	require.NoError(t, c.Clear())
	require.Zero(t, countHits(t, c, written)+countHits(t, c, queued))
	files, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, files)
}

func BenchmarkGet(b *testing.B) {
	c, chunks := openCache(b, b.TempDir(), 1<<30), chunktest.GenerateSet(1, 1000, 26<<10)
	putAndWrite(b, c, chunks, ClassRead)
	for index := 0; b.Loop(); index++ {
		c.Get(chunks.Hashes[index%len(chunks.Hashes)])
	}
}
