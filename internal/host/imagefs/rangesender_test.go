package imagefs_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// partialDisk has the chunks of a store that are not in missing.
type partialDisk struct {
	fullDisk
	missing sync.Map
}

func (d *partialDisk) Has(hash chunk.Hash) bool {
	_, isMissing := d.missing.Load(hash)
	return !isMissing
}

func TestFilesAreExtractedWholeInAnyOrderOfArrival(t *testing.T) {
	const roundCount = 4
	f := newFixture(t, 0)
	files := map[string][]byte{"first": f.memory, "second": manifesttest.GenerateBytes(2, 5<<20+1), "third": {1}}
	f.Snapshot = manifesttest.BuildWithChunkSize(t, manifesttest.WriteFiles(t, files), 16<<10)
	hashes, err := f.ListDataChunks(t.Context(), f.Store)
	require.NoError(t, err)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(hashes), func(a, b int) { hashes[a], hashes[b] = hashes[b], hashes[a] })
	disk := &partialDisk{fullDisk: fullDisk{f.Store}}
	for _, hash := range hashes {
		disk.missing.Store(hash, nil)
	}
	volume := f.openVolume(imagefs.VolumeConfig{Disk: disk, Subscribe: subscribeTo(f)})
	directory, err := volume.LinkEntries()
	require.NoError(t, err)
	var ids []manifest.NodeID
	for name := range files {
		ids = append(ids, f.ListPages(t, name, 0)[0].Node)
	}

	// The first pass finds nothing. The fetch ends without the last share, which the installation must then request.
	passCount, shareLength := 0, len(hashes)/roundCount
	require.NoError(t, volume.Extract(t.Context(), ids, imagefs.InstallOptions{IsAwaited: true, IsFetching: func() bool {
		for _, hash := range hashes[:min(passCount, roundCount-1)*shareLength] {
			disk.missing.Delete(hash)
		}
		passCount++
		return passCount <= roundCount
	}}))
	require.EqualValues(t, len(hashes)-(roundCount-1)*shareLength, f.fetchCount.Load())
	for name, expected := range files {
		require.True(t, volume.IsExtracted(f.ListPages(t, name, 0)[0].Node))
		contents, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, contents), name)
	}
}
