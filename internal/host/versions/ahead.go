package versions

import (
	"cmp"
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/wire"
)

// A handler that reads much of a stored version waits for about a second of decompression. A host therefore installs ahead the
// large versions that it stores, in the order of its plan and as far as they can be extracted. It does that with idle CPU time.

// maxInstalledAheadCount bounds the versions that a host with much memory keeps open without demand.
const maxInstalledAheadCount = 16

// measureDataBytes returns the second result of listDataFiles, or zero after an error.
func (c *Cache) measureDataBytes(ctx context.Context, version *wire.Version) int64 {
	if int64(version.SnapshotBytes) < c.config.MinExtractedBytes {
		return 0
	}
	hash := chunk.Hash(version.Manifest)
	source := c.config.Delivery.Source(hash)
	root, err := manifest.LoadRoot(ctx, source, hash)
	if err != nil {
		return 0
	}
	loaded, err := root.LoadTree(ctx, source)
	if err != nil {
		return 0
	}
	_, totalBytes := c.listDataFiles(loaded)
	return totalBytes
}

func (p *plan) hasExtractableVersion() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, item := range p.items {
		if item.dataBytes > 0 {
			return true
		}
	}
	return false
}

// chooseInstalledAhead leaves room for the resident versions, whose priority is the highest.
func (p *plan) chooseInstalledAhead(limitBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var candidates []*planItem
	for _, item := range p.items {
		if item.isInstalledAhead = false; item.dataBytes > 0 && item.isSettled {
			candidates = append(candidates, item)
		}
	}
	slices.SortFunc(candidates, func(a, b *planItem) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), slices.Compare(a.Version.Manifest, b.Version.Manifest))
	})
	chosenCount := 0
	for _, item := range candidates {
		if item.dataBytes <= limitBytes && chosenCount < maxInstalledAheadCount {
			item.isInstalledAhead, limitBytes, chosenCount = true, limitBytes-item.dataBytes, chosenCount+1
		}
	}
}

// isSpeculative reports whether nothing but its installation ahead needs the version.
func (e *entry) isSpeculative() bool {
	p := &e.cache.plan
	p.mutex.Lock()
	defer p.mutex.Unlock()
	item := p.items[e.manifest]
	return item != nil && item.Level != LevelResident && e.usage.restoreCount.Load() == 0 && !e.isAwaited.Load()
}
