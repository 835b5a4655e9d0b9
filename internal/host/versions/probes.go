package versions

import (
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// probeCount sets the resolution of a Residency to 8 thousandths.
const probeCount = 125

// probeSet is a sample of a version, drawn by weight. Neither cache reports what it evicts, so residency
// is measured by looking the sample up in both.
type probeSet struct {
	hashes []chunk.Hash
	pages  []manifest.Page
}

func newProbeSet(ctx context.Context, volume *imagefs.Volume, storedRanges, installedRanges []manifest.Range) (*probeSet, error) {
	hashes, _, err := volume.ListChunkHashes(ctx, manifest.ChooseProbes(storedRanges, probeCount))
	probes := &probeSet{hashes: hashes}
	for _, current := range manifest.ChooseProbes(installedRanges, probeCount) {
		probes.pages = append(probes.pages, current.Start)
	}
	slices.SortFunc(probes.pages, manifest.ComparePages)
	return probes, err
}

// measureStored returns the thousandths of hashes that are in the disk cache.
func (c *Cache) measureStored(hashes []chunk.Hash) int {
	count := 0
	for _, hash := range hashes {
		if c.config.Delivery.HasChunk(hash) {
			count++
		}
	}
	return getPermille(count, len(hashes))
}

// getPermille treats an empty set as complete.
func getPermille(count, totalCount int) int {
	if totalCount == 0 {
		return 1000
	}
	return 1000 * count / totalCount
}
