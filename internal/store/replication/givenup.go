package replication

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// The drain of a lost store ends every wait for its answers, but the catalog and the directory must commit that drain. After a power loss
// they wait for the same store. So the operator's claim that its disk is lost also goes to each store directly, where it lasts until that
// store restarts or hears the lost one. See journal/bugs/drain-after-a-power-loss.md.

// minRedundantVoterCount is the smallest number of voters whose quorums have three members.
const minRedundantVoterCount = 4

func (s *adminService) GiveUpStore(_ context.Context, store *wire.Store) (*wire.Empty, error) {
	return &wire.Empty{}, s.node.callEngine(func(e *engine) error {
		if findEntry(e.directory, getStoreID(store.Name)) == nil {
			return status.Errorf(codes.NotFound, "no store is named %q", store.Name)
		}
		e.giveUpStore(store.Name)
		return nil
	})
}

func (e *engine) giveUpStore(name string) {
	if p := e.peers[getStoreID(name)]; p != nil && !p.isLive() {
		p.isGivenUp = true
	}
}

// canSkipGivenUp reports whether a replica that every other voter has answered may start without silentID. A quorum that had both of them
// had a third member, whose answer covers it unless that has lost its data too. Only a store that runs although it was given up can make more promises.
func (r *replica) canSkipGivenUp(silentID uint64) bool {
	lostCount := 0
	if r.hasLostData() {
		lostCount++
	}
	for _, answer := range r.recovery.answers {
		if answer.HasLostData {
			lostCount++
		}
	}
	hasSmallQuorum := func(replicas *wire.ReplicaSet) bool {
		return slices.Contains(replicas.Voters, silentID) && len(replicas.Voters) < minRedundantVoterCount
	}
	return r.engine.peers[silentID].isGivenUp && router.IsControlGroup(r.groupID) && lostCount < 2 &&
		!slices.ContainsFunc(append(r.listReportedPendingReplicas(), r.recovery.newestReplicas), hasSmallQuorum)
}

// canCommitDrain reports whether the catalog and the directory have leaders, or would once the only silent store is given up.
func (e *engine) canCommitDrain(silent *wire.StoreEntry) bool {
	isOtherSilent := func(entry *wire.StoreEntry) bool {
		return entry != silent && isMember(entry) && e.getReport(getStoreID(entry.Name)) == nil
	}
	hasLargeQuorums := !isActive(silent) || len(e.directory.Placements[router.DirectoryGroup].GetStoreIds()) >= minRedundantVoterCount
	return e.hasControlLeaders() || hasLargeQuorums && !slices.ContainsFunc(e.directory.Entries, isOtherSilent)
}
