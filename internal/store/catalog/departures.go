package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// defaultAbsentHostRetention lets an operator see a crash, and keeps the names of a changing fleet from adding up.
const defaultAbsentHostRetention = time.Hour

// Leave implements wire.MembershipServer.
func (s server) Leave(ctx context.Context, request *wire.LeaveRequest) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_BeginLeave{BeginLeave: request.Epoch}})
	return &wire.Empty{}, err
}

// beginLeave drains one epoch and not its node, so the next process of that name takes work.
func (s *state) beginLeave(store kv.ReadWriter, epoch uint64) outcome {
	if row := s.members.rows[epoch]; row != nil && !row.Member.IsLeaving {
		row = proto.CloneOf(row)
		row.Member.IsLeaving, row.Member.Draining = true, true
		s.members.set(store, epoch, row)
		s.recordMemberChange(epoch)
	}
	return outcome{}
}

func wasOnlyHost(node *wire.CatalogNode) bool {
	return len(node.LastMembers) == 1 && node.LastMembers[0].Role == wire.Role_ROLE_HOST
}

// hasLeft reports whether a node without a live epoch is not missed. Its row keeps its cell for a restart.
func hasLeft(node *wire.CatalogNode) bool { return wasOnlyHost(node) && node.LastMembers[0].IsLeaving }

// listAbsentHostsLocked leaves out those that an operator has drained, which must stay so if they return.
func (s *state) listAbsentHostsLocked(beforeUnixMs int64) []string {
	isLive := s.listLiveNamesLocked()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.nodes.rows)), func(name string) bool {
		node := s.nodes.rows[name]
		return isLive[name] || node.Draining || !wasOnlyHost(node) || node.EndedUnixMs >= beforeUnixMs
	})
}

func (s *state) forgetAbsentHosts(store kv.ReadWriter, beforeUnixMs int64) outcome {
	for _, name := range s.listAbsentHostsLocked(beforeUnixMs) {
		s.nodes.delete(store, name)
	}
	return outcome{}
}

func (l *leader) forgetAbsentHosts(ctx context.Context) {
	if !l.config.Clock.IsConfirmed() {
		return
	}
	beforeUnixMs := l.config.Clock.Now().Add(-l.config.AbsentHostRetention).UnixMilli()
	l.state.mu.RLock()
	names := l.state.listAbsentHostsLocked(beforeUnixMs)
	l.state.mu.RUnlock()
	if len(names) > 0 {
		_, err := l.propose(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_ForgetHostsAbsentBefore{ForgetHostsAbsentBefore: beforeUnixMs}})
		l.config.Logger.Info("forgot hosts that have long been absent", "hosts", names, "error", err)
	}
}
