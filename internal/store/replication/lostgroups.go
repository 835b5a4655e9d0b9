package replication

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// A group is lost when every expected store is live and none has a voter's data. It then has no leader (founding.go).
// When an operator accepts the loss of a shard, the directory names one founder for it, which writes a first state
// and the entries of Config.ListFoundingCommands. Every leader of the new history applies those before it serves,
// and learns of the loss from GetLossTerm.

const (
	// foundingStep separates the first terms and indexes of successive histories. No history has that many entries, so
	// routers, hosts and former replicas take the new one for the newest. It is a multiple of LossTermStep.
	foundingStep = 1 << 40
	// foundingCommandsTimeout bounds one call of Config.ListFoundingCommands.
	foundingCommandsTimeout = 10 * time.Second
)

func (s *adminService) AcceptLoss(ctx context.Context, request *wire.AcceptLossRequest) (*wire.Empty, error) {
	return s.changeDirectory(ctx, func(e *engine) (*Proposal, error) { return e.submitAcceptedLoss(request.Shards) })
}

// hasVoterData reports whether the replica has a state, and its configuration or one in its log lets it lead.
func (r *replica) hasVoterData() bool {
	return r.last.index > 0 && slices.Contains(slices.Concat(r.replicas.GetVoters(), listVoters(r.listPendingReplicas())), r.engine.storeID)
}

// inspectLoss reports whether a live store has a voter's data of the group. If none has, it returns the expected stores
// that have not reported under the current directory, and so may have some.
func (e *engine) inspectLoss(groupID uint32) (hasData bool, unknownNames []string) {
	for _, entry := range e.directory.Entries {
		report := e.getReport(getStoreID(entry.Name))
		if findReplicaReport(report, groupID).GetHasVoterData() {
			return true, nil
		}
		if isExpected(entry) && report.GetDirectoryVersion() != e.directory.Version {
			unknownNames = append(unknownNames, entry.Name)
		}
	}
	return false, unknownNames
}

// isFoundingPending reports whether the directory names a live process as the founder of the group, and that has yet to write the first state.
func (e *engine) isFoundingPending(groupID uint32) bool {
	return slices.ContainsFunc(e.directory.Entries, func(entry *wire.StoreEntry) bool {
		return slices.Contains(e.getReport(getStoreID(entry.Name)).GetFoundingGroups(), groupID)
	})
}

// formatAcceptLossCommand returns the command that accepts the loss of groupIDs.
func formatAcceptLossCommand(groupIDs []uint32) string {
	command := "burst accept-loss"
	for _, groupID := range groupIDs {
		command += " " + cmp.Or(map[uint32]string{router.CatalogGroup: "catalog", router.DirectoryGroup: "directory"}[groupID], fmt.Sprint(groupID))
	}
	return command
}

const lossRemedy = "Start a store with the disk that it had, or restore a backup"

// listLostControlQuorums returns those of the catalog and the directory that await an acceptance. Both take part in the start of a shard.
// isKnown is false while one of them awaits none and cannot commit, since its empty replicas report the loss only after their polls.
func (e *engine) listLostControlQuorums() (groupIDs []uint32, isKnown bool) {
	lostIDs := e.listLostQuorums()
	for _, groupID := range []uint32{router.CatalogGroup, router.DirectoryGroup} {
		if r := e.replicas[groupID]; slices.Contains(lostIDs, groupID) {
			groupIDs = append(groupIDs, groupID)
		} else if e.makeGroupStatus(r).Leader == "" || 2*len(r.listSurvivors()) <= len(r.getPlacement()) {
			return nil, false
		}
	}
	return groupIDs, true
}

// describeLostGroups describes the groups of which no live store has data, with the remedy.
func (e *engine) describeLostGroups() (problems []string) {
	var groupIDs []uint32
	var silentNames []string
	for _, r := range e.orderedReplicas {
		if hasData, unknownNames := e.inspectLoss(r.groupID); !hasData && !e.isFoundingPending(r.groupID) {
			groupIDs, silentNames = append(groupIDs, r.groupID), unknownNames
		}
	}
	remedy := lossRemedy
	if slices.ContainsFunc(groupIDs, router.IsControlGroup) {
		remedy += ". To accept the loss, stop every node, empty the data directories of all stores, and start them once with --bootstrap force"
	} else if controlIDs, isKnown := e.listLostControlQuorums(); isKnown {
		remedy += fmt.Sprintf(". Or run `%s`: their invocations and results are then unknown, and a retry of one runs again", formatAcceptLossCommand(slices.Concat(controlIDs, groupIDs)))
	} else {
		remedy += ". The command that accepts the loss follows here once the catalog and the store directory have a leader, or have reported their own loss"
	}
	switch subject := router.DescribeGroups(groupIDs); {
	case subject == "":
		return nil
	case len(silentNames) > 0:
		return []string{fmt.Sprintf("no running store has the data of %s. Start %s, with an empty data directory only if its disk is lost", subject, strings.Join(silentNames, ", "))}
	default:
		return []string{fmt.Sprintf("every replica of %s is lost, and no group starts again empty. %s", subject, remedy)}
	}
}

// submitAcceptedLoss proposes a founder for each of shards that is lost. It proposes nothing if all have been founded again already.
func (e *engine) submitAcceptedLoss(shards []uint32) (*Proposal, error) {
	l := e.replicas[router.DirectoryGroup].leadership
	if l == nil {
		return nil, router.NotLeaderError(router.DirectoryGroup)
	}
	next := makeNextDirectory(e.directory)
	next.LastFoundingTerm += foundingStep
	foundings := map[uint32]*wire.GroupFounding{}
	for _, shard := range shards {
		switch hasData, unknownNames := e.inspectLoss(shard); {
		case shard < 1 || shard > next.Identity.ShardCount:
			return nil, status.Errorf(codes.InvalidArgument, "shard is %d, expected 1 to %d", shard, next.Identity.ShardCount)
		case hasData && next.Foundings[shard] == nil:
			return nil, status.Errorf(codes.FailedPrecondition, "shard %d is not lost: a running store has its data", shard)
		case hasData || e.isFoundingPending(shard):
		case slices.ContainsFunc(unknownNames, func(name string) bool { return e.getReport(getStoreID(name)) == nil }):
			return nil, status.Errorf(codes.FailedPrecondition, "a store that is down may have the data of shard %d; start or drain %s first", shard, strings.Join(unknownNames, ", "))
		case len(unknownNames) > 0:
			return nil, errDirectoryChanged
		default:
			foundings[shard] = &wire.GroupFounding{FounderId: e.getReport(next.Placements[shard].StoreIds[0]).FounderId, Term: next.LastFoundingTerm}
		}
	}
	if len(foundings) == 0 {
		return nil, nil
	}
	proto.Merge(next, &wire.StoreDirectory{Foundings: foundings})
	return l.group.Submit(mustMarshal(next)), nil
}

// getDueFounding returns the founding that this process has yet to carry out, or nil.
func (r *replica) getDueFounding() *wire.GroupFounding {
	if founding := r.engine.directory.Foundings[r.groupID]; founding.GetFounderId() == r.engine.founderID && founding.GetTerm() > r.foundedTerm {
		return founding
	}
	return nil
}

func (r *replica) tickFounding() {
	e, founding := r.engine, r.getDueFounding()
	if founding == nil || e.tickCount < r.nextFetchTick {
		return
	}
	r.nextFetchTick = math.MaxInt
	e.spawn(func() {
		ctx, cancel := context.WithTimeout(e.ctx, foundingCommandsTimeout)
		defer cancel()
		commands, err := e.config.ListFoundingCommands(ctx, r.groupID)
		e.postEvent(func() {
			if r.nextFetchTick = e.tickCount + repollIntervalTicks; err != nil {
				r.logger.Warn("the lost shard cannot start again yet", "error", err)
				return
			}
			r.found(founding.Term, commands)
		})
	})
}

// found begins a history at term, unless the replica has received data since the loss was accepted. The commands and the first state
// are one write, so that a crash leaves both or neither.
func (r *replica) found(term uint64, commands [][]byte) {
	if r.processReady(); r.pendingWriteCount > 0 || r.pendingApplyCount > 0 {
		return
	}
	if r.foundedTerm = term; r.hasVoterData() {
		return
	}
	r.logger.Warn("an operator has accepted the loss of this shard; starting it again without its records", "term", term)
	// TermStarts shows a returning replica of the lost history that this one lacks its commits, so it is kept.
	write := r.replaceState(&wire.AppliedState{
		Index: term, Term: term, Replicas: &wire.ReplicaSet{Index: term, Voters: r.getPlacement()}, TermStarts: []*wire.LogPosition{{Term: term, Index: 1}},
	})
	for _, command := range commands {
		r.last.index++
		write.entries = append(write.entries, &raftpb.Entry{Term: &term, Index: new(r.last.index), Data: protowire.AppendBytes(nil, command)})
	}
	r.queueWrite(write)
}
