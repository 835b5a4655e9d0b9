package replication

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// listProblems describes what needs an operator, with the remedy.
func (e *engine) listProblems() (problems []string) {
	for _, entry := range e.directory.Entries {
		id := getStoreID(entry.Name)
		report := e.getReport(id)
		problems = slices.Concat(problems, e.describeWaits(entry.Name, report, false), e.describeWaits(entry.Name, report, true))
		for _, problem := range report.GetProblems() {
			if !slices.Contains(problems, problem) {
				problems = append(problems, problem)
			}
		}
		problems = slices.Concat(problems, e.describeEvacuation(entry), e.describeHeldTakeover(entry), describeSpace(entry.Name, report), describeLostPayloads(entry.Name, report), e.describeUnreachableStores(entry.Name, report))
		if report.GetHasDamagedDatabase() {
			problems = append(problems, fmt.Sprintf("%s keeps its damaged database in %s, because the stores with intact disks may lack some of its records. "+
				"Start any store that is down; if several were damaged, or the database precedes a restore, move the directory off the disk and restart %[1]s", entry.Name, damagedDatabaseName))
		}
	}
	for _, r := range e.orderedReplicas {
		if names := r.listConflictingStores(); len(names) > 0 {
			problems = append(problems, fmt.Sprintf("the replicas of group %d on %s have different checksums. One that only lacks records rebuilds itself, and the others are kept. "+
				"To replace one, stop its store, save its data directory, and start it with an empty one", r.groupID, strings.Join(names, ", ")))
		}
	}
	return problems
}

// describeWaits describes the replicas of a store that wait for the answer of a store that is not live: the empty
// ones if isEmpty is set, and otherwise the others.
func (e *engine) describeWaits(name string, report *wire.StoreReport, isEmpty bool) (problems []string) {
	groupCounts := map[uint64]int{}
	for _, replica := range report.GetReplicas() {
		for _, id := range replica.AwaitedStoreIds {
			if replica.IsEmpty == isEmpty {
				groupCounts[id]++
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(groupCounts)) {
		awaited := findEntry(e.directory, id)
		if !isExpected(awaited) || e.getReport(id) != nil {
			continue
		}
		remedy := fmt.Sprintf("Start %s; if its disk is lost, start it with an empty data directory, on any machine", awaited.Name)
		if e.canCommitDrain(awaited) && (!isActive(awaited) || len(listActiveIDs(e.directory)) > replicaCount) {
			remedy += fmt.Sprintf(". Or, only if its disk is lost, run `burst drain %s`", awaited.Name)
		}
		if isEmpty {
			problems = append(problems, fmt.Sprintf("%s waits for %s in %d groups whose data it has not received yet. %s", name, awaited.Name, groupCounts[id], remedy))
			continue
		}
		problems = append(problems, fmt.Sprintf("%s has restarted and waits for %s in %d groups. %s. Or, if you know that its disk was not rolled back or replaced, restart %[1]s once with --trust-disk",
			name, awaited.Name, groupCounts[id], remedy))
	}
	return problems
}

// hasControlLeaders reports whether the two groups that commit a drain have leaders.
func (e *engine) hasControlLeaders() bool {
	return e.makeGroupStatus(e.replicas[router.CatalogGroup]).Leader != "" && e.makeGroupStatus(e.replicas[router.DirectoryGroup]).Leader != ""
}

// listConflictingStores returns the stores whose checksum of the group differs from that of another.
func (r *replica) listConflictingStores() (names []string) {
	placement := slices.Concat(r.getPlacement(), subtract(r.replicas.GetVoters(), r.getPlacement()))
	for _, id := range placement {
		if slices.ContainsFunc(placement, func(other uint64) bool {
			return haveConflict(r.getReportedChecksums(id), r.getReportedChecksums(other))
		}) {
			name := findEntry(r.engine.directory, id).GetName()
			if r.isOutvoted(id) {
				name += " (outvoted)"
			}
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
