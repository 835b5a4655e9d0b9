package swarm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// deployListed deploys a version that the stores' audit knows.
func (f *fleet) deployListed(chunkCount int) version {
	const chunkBytes = 16 << 10
	directory := manifesttest.WriteFiles(f.t, map[string][]byte{"state": manifesttest.GenerateBytes(1, chunkCount*chunkBytes)})
	snapshot := manifesttest.BuildWithChunkSize(f.t, directory, chunkBytes)
	deployed := version{id: snapshot.Summary.Hash}
	listed := &wire.Version{Manifest: deployed.id[:], StoredBytes: uint64(snapshot.Summary.StoredBytes)}
	hashes, err := manifest.ListChunks(f.t.Context(), snapshot.Store, listed)
	require.NoError(f.t, err)
	deployed.Hashes, deployed.StoredBytes = hashes, snapshot.Summary.StoredBytes
	for _, hash := range hashes {
		stored, err := snapshot.Store.Get(f.t.Context(), hash)
		require.NoError(f.t, err)
		deployed.Stored = append(deployed.Stored, stored)
	}
	f.origin.Upload(deployed.Set)
	f.origin.SetRoots(&wire.Roots{Versions: []*wire.Version{listed}})
	f.origin.WaitFullyReplicated()
	return deployed
}

// One host has the version throughout. The others lose it, and their recent searches for other versions were empty.
func TestOriginBoundHoldsOverRestartsOfTheStores(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: maxCheapSearchWidth + 1})
	deployed, holder := f.deployListed(64), f.hosts[0]
	for index, hash := range deployed.Hashes {
		holder.cache.Put(hash, deployed.Stored[index], cache.ClassFilled)
	}
	for range 4 {
		for index, node := range f.origin.Nodes {
			node.Stop()
			f.origin.Restart(index)
		}
		f.origin.WaitFullyReplicated()
		for _, host := range f.listHostsExcept(holder) {
			require.NoError(t, host.cache.Clear())
			budget := &host.fetcher.searchBudget
			budget.mu.Lock()
			budget.emptyCount, budget.startTime = futileSearchCount, time.Now().Add(time.Hour)
			budget.mu.Unlock()
		}
		require.NoError(t, f.hosts[1].StoreAhead(t.Context(), deployed.id, deployed.Hashes, ""))
	}
	require.Less(t, f.getOriginRatio(deployed), float64(originBound))
}
