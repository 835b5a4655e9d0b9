package catalog

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxDeltaRevisions is how far behind a watcher may be and still get a delta.
const maxDeltaRevisions = 8192

const assignedCellPrefix = "cell-"

func (s *state) register(store kv.ReadWriter, command *wire.CatalogCommand_Register, isExclusive bool) outcome {
	request := command.Request
	member := request.Member
	if holder := s.findNameHolderLocked(member); holder != nil {
		switch {
		case holder.Nonce == request.Nonce:
			return outcome{member: holder.Member}
		case isExclusive:
			return outcome{err: newNameInUseError(holder.Member)}
		}
		s.endEpochs(store, []uint64{holder.Member.Epoch})
	}

	node := s.nodes.copyRow(member.Name)
	if member.Role == wire.Role_ROLE_HOST && member.Cell == "" {
		if !strings.HasPrefix(node.Cell, qualifyCell(member.Zone, assignedCellPrefix)) {
			node.Cell = s.findOpenCell(member.Zone, int(command.CellSize))
		}
		member.Cell = node.Cell
	} else if member.Role == wire.Role_ROLE_HOST {
		member.Cell = qualifyCell(member.Zone, member.Cell)
	}
	s.nodes.set(store, member.Name, node)
	s.counters.LastEpoch++
	member.Epoch, member.Draining, member.OpenDrainId = s.counters.LastEpoch, node.Draining, node.OpenDrainId
	s.members.set(store, member.Epoch, request)
	s.recordMemberChange(member.Epoch)
	return outcome{member: member}
}

// findNameHolder returns the live registration with the name and role of member, or nil.
func (s *state) findNameHolder(member *wire.Member) *wire.RegisterRequest {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.findNameHolderLocked(member)
}

func (s *state) findNameHolderLocked(member *wire.Member) *wire.RegisterRequest {
	for _, row := range s.members.rows {
		if row.Member.Name == member.Name && row.Member.Role == member.Role {
			return row
		}
	}
	return nil
}

func newNameInUseError(holder *wire.Member) error {
	return status.Errorf(codes.AlreadyExists, "the name %q belongs to the process at %s until it exits or its lease expires", holder.Name, holder.Address)
}

// qualifyCell returns the name of a cell in a zone. Equal labels in different zones are different cells.
func qualifyCell(zone, label string) string {
	if zone == "" {
		return label
	}
	return zone + "/" + label
}

// findOpenCell returns the first numbered cell of a zone with fewer than cellSize live hosts. Counting only live
// hosts lets a fleet whose names keep changing refill its cells. An earlier release logged a multiple of 2^32 as zero.
func (s *state) findOpenCell(zone string, cellSize int) string {
	hostCounts := make(map[string]int)
	for _, row := range s.members.rows {
		hostCounts[row.Member.Cell]++
	}
	for index := 0; ; index++ {
		if cell := qualifyCell(zone, fmt.Sprint(assignedCellPrefix, index)); hostCounts[cell] < max(cellSize, 1) {
			return cell
		}
	}
}

func (s *state) endEpochs(store kv.ReadWriter, epochs []uint64) outcome {
	for _, epoch := range epochs {
		if s.members.rows[epoch] != nil {
			s.members.delete(store, epoch)
			s.recordMemberChange(epoch)
		}
	}
	return outcome{}
}

func (s *state) setDraining(store kv.ReadWriter, request *wire.SetDrainingRequest, version uint32) outcome {
	if s.nodes.rows[request.Name] == nil {
		return outcome{err: status.Errorf(codes.NotFound, "no host, scheduler or gateway is named %q", request.Name)}
	}
	node := s.nodes.copyRow(request.Name)
	node.Draining, node.OpenDrainId = request.Draining, s.selectOpenDrainID(request, version)
	s.setDrainState(store, request.Name, node)
	return outcome{}
}

func (s *state) recordMemberChange(epoch uint64) {
	s.counters.Revision++
	s.changedEpochs = append(s.changedEpochs, epoch)
	s.changedEpochs = s.changedEpochs[max(0, len(s.changedEpochs)-maxDeltaRevisions):]
	s.membersChanged.notify()
}

// getViewUpdate returns what changed since a revision, and the number of members.
func (s *state) getViewUpdate(since uint64) (update *wire.ViewUpdate, memberCount int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	update = &wire.ViewUpdate{Revision: s.counters.Revision, LastEpoch: s.counters.LastEpoch}
	if since == 0 || since > update.Revision || update.Revision-since > uint64(len(s.changedEpochs)) {
		update.Complete = true
		for _, row := range s.members.rows {
			update.Members = append(update.Members, row.Member)
		}
		return update, len(s.members.rows)
	}
	epochs := slices.Clone(s.changedEpochs[len(s.changedEpochs)-int(update.Revision-since):])
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		if row := s.members.rows[epoch]; row != nil {
			update.Members = append(update.Members, row.Member)
		} else {
			update.EndedEpochs = append(update.EndedEpochs, epoch)
		}
	}
	return update, len(s.members.rows)
}

func (s *state) listMembers() []*wire.Member {
	return s.findMembers(func(*wire.RegisterRequest) bool { return true })
}

func (s *state) findMembers(isMatch func(*wire.RegisterRequest) bool) (members []*wire.Member) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, row := range s.members.rows {
		if isMatch(row) {
			members = append(members, row.Member)
		}
	}
	return members
}

func (s *state) isEpochLive(epoch uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.members.rows[epoch] != nil
}
