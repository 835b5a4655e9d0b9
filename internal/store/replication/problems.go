package replication

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/wire"
)

// listProblems describes what needs an operator, with the remedy.
func (e *engine) listProblems() (problems []string) {
	for _, entry := range e.directory.Entries {
		id := getStoreID(entry.Name)
		if p := e.peers[id]; p != nil && p.inbound != nil && p.isOutdated() {
			problems = append(problems, fmt.Sprintf("%s is ignored because its binary supports cluster version %d, and the cluster has version %d. Upgrade it",
				entry.Name, p.supportedVersion, e.db.clusterVersion.Load()))
		}
		problems = append(problems, e.describeWaits(entry.Name, e.getReport(id))...)
	}
	for _, r := range e.orderedReplicas {
		if names := r.listConflictingStores(); len(names) > 0 {
			problems = append(problems, fmt.Sprintf("the replicas of group %d on %s have different checksums. One that differs from a majority "+
				"rebuilds itself; without a majority, stop a store that you distrust and start it with an empty data directory", r.groupID, strings.Join(names, ", ")))
		}
	}
	return problems
}

// describeWaits describes the replicas of a store that wait for the answer of a store that is not live.
func (e *engine) describeWaits(name string, report *wire.StoreReport) (problems []string) {
	groupCounts := map[uint64]int{}
	for _, replica := range report.GetReplicas() {
		for _, id := range replica.AwaitedStoreIds {
			groupCounts[id]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(groupCounts)) {
		awaited := findEntry(e.directory, id)
		if !isMember(awaited) || e.getReport(id) != nil {
			continue
		}
		remedy := fmt.Sprintf("Start %s; if its disk is lost, start it with an empty data directory, on any machine", awaited.Name)
		if len(listActiveIDs(e.directory)) > replicaCount {
			remedy += fmt.Sprintf(". Or run `burst drain %s`; it is replaced without that after %v of silence", awaited.Name, e.config.DeadStoreTimeout)
		}
		problems = append(problems, fmt.Sprintf("%s has restarted and waits for %s in %d groups. %s. Or, if you know that its disk was not rolled back, restart %[1]s once with --trust-disk",
			name, awaited.Name, groupCounts[id], remedy))
	}
	return problems
}

// listConflictingStores returns the stores whose checksum of the group differs from that of another.
func (r *replica) listConflictingStores() (names []string) {
	placement := r.getPlacement()
	for _, id := range placement {
		if slices.ContainsFunc(placement, func(other uint64) bool {
			return haveConflict(r.getReportedChecksums(id), r.getReportedChecksums(other))
		}) {
			names = append(names, findEntry(r.engine.directory, id).GetName())
		}
	}
	slices.Sort(names)
	return names
}
