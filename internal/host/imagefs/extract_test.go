package imagefs_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

func TestLinkBecomesAFileOnlyOnceItIsExtractedWhole(t *testing.T) {
	f := newFixture(t, 0)
	errLost, errRefused := errors.New("owner died"), errors.New("no memory")
	lastHash, err := f.GetChunkHash(t.Context(), int(f.FindRange(f.ListPages(t, "memory", 2000)[0]).ChunkIndex))
	require.NoError(t, err)
	isLost := true
	volume, err := f.fileSystem.OpenVolume(t.Context(), imagefs.VolumeConfig{
		Manifest: f.Hash, Source: f, Subscribe: subscribeTo(sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if hash == lastHash && isLost {
				return nil, errLost
			}
			return f.Store.Get(ctx, hash)
		})),
	})
	require.NoError(t, err)
	directory, err := volume.LinkEntries()
	require.NoError(t, err)
	pages := f.ListPages(t, "memory")
	extract := func(progressErr error) error {
		return volume.Extract(t.Context(), []manifest.NodeID{pages[0].Node}, imagefs.InstallOptions{IsAwaited: true, CheckProgress: func() error { return progressErr }})
	}
	const listEntries = "find . -mindepth 1 -printf '%f %y\n' | sort | xargs"
	require.ErrorIs(t, extract(nil), errLost)
	isLost = false
	require.ErrorIs(t, extract(errRefused), errRefused)
	require.Contains(t, runShell(t, directory, listEntries), "memory l root l")
	require.Zero(t, volume.CountInstalledPages(pages))

	require.NoError(t, extract(nil))
	require.NoError(t, extract(errRefused), "a file is extracted once")
	require.Contains(t, runShell(t, directory, listEntries), "memory f root l")
	contents, err := os.ReadFile(filepath.Join(directory, "memory"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.memory, contents))
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(filepath.Join(directory, "memory"), &status))
	require.GreaterOrEqual(t, status.Blocks*512, status.Size, "a reader would be charged for the holes")
	require.Equal(t, len(pages), volume.CountInstalledPages(pages))
	require.EqualValues(t, len(f.memory), volume.GetExtractedBytes())

	volume.Close()
	require.NoDirExists(t, directory)
}

func TestExtractionCopiesFilledRangesInsteadOfFetchingThem(t *testing.T) {
	f := newFixture(t, 0)
	var subscribedCount atomic.Int64
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
		subscribedCount.Add(1)
		return f.Store.Get(ctx, hash)
	}))})
	directory, err := volume.LinkEntries()
	require.NoError(t, err)
	require.NoError(t, volume.Manifest().LoadTable(t.Context()))
	pages := f.ListPages(t, "memory")
	var filled, others []manifest.Range
	var evictedOffsets []string
	for index, page := range pages {
		// The runs cross a hole, and the last range ends within a page.
		switch current, rangeIndex := f.FindRange(page), index/f.PagesPerChunk(); {
		case current.Start != page:
		case rangeIndex%37 < 2:
			others = append(others, current)
		case rangeIndex%37 == 9:
			filled, evictedOffsets = append(filled, current), append(evictedOffsets, strconv.FormatInt(page.Offset(), 10))
		default:
			filled = append(filled, current)
		}
	}
	require.NoError(t, volume.Fill(t.Context(), filled, imagefs.InstallOptions{IsAwaited: true}))
	require.NotEmpty(t, evictedOffsets)
	runShell(t, volume.Directory(), `python3 -c "import mmap, os, sys
for offset in sys.argv[1:]: os.posix_fadvise(0, int(offset), mmap.PAGESIZE, os.POSIX_FADV_DONTNEED)" <memory `+strings.Join(evictedOffsets, " "))
	f.lockStoredPages(volume)

	subscribedCount.Store(0)
	require.NoError(t, volume.Extract(t.Context(), []manifest.NodeID{pages[0].Node}, imagefs.InstallOptions{IsAwaited: true}))
	require.LessOrEqual(t, int(subscribedCount.Load()), len(others)+len(evictedOffsets)+len(f.TableChunks)+f.reclaimedCount)
	require.True(t, volume.IsExtracted(pages[0].Node))
	contents, err := os.ReadFile(filepath.Join(directory, "memory"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.memory, contents))
}

func TestExtractionThatStopsAfterSomeBatchesReturnsTheCause(t *testing.T) {
	f := newFixture(t, 0)
	f.Snapshot = manifesttest.BuildWithChunkSize(t, f.directory, manifest.PageSize)
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	_, err := volume.LinkEntries()
	require.NoError(t, err)
	errRefused, batchCount := errors.New("no memory"), 0
	err = volume.Extract(t.Context(), []manifest.NodeID{f.ListPages(t, "memory", 0)[0].Node}, imagefs.InstallOptions{IsAwaited: true, CheckProgress: func() error {
		if batchCount++; batchCount > 4 {
			return errRefused
		}
		return nil
	}})
	require.ErrorIs(t, err, errRefused)
}
