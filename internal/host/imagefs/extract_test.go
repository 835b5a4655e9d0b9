package imagefs_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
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
		return volume.Extract(t.Context(), []manifest.NodeID{pages[0].Node}, true, func() error { return progressErr })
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
