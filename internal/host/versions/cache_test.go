package versions

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/wire"
)

type fakeDisk struct {
	Delivery
	evicted sync.Map
}

func (d *fakeDisk) HasChunk(hash chunk.Hash) bool {
	_, isEvicted := d.evicted.Load(hash)
	return !isEvicted
}

// addInstalledEntry adds an open version that has an empty volume.
func addInstalledEntry(cache *Cache, id byte, startCount int, lastUsedAt time.Time) *entry {
	manifest := chunk.Hash{id}
	e := newEntry(cache, &wire.Version{Manifest: manifest[:]})
	e.startCount, e.lastUsedAt = startCount, lastUsedAt
	e.volume = &imagefs.Volume{}
	close(e.installed)
	cache.entries[manifest] = e
	return e
}

func TestOneOffVersionsAreClosedFirstAndStayCachedOnDisk(t *testing.T) {
	disk, now := &fakeDisk{}, time.Now()
	cache := New(Config{Delivery: disk, DisableFill: true, OnChange: func(chunk.Hash) {}})
	running := addInstalledEntry(cache, 0, 1, now.Add(-time.Hour))
	running.referenceCount++
	hot, oldest := addInstalledEntry(cache, 1, 1000, now.Add(-time.Minute)), addInstalledEntry(cache, 2, 1, now.Add(-time.Second))
	for id := range byte(maxUnusedCount) {
		addInstalledEntry(cache, 3+id, 1, now)
	}

	cache.EvictUnused(now)
	require.Len(t, cache.entries, maxUnusedCount+1)
	require.NoError(t, running.ctx.Err())
	require.NoError(t, hot.ctx.Err())
	require.Error(t, oldest.ctx.Err())
	require.Equal(t, StateStored, cache.GetState(oldest.manifest))

	disk.evicted.Store(oldest.manifest, nil)
	cache.EvictUnused(now)
	require.Equal(t, StateAbsent, cache.GetState(oldest.manifest))

	cache.EvictUnused(now.Add(time.Hour))
	require.Len(t, cache.entries, 1)
	cache.Drop()
	require.Empty(t, cache.ListVersions())
	require.NoError(t, running.ctx.Err())
}
