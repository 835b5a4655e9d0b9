package catalog

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// The drain of a live gateway is open until that reports the end of its earlier requests. A gateway that is unreachable may still
// hold them, and only this record tells it from one that was drained and then stopped.

// selectOpenDrainID returns a node's open drain after request, which is part of a command of the given version.
func (s *state) selectOpenDrainID(request *wire.SetDrainingRequest, version uint32) uint64 {
	node := s.nodes.rows[request.Name]
	switch {
	case !request.Draining:
		return 0
	case !node.Draining && version >= clusterversion.V7 && s.findNameHolderLocked(&wire.Member{Name: request.Name, Role: wire.Role_ROLE_GATEWAY}) != nil:
		return s.counters.Revision + 1
	}
	return node.OpenDrainId
}

// FinishDrain implements wire.MembershipServer. Only a command of cluster version 7 opens a drain, so this one needs no other check of the version.
func (s server) FinishDrain(ctx context.Context, request *wire.FinishDrainRequest) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_FinishDrain{FinishDrain: request}})
	return &wire.Empty{}, err
}

func (s *state) finishDrain(store kv.ReadWriter, request *wire.FinishDrainRequest) outcome {
	if node := s.nodes.copyRow(request.Name); node.OpenDrainId != 0 && node.OpenDrainId == request.OpenDrainId {
		node.OpenDrainId = 0
		s.setDrainState(store, request.Name, node)
	}
	return outcome{}
}

// setDrainState saves node, and copies the state of its drain to its live members.
func (s *state) setDrainState(store kv.ReadWriter, name string, node *wire.CatalogNode) {
	s.nodes.set(store, name, node)
	for _, epoch := range slices.Sorted(maps.Keys(s.members.rows)) {
		if row := s.members.rows[epoch]; row.Member.Name == name {
			row = proto.CloneOf(row)
			row.Member.Draining, row.Member.OpenDrainId = node.Draining || row.Member.IsLeaving, node.OpenDrainId
			s.members.set(store, epoch, row)
			s.recordMemberChange(epoch)
		}
	}
}
