package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// requireBoundedReads requires that load reads less than the bound of deployed from the origin.
func (f *fleet) requireBoundedReads(deployed version, load func()) {
	earlierBytes := f.origin.GetReadBytes(deployed.id)
	load()
	require.Less(f.t, float64(f.origin.GetReadBytes(deployed.id)-earlierBytes)/float64(deployed.StoredBytes), originBound)
}

// The origin sends an evicted version again, because the only other answer would be to refuse its starts.
func TestOriginBoundHoldsForEachLoadWhenNoCacheCanKeepTheVersions(t *testing.T) {
	const chunkCount, chunkBytes, cachedCount = 128, 4 << 10, 32
	f := startFleet(t, fleetConfig{hostCount: 2, cacheBytes: cachedCount * chunkBytes})
	versions := []version{f.deploy(1, chunkCount, chunkBytes), f.deploy(2, chunkCount, chunkBytes)}
	for range 8 {
		for _, deployed := range versions {
			f.requireBoundedReads(deployed, func() { f.runReads(f.hosts[:1], deployed, subscribeAll) })
			for _, host := range f.hosts { // The write queue is larger than these caches.
				f.waitUntil(func() bool { return countCached(host, versions) <= cachedCount })
			}
		}
	}
	t.Run("in total", func(t *testing.T) { // The caches hold half a version at most, so eight loads read four times its size or more.
		ratio := float64(f.origin.GetReadBytes(versions[0].id)) / float64(versions[0].StoredBytes)
		knownfailure.Expect(t, "the origin sends an evicted version again", func(t require.TestingT) { require.Less(t, ratio, originBound) })
	})
}

// The two caches together hold three times one version. Each host stores the current version, as its plan makes it.
func TestOriginBoundHoldsForEachRollback(t *testing.T) {
	const chunkCount, chunkBytes = 128, 4 << 10
	f := startFleet(t, fleetConfig{hostCount: 2, cacheBytes: chunkCount * chunkBytes * 3 / 2})
	versions := []version{f.deploy(1, chunkCount, chunkBytes), f.deploy(2, chunkCount, chunkBytes)}
	for rollbackCount := range 18 {
		current := versions[rollbackCount%2]
		f.requireBoundedReads(current, func() {
			for _, host := range f.hosts {
				host.Cache().UnpinAll()
				host.Cache().ReleaseUnpinned()
				f.waitUntil(func() bool { return host.StoreAhead(t.Context(), current.id, current.Hashes, "") == nil })
				f.waitUntil(func() bool { return countCached(host, versions) <= chunkCount*3/2 })
			}
		})
	}
}
