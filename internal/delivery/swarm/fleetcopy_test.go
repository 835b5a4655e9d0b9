package swarm

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

// originGoal is the limit of origin reads in a burst, with or without one crash.
const originGoal = 1.1

// readWithSmallCaches has a third of the hosts in turn read each of versionCount versions, for 12 rounds, and
// returns the origin's reads as a multiple of the versions' size. A version is a quarter of one cache, and so
// a 48th of all caches.
func readWithSmallCaches(t testing.TB, versionCount int, disableHedges bool) float64 {
	const hostCount, readerCount, chunkCount, chunkBytes = 12, 4, 128, 4 << 10
	f := startFleet(t, fleetConfig{hostCount: hostCount, cacheBytes: 4 * chunkCount * chunkBytes, disableHedges: disableHedges})
	var versions []version
	for index := range versionCount {
		chunks := chunktest.GenerateSet(uint64(index+1), chunkCount, chunkBytes)
		f.origin.Upload(chunks)
		versions = append(versions, version{Set: chunks, id: chunks.Hashes[0]})
	}
	f.origin.WaitFullyReplicated()
	for round := range 12 {
		for index, deployed := range versions {
			subscribers := f.hosts[(round+index)*readerCount%hostCount:][:readerCount]
			f.runReads(subscribers, deployed, subscribeAll)
			// The write queue is larger than these caches, and would hide their size.
			for _, host := range subscribers {
				f.waitUntil(func() bool { return countCached(host, versions) <= 4*chunkCount })
			}
		}
	}
	var readBytes, storedBytes int64
	for _, deployed := range versions {
		readBytes += f.origin.GetReadBytes(deployed.id)
		storedBytes += deployed.StoredBytes
	}
	return float64(readBytes) / float64(storedBytes)
}

func countCached(host *testHost, versions []version) (count int) {
	for _, deployed := range versions {
		for _, hash := range deployed.Hashes {
			if host.HasChunk(hash) {
				count++
			}
		}
	}
	return count
}

// The versions are six times one cache, and half of all caches. On a busy machine, hedges store further copies, which displace others.
func TestFleetKeepsItsCopyInSmallCaches(t *testing.T) {
	t.Run("without hedges", func(t *testing.T) { require.LessOrEqual(t, readWithSmallCaches(t, 24, true), originGoal) })
	t.Run("with hedges", func(t *testing.T) { require.Less(t, readWithSmallCaches(t, 24, false), originBound) })
}

// BenchmarkSmallCaches reports origin reads as the versions outgrow the caches. Run it with -benchtime 1x.
func BenchmarkSmallCaches(b *testing.B) {
	for _, versionCount := range []int{24, 30, 40, 48} {
		b.Run(fmt.Sprintf("%d%%", versionCount*100/48), func(b *testing.B) {
			b.ReportMetric(readWithSmallCaches(b, versionCount, false), "x-origin")
		})
	}
}

// The owner has a quarter of the chunks, and the origin does not know its one reader.
func TestShareOfADeadOwnerComesFromItsReaders(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasLeft=%t", hasLeft), func(t *testing.T) {
			f := startFleet(t, fleetConfig{hostCount: 4})
			deployed := f.deploy(1, 256, 4<<10)
			f.runReads(f.hosts[:1], deployed, subscribeAll)
			f.hosts[3].stop()
			if hasLeft {
				f.publishView(f.hosts[:3], f.hosts[:3])
			}
			f.runReads(f.hosts[1:2], deployed, subscribeAndFault)
			require.LessOrEqual(t, f.getOriginRatio(deployed), originGoal)
		})
	}
}

func TestOriginGoalHoldsWhenTheBusiestServerIsKilled(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 24, cellSize: 16, linkBitsPerSecond: 40e6})
	deployed := f.deploy(1, 512, 4<<10)
	ownedCounts := map[*testHost]int{}
	for _, hash := range deployed.Hashes {
		ownedCounts[f.findTopRoot(hash)]++
	}
	busiest := slices.MaxFunc(f.hosts, func(a, b *testHost) int { return cmp.Compare(ownedCounts[a], ownedCounts[b]) })
	wait := f.startReads(f.listHostsExcept(busiest), deployed, subscribeAll)
	f.waitUntil(func() bool { return f.getMetric(busiest, servedBytesMetric) > 0 })
	busiest.stop()
	wait()
	require.LessOrEqual(t, f.getOriginRatio(deployed), originGoal)
}
