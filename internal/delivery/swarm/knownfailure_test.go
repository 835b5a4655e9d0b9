package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestOriginBoundHoldsWhenNoCacheCanKeepTheVersions(t *testing.T) {
	const chunkCount, chunkBytes, cachedCount = 128, 4 << 10, 32
	f := startFleet(t, fleetConfig{hostCount: 2, cacheBytes: cachedCount * chunkBytes})
	versions := []version{f.deploy(1, chunkCount, chunkBytes), f.deploy(2, chunkCount, chunkBytes)}
	for range 8 {
		for _, deployed := range versions {
			f.runReads(f.hosts[:1], deployed, subscribeAll)
			for _, host := range f.hosts { // The write queue is larger than these caches.
				f.waitUntil(func() bool { return countCached(host, versions) <= cachedCount })
			}
		}
	}
	ratio := f.getOriginRatio(versions[0])
	knownfailure.Expect(t, "origin reads pass 3x with caches that are too small", func(t require.TestingT) { require.Less(t, ratio, originBound) })
}

// The two caches together hold three times one version. Each host stores the current version, as its plan makes it.
func TestOriginBoundHoldsOverRollbacks(t *testing.T) {
	const chunkCount, chunkBytes = 128, 4 << 10
	f := startFleet(t, fleetConfig{hostCount: 2, cacheBytes: chunkCount * chunkBytes * 3 / 2})
	versions := []version{f.deploy(1, chunkCount, chunkBytes), f.deploy(2, chunkCount, chunkBytes)}
	for rollbackCount := range 18 {
		current := versions[rollbackCount%2]
		for _, host := range f.hosts {
			host.Cache().UnpinAll()
			host.Cache().ReleaseUnpinned()
			f.waitUntil(func() bool { return host.StoreAhead(t.Context(), current.id, current.Hashes, "") == nil })
			f.waitUntil(func() bool { return countCached(host, versions) <= chunkCount*3/2 })
		}
	}
	ratio := f.getOriginRatio(versions[0])
	knownfailure.ExpectIntermittent(t, "origin reads pass 3x after many rollbacks", func(t require.TestingT) { require.Less(t, ratio, originBound) })
}
