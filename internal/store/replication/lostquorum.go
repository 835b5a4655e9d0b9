package replication

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// A commit is on a quorum of voters. If those that have lost their data are a quorum, they may have made commits, and
// even elected leaders, of which the others know nothing. The empty replicas then do not start Raft, which leaves the
// others without a quorum, until a disk returns or an operator accepts the loss. See journal/lost-groups.md.

const (
	// LossTermStep divides the first term after an accepted loss of a quorum. Routers and hosts ignore a term below one that
	// they have seen, and the remaining replicas may not know the last one. No history has that many elections.
	LossTermStep = 1 << 28
)

// GetLossTerm returns the first term after the last accepted loss that precedes term, or zero if there was none.
func GetLossTerm(term uint64) uint64 { return term - term%LossTermStep }

// hasLostData reports whether the replica may lack entries that it acknowledged before its disk was emptied.
func (r *replica) hasLostData() bool { return r.last.index == 0 || r.last.isBefore(r.initialFloor) }

// isQuorumLost reports whether this replica has lost its data, and the answers do not account for every commit.
func (r *replica) isQuorumLost() bool {
	c := &r.recovery
	if !r.hasLostData() || c.isLossAccepted {
		return false
	}
	var intactIDs []uint64
	for id, answer := range c.answers {
		if answer.HasLostData {
			continue
		}
		if answer.Term == r.engine.directory.Foundings[r.groupID].GetTerm() {
			return false // Only the founder has a state, and it has not been elected yet.
		}
		if intactIDs = append(intactIDs, id); id == c.supersetID {
			intactIDs = append(intactIDs, r.engine.storeID)
		}
	}
	return slices.ContainsFunc(append(r.listReportedPendingReplicas(), c.newestReplicas), func(replicas *wire.ReplicaSet) bool {
		return replicas.GetIndex() >= c.newestReplicas.GetIndex() && 2*len(subtract(replicas.GetVoters(), intactIDs)) > len(replicas.GetVoters())
	})
}

// listSurvivors returns the live stores whose replica can lead the group.
func (r *replica) listSurvivors() (names []string) {
	for _, entry := range r.engine.directory.Entries {
		if r.getReplicaReport(getStoreID(entry.Name)).GetHasVoterData() {
			names = append(names, entry.Name)
		}
	}
	return names
}

// awaitsAcceptedLoss reports whether only the loss of a quorum keeps this replica from catching up with a survivor.
func (r *replica) awaitsAcceptedLoss() bool {
	return r.isHeld() && r.isQuorumLost() && len(r.listAwaitedStores()) == 0 && len(r.listSurvivors()) > 0 &&
		r.engine.makeGroupStatus(r).Leader == ""
}

// listLostQuorums returns the groups in which a replica awaits the acceptance of a loss.
func (e *engine) listLostQuorums() (groupIDs []uint32) {
	for _, r := range e.orderedReplicas {
		if slices.ContainsFunc(e.directory.Entries, func(entry *wire.StoreEntry) bool { return r.getReplicaReport(getStoreID(entry.Name)).GetIsQuorumLost() }) {
			groupIDs = append(groupIDs, r.groupID)
		}
	}
	return groupIDs
}

// describeLostQuorums describes the groups of listLostQuorums, with the remedy.
func (e *engine) describeLostQuorums() []string {
	groupIDs := e.listLostQuorums()
	if len(groupIDs) == 0 {
		return nil
	}
	var names []string
	for _, groupID := range groupIDs {
		names = append(names, e.replicas[groupID].listSurvivors()...)
	}
	slices.Sort(names)
	return []string{fmt.Sprintf("most replicas of %s are lost, and those on %s may lack acknowledged writes. %s. "+
		"Or run `%s` to continue from them: an invocation that they lack is then unknown, and a retry of it runs again",
		router.DescribeGroups(groupIDs), strings.Join(slices.Compact(names), ", "), lossRemedy, formatAcceptLossCommand(groupIDs))}
}

// acceptQuorumLoss returns those of groupIDs in which this store's replica has awaited the acceptance, has got it and still has a survivor
// to continue from, or leads after an earlier one.
func (e *engine) acceptQuorumLoss(groupIDs []uint32) (acceptedIDs []uint32) {
	for _, groupID := range groupIDs {
		if r := e.replicas[groupID]; r != nil && r.awaitsAcceptedLoss() {
			r.logger.Warn("an operator has accepted the loss of most replicas; continuing from the others", "stores", r.listSurvivors())
			r.recovery.isLossAccepted, acceptedIDs = true, append(acceptedIDs, groupID)
		} else if r != nil && (r.recovery.isLossAccepted && len(r.listSurvivors()) > 0 || r.isServing() && r.getTerm() >= LossTermStep) {
			acceptedIDs = append(acceptedIDs, groupID)
		}
	}
	return acceptedIDs
}

func (s *adminService) AcceptQuorumLoss(_ context.Context, request *wire.GroupList) (*wire.GroupList, error) {
	accepted := &wire.GroupList{}
	if err := s.node.callEngine(func(e *engine) error { accepted.Groups = e.acceptQuorumLoss(request.Groups); return nil }); err != nil {
		return nil, err
	}
	return accepted, nil
}
