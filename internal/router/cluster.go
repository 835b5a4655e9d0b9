package router

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A process follows one cluster for its whole life: that of its own store, or else the first that has a leader and
// more of the seeds than any other. Until then it follows the cluster with the most seeds. A node that has
// belonged to a cluster follows another only if an operator has founded that one, by a restore or with --bootstrap force.

// unfamiliarDelay is the head start of the other seeds over a store that lists few of them.
const unfamiliarDelay = time.Second

var errForeignStore = errors.New("the store belongs to another cluster")

// ErrReplacedCluster describes stores that have founded a cluster by themselves in place of the one in Config.FormerClusterID.
var ErrReplacedCluster = errors.New("the stores have started a new cluster, but this node's data directory belongs to an earlier one, whose invocations could run again. " +
	"Start the stores with the disks that they had, or restore a backup. To accept the loss, or to move this node to the new cluster, start it with an empty data directory")

// HasRefusedCluster reports whether the router has refused a store with ErrReplacedCluster, and follows no cluster.
func (r *Router) HasRefusedCluster() bool { return r.hasRefusedCluster.Load() && r.ShardCount() == 0 }

// ErrSoleStore describes a store that knows no other one, although this node does.
var ErrSoleStore = errors.New("not using a store that knows no other store, because its disk may be outdated: start the others, or, " +
	"if they never joined or a backup was restored onto that store alone, restart this node with only that store in --stores")

// HasRefusedSoleStore reports whether a store answers that the router does not use because of ErrSoleStore.
func (r *Router) HasRefusedSoleStore() bool {
	return slices.Contains(slices.Collect(maps.Values(r.table.Load().announcements)), outdatedAnnouncement)
}

// isUnfamiliar reports whether the cluster is undecided, and announcement lists fewer than half of several seeds.
func (r *Router) isUnfamiliar(announcement *wire.LeaderAnnouncement) bool {
	listedCount := 0
	for _, store := range announcement.Stores {
		if slices.Contains(r.config.Seeds, store.Address) {
			listedCount++
		}
	}
	return r.config.Endpoint.GetClusterID() == 0 && len(r.config.Seeds) > 1 && 2*listedCount < len(r.config.Seeds)
}

// checkCluster closes the connections to a store of another cluster. They were opened before one side knew its
// cluster, and new ones fail.
func (r *Router) checkCluster(address string, announcement *wire.LeaderAnnouncement) error {
	ownID := r.config.Endpoint.GetClusterID()
	if formerID := r.config.FormerClusterID; ownID == 0 && formerID != 0 && announcement.IsFoundedAutomatically && announcement.ClusterId != formerID && !r.config.HasOwnStore {
		r.foreignLog.Do(func() {
			r.config.Logger.Error(ErrReplacedCluster.Error(), "address", address, "cluster", fmt.Sprintf("%016x", announcement.ClusterId), "expected", fmt.Sprintf("%016x", formerID))
		})
		r.hasRefusedCluster.Store(true)
		return ErrReplacedCluster
	}
	if ownID == 0 || announcement.ClusterId == 0 || announcement.ClusterId == ownID {
		return nil
	}
	r.foreignLog.Do(func() {
		r.config.Logger.Error("not using a store of another cluster; if that cluster has replaced this node's, restart this node",
			"address", address, "cluster", fmt.Sprintf("%016x", announcement.ClusterId), "expected", fmt.Sprintf("%016x", ownID))
	})
	r.config.Endpoint.Disconnect(address)
	return errForeignStore
}

// isAnswering reports whether a store of the followed cluster answers at address. The caller holds mutex.
func (r *Router) isAnswering(address string) bool {
	announcement := r.announcements[address]
	return announcement == outdatedAnnouncement || announcement != nil && announcement.ClusterId == r.clusterID
}

// selectCluster returns the ID of the cluster to follow, and binds the process to it if that is due. The caller
// holds mutex.
func (r *Router) selectCluster() uint64 {
	if id := r.config.Endpoint.GetClusterID(); id != 0 {
		return id
	}
	seedCounts, hasLeader := map[uint64]int{}, map[uint64]bool{}
	for address, announcement := range r.announcements {
		id := announcement.ClusterId
		if id == 0 {
			continue
		}
		hasLeader[id] = hasLeader[id] || len(announcement.Terms) > 0
		if slices.Contains(r.config.Seeds, address) {
			seedCounts[id]++
		}
	}
	bestID, isTied := r.clusterID, false
	for id := range hasLeader {
		if bestID == 0 || seedCounts[id] > seedCounts[bestID] || seedCounts[id] == seedCounts[bestID] && hasLeader[id] && !hasLeader[bestID] {
			bestID = id
		}
	}
	for id := range hasLeader {
		isTied = isTied || id != bestID && hasLeader[id] && seedCounts[id] == seedCounts[bestID]
	}
	if hasLeader[bestID] && !isTied && !r.config.HasOwnStore {
		r.config.Endpoint.SetClusterID(bestID)
	}
	return bestID
}

// adoptClusterVersion takes the announcements of the followed cluster. A process with a store adopts only the version on its own disk.
func (r *Router) adoptClusterVersion(announcements map[string]*wire.LeaderAnnouncement) {
	if !r.config.HasOwnStore && r.config.Endpoint.GetClusterID() != 0 {
		for _, announcement := range announcements {
			r.config.Endpoint.RaiseClusterVersion(announcement.ClusterVersion)
		}
	}
}

// GetClusterVersion returns the active cluster version of the router's endpoint.
func (r *Router) GetClusterVersion() uint32 { return r.config.Endpoint.GetClusterVersion() }
