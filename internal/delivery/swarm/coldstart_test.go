package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkLoneColdStart times the fetches of one host that opens a small version: its root, then its
// working set. Run it with -hosts 192 -benchtime 1x.
func BenchmarkLoneColdStart(b *testing.B) {
	const versionCount, chunkCount, evictionAge = 9, 32, 31 * time.Second
	scenarios := []struct {
		name string
		// prepare runs evictionAge before the start, and disturb just before it.
		prepare func(f *fleet, reader *testHost, deployed version)
		disturb func(f *fleet, deployed version) (undo func())
	}{
		// These come first, because they empty the top roots' caches.
		{name: "evicted_once", prepare: readAndEvict},
		{name: "evicted_twice", prepare: func(f *fleet, reader *testHost, deployed version) {
			readAndEvict(f, reader, deployed)
			readAndEvict(f, reader, deployed)
		}},
		{name: "first_read"},
		{name: "on_cell_owners", prepare: func(f *fleet, reader *testHost, deployed version) {
			f.runReads([]*testHost{reader}, deployed, subscribeAll)
			require.NoError(b, reader.cache.Clear())
		}},
		{name: "on_top_owners", prepare: readOnTopRoots},
		{name: "silent_top_owner", prepare: readOnTopRoots, disturb: func(f *fleet, deployed version) func() {
			silent := f.findTopRoot(deployed.id)
			silent.endpoint.SetIsolated(true)
			return func() { silent.endpoint.SetIsolated(false) }
		}},
	}
	f := startFleet(b, fleetConfig{hostCount: *benchmarkHostCount, cellSize: *benchmarkCellSize})
	versions := make([][]version, len(scenarios))
	for scenarioIndex, scenario := range scenarios {
		for index := range versionCount {
			deployed := f.deploy(uint64(1+scenarioIndex*versionCount+index), chunkCount, 16<<10)
			if scenario.prepare != nil {
				scenario.prepare(f, f.hosts[index*len(f.hosts)/versionCount], deployed)
			}
			versions[scenarioIndex] = append(versions[scenarioIndex], deployed)
		}
	}
	time.Sleep(evictionAge)
	for scenarioIndex, scenario := range scenarios {
		b.Run(scenario.name, func(b *testing.B) {
			var latencies []time.Duration
			connectionCount := 0
			for index, deployed := range versions[scenarioIndex] {
				f.closeExtraConnections()
				undo := func() {}
				if scenario.disturb != nil {
					undo = scenario.disturb(f, deployed)
				}
				reader, startTime := f.hosts[index*len(f.hosts)/versionCount], time.Now()
				_, err := reader.Source(deployed.id).Get(b.Context(), deployed.id)
				require.NoError(b, err)
				require.NoError(b, subscribeAll(b.Context(), reader, deployed))
				latencies = append(latencies, time.Since(startTime))
				undo()
				connectionCount += f.closeExtraConnections()
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[versionCount/2].Seconds()*1e3, "median-ms")
			b.ReportMetric(latencies[versionCount-1].Seconds()*1e3, "max-ms")
			b.ReportMetric(float64(connectionCount)/versionCount, "new-connections")
		})
	}
}

func readOnTopRoots(f *fleet, _ *testHost, deployed version) {
	for _, hash := range deployed.Hashes {
		_, err := f.findTopRoot(hash).Source(deployed.id).Get(f.t.Context(), hash)
		require.NoError(f.t, err)
	}
}

func readAndEvict(f *fleet, reader *testHost, deployed version) {
	readOnTopRoots(f, reader, deployed)
	for _, hash := range deployed.Hashes {
		require.NoError(f.t, f.findTopRoot(hash).cache.Clear())
	}
}

// closeExtraConnections leaves every host connected to its neighbors only, and counts the others.
func (f *fleet) closeExtraConnections() (closedCount int) {
	for _, host := range f.hosts {
		for range 2 { // The first pass only clears the marks of use.
			host.connectNeighbors()
			closedCount += host.fetcher.hosts.RemoveUnusedPeers() + host.fetcher.stores.RemoveUnusedPeers()
		}
	}
	time.Sleep(300 * time.Millisecond)
	return closedCount
}
