package replication

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// havePeersAcknowledged reports whether every peer with a working link has answered the heartbeat of tick or a later one.
func (e *engine) havePeersAcknowledged(tick int) bool {
	for _, p := range e.peers {
		if p.isLive() && !p.suspectsThisStore() && p.heartbeat.AcknowledgedTick < int64(tick) {
			return false
		}
	}
	return true
}

func summarizeReport(report *wire.StoreReport) *wire.StoreStatus {
	summary := &wire.StoreStatus{ReplicaCount: uint32(len(report.GetReplicas()))}
	for _, replica := range report.GetReplicas() {
		if replica.IsLeader {
			summary.LeaderCount++
		}
		if !replica.IsRecovered {
			summary.RecoveringCount++
		}
	}
	return summary
}

// getReport returns the last report of a live store, or nil.
func (e *engine) getReport(storeID uint64) *wire.StoreReport {
	if storeID == e.storeID {
		return e.report
	}
	if p := e.peers[storeID]; p != nil && p.isLive() {
		return p.report
	}
	return nil
}

func (e *engine) makeStatus() *wire.StoreClusterStatus {
	cluster := &wire.StoreClusterStatus{FullyReplicated: true, Problems: e.listProblems(), Warnings: e.listWarnings(), Losses: slices.Concat(e.describeLostGroups(), e.describeLostQuorums())}
	for _, entry := range e.directory.Entries {
		id := getStoreID(entry.Name)
		report := e.getReport(id)
		store := summarizeReport(report)
		store.Entry, store.IsLive, store.SupportedVersion = entry, report != nil, e.getSupportedVersion(id)
		store.IsDemoted = e.isDemoted(id)
		for _, r := range e.orderedReplicas {
			if slices.Contains(r.getPlacement(), id) {
				store.Groups = append(store.Groups, r.groupID)
			}
		}
		cluster.FullyReplicated = cluster.FullyReplicated && !report.GetHasRefusedCertificate() && !report.GetLacksPayloads() && !report.GetHasUnverifiedRecords()
		if id == e.storeID {
			store.IsDiskStalled = e.isDiskStalled()
		} else if p := e.peers[id]; p != nil {
			store.IsDiskStalled = store.IsLive && p.heartbeat.IsDiskStalled
		}
		cluster.Stores = append(cluster.Stores, store)
	}
	for _, r := range e.orderedReplicas {
		group := e.makeGroupStatus(r)
		cluster.Groups = append(cluster.Groups, group)
		cluster.FullyReplicated = cluster.FullyReplicated && group.FullyReplicated
	}
	return cluster
}

func (e *engine) isFullyReplicated() bool {
	return !slices.ContainsFunc(e.orderedReplicas, func(r *replica) bool { return !e.makeGroupStatus(r).FullyReplicated })
}

func (e *engine) makeGroupStatus(r *replica) *wire.GroupStatus {
	group := &wire.GroupStatus{Group: r.groupID}
	for _, entry := range e.directory.Entries {
		storeReport := e.getReport(getStoreID(entry.Name))
		if report := findReplicaReport(storeReport, r.groupID); report.GetIsLeader() && report.Term > group.Term {
			group.Leader, group.Term = entry.Name, report.Term
			group.FullyReplicated = report.IsFullyReplicated && storeReport.DirectoryVersion == e.directory.Version
		}
	}
	group.FullyReplicated = group.FullyReplicated && !e.needsMoreReplicas(r.groupID)
	// The leader's report may be older than a failure, a restart or a new placement.
	for _, id := range r.getPlacement() {
		if !e.isHealthy(id) || !findReplicaReport(e.getReport(id), r.groupID).GetIsRecovered() {
			group.FullyReplicated = false
		}
	}
	return group
}
