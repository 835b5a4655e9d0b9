package chunklog_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

func writeLog(t require.TestingT, directory string, chunks chunktest.Set) {
	log, err := chunklog.Open(directory, 1<<20)
	require.NoError(t, err)
	for index, hash := range chunks.Hashes {
		require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
	}
	require.NoError(t, log.Close())
}

func openLog(t *testing.T, directory string, segmentSize int64) *chunklog.Log {
	log, err := chunklog.Open(directory, segmentSize)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func TestBatchLargerThanOneSystemCallIsWrittenWhole(t *testing.T) {
	directory := t.TempDir()
	log, err := chunklog.Open(directory, 1<<20)
	require.NoError(t, err)
	entries := make([]chunklog.Entry, 2000)
	for index := range entries {
		entries[index].Hash, entries[index].Stored = chunk.Encode([]byte{byte(index), byte(index >> 8)})
	}
	require.NoError(t, log.AppendBatch(entries))
	require.NoError(t, log.Close())
	log, err = chunklog.Open(directory, 1<<20)
	require.NoError(t, err)
	defer log.Close()
	for _, entry := range entries {
		stored, err := log.Read(entry.Hash)
		require.NoError(t, err)
		require.Equal(t, entry.Stored, stored)
	}
}

func TestDamagedFileNeverYieldsWrongBytes(t *testing.T) {
	chunks := chunktest.GenerateSet(1, 8, 50)
	recordSize := chunklog.RecordOverhead + len(chunks.Stored[0])
	directory := filepath.Join(t.TempDir(), "log")
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, os.RemoveAll(directory))
		writeLog(t, directory, chunks)
		path := filepath.Join(directory, "0000000000000001.chunks")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		offset := rapid.IntRange(0, len(content)-1).Draw(t, "offset")
		if content[offset] ^= rapid.ByteMin(1).Draw(t, "mask"); rapid.Bool().Draw(t, "truncate") {
			content = content[:offset]
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))

		log, err := chunklog.Open(directory, 1<<20)
		require.NoError(t, err)
		defer log.Close()
		require.EqualValues(t, len(content), log.SizeBytes())
		for index, hash := range chunks.Hashes {
			if stored, err := log.Read(hash); err == nil || index < offset/recordSize {
				require.Equal(t, chunks.Stored[index], stored)
			}
		}
	})
}

func TestChecksumsDetectDamageWhileTheLogIsOpen(t *testing.T) {
	chunks, directory := chunktest.GenerateSet(1, 8, 50), filepath.Join(t.TempDir(), "log")
	recordSize := chunklog.RecordOverhead + len(chunks.Stored[0])
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, os.RemoveAll(directory))
		log, err := chunklog.Open(directory, 1<<20)
		require.NoError(t, err)
		defer log.Close()
		log.UseChecksums()
		for index, hash := range chunks.Hashes {
			require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
		}
		path := filepath.Join(directory, "0000000000000001.chunks")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		damagedIndex := rapid.IntRange(1, len(chunks.Hashes)-1).Draw(t, "damagedIndex")
		if record := content[damagedIndex*recordSize:][:recordSize]; rapid.Bool().Draw(t, "isMisplaced") {
			copy(record, content)
		} else {
			record[rapid.IntRange(chunklog.RecordOverhead, recordSize-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		for index, hash := range chunks.Hashes {
			if stored, err := log.Read(hash); index == damagedIndex {
				require.ErrorIs(t, err, chunk.ErrCorrupt)
			} else {
				require.Equal(t, chunks.Stored[index], stored)
			}
		}
	})
}

func TestCorruptChunkIsReportedOnceAndRemoved(t *testing.T) {
	directory, chunks := t.TempDir(), chunktest.GenerateSet(1, 4, 100)
	writeLog(t, directory, chunks)
	require.NoError(t, chunklog.Corrupt(directory))
	require.NoError(t, chunklog.Corrupt(directory))
	log := openLog(t, directory, 1<<20)
	for _, hash := range chunks.Hashes {
		_, err := log.Read(hash)
		require.ErrorIs(t, err, chunk.ErrCorrupt)
		_, err = log.Read(hash)
		require.ErrorIs(t, err, chunk.ErrNotFound)
	}
}

func TestDamagedCopyDoesNotSupersedeOriginal(t *testing.T) {
	directory, chunks := t.TempDir(), chunktest.GenerateSet(1, 2, 100)
	writeLog(t, directory, chunks)
	writeLog(t, directory, chunktest.Set{Hashes: chunks.Hashes[:1], Stored: chunks.Stored[1:]})
	stored, err := openLog(t, directory, 1<<20).Read(chunks.Hashes[0])
	require.NoError(t, err)
	require.Equal(t, chunks.Stored[0], stored)
}

func TestDeleteSegmentKeepsCopiesElsewhere(t *testing.T) {
	log, chunks := openLog(t, t.TempDir(), 400), chunktest.GenerateSet(1, 2, 100)
	for _, index := range []int{0, 1, 0} {
		require.NoError(t, log.Append(chunks.Hashes[index], chunks.Stored[index], 7))
	}
	require.NoError(t, log.Sync())
	oldest := log.ListSegments()[0]
	require.Equal(t, oldest.SizeBytes/2, oldest.LiveBytes)
	require.Equal(t, []chunklog.Record{{Hash: chunks.Hashes[1], Tag: 7, SizeBytes: chunklog.RecordOverhead + int64(len(chunks.Stored[1]))}}, log.ListRecords(oldest.ID))

	require.NoError(t, log.DeleteSegment(oldest.ID))
	require.True(t, log.Has(chunks.Hashes[0]))
	require.False(t, log.Has(chunks.Hashes[1]))
	require.Equal(t, oldest.SizeBytes/2, log.SizeBytes())
}

func TestIndexFilesAreRebuiltWhenInvalid(t *testing.T) {
	directory, chunks := t.TempDir(), chunktest.GenerateSet(1, 20, 100)
	reopen := func() *chunklog.Log {
		log, err := chunklog.OpenIndexed(directory, 400)
		require.NoError(t, err)
		return log
	}
	log := reopen()
	for index, hash := range chunks.Hashes {
		require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
	}
	require.NoError(t, log.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "*.index"))
	require.NoError(t, err)
	require.Len(t, paths, 9)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[10]++
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	require.NoError(t, os.Truncate(paths[1], 5))
	require.NoError(t, os.Remove(paths[2]))
	// A power loss takes the end of the last full segment, but not its index file.
	require.NoError(t, os.Truncate(filepath.Join(directory, "0000000000000009.chunks"), 200))

	log = reopen()
	defer log.Close()
	for index, hash := range chunks.Hashes {
		require.Equal(t, index != 17, log.Has(hash), "chunk %d", index)
		if stored, err := log.Read(hash); index != 17 {
			require.NoError(t, err)
			require.Equal(t, chunks.Stored[index], stored)
		}
	}
	require.NoError(t, log.DeleteSegment(1))
	require.NoFileExists(t, paths[0])
}

// BenchmarkOpen opens 1 GB in chunks of 6.5 kB whose files are not in the page cache.
func BenchmarkOpen(b *testing.B) {
	directory, stored := b.TempDir(), make([]byte, 6500)
	log, err := chunklog.OpenIndexed(directory, 64<<20)
	require.NoError(b, err)
	for index := range 1_000_000_000 / len(stored) {
		require.NoError(b, log.Append(chunk.Hash{byte(index), byte(index >> 8), byte(index >> 16)}, stored, 0))
	}
	require.NoError(b, log.Close())
	for name, open := range map[string]func(string, int64) (*chunklog.Log, error){"scan": chunklog.Open, "indexed": chunklog.OpenIndexed} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				evictFromPageCache(b, directory)
				b.StartTimer()
				log, err := open(directory, 64<<20)
				require.NoError(b, err)
				require.NoError(b, log.Close())
			}
		})
	}
}

func evictFromPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}
