package catalog

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// recordLastMembers saves the members of epochs that are about to end, one for each role of a node.
func (s *state) recordLastMembers(store kv.ReadWriter, epochs []uint64, unixMs int64) {
	for _, epoch := range epochs {
		member := s.members.rows[epoch].GetMember()
		if member == nil {
			continue
		}
		node := s.nodes.copyRow(member.Name)
		node.LastMembers = slices.DeleteFunc(node.LastMembers, func(last *wire.Member) bool { return last.Role == member.Role })
		node.LastMembers, node.EndedUnixMs = append(node.LastMembers, member), unixMs
		s.nodes.set(store, member.Name, node)
	}
}

func describeForgetting(id uint64, name string) changeRequest {
	return changeRequest{id: id, description: "forget " + name, subjects: []string{"node/" + name}}
}

func (s *state) forgetNode(store kv.ReadWriter, name string) outcome {
	if s.nodes.rows[name] == nil {
		return outcome{err: status.Errorf(codes.NotFound, "no host, scheduler or gateway is named %q", name)}
	}
	if s.listLiveNamesLocked()[name] {
		return outcome{err: status.Errorf(codes.FailedPrecondition, "%s is running; stop it first", name)}
	}
	s.nodes.delete(store, name)
	return outcome{}
}

func (s *state) listLiveNamesLocked() map[string]bool {
	names := make(map[string]bool, len(s.members.rows))
	for _, row := range s.members.rows {
		names[row.Member.Name] = true
	}
	return names
}

func (s server) GetRoster(_ context.Context, request *wire.RosterRequest) (*wire.RosterReport, error) {
	report := &wire.RosterReport{DeployedUnixMs: map[string]int64{}}
	if l := s.leader.Load(); l != nil { // The lease table's lock is taken before the state's.
		report.IsLeader, report.DuplicateMembers = true, l.leases.listDuplicates()
	}
	s.state.mu.RLock()
	defer s.state.mu.RUnlock()
	report.Revision, report.PrewarmSlots = s.state.counters.Revision, s.state.listPrewarmSlotsLocked(s.config.Clock.Now())
	isLive := s.state.listLiveNamesLocked()
	for name, node := range s.state.nodes.rows {
		if !isLive[name] && !hasLeft(node) {
			report.AbsentNodes = append(report.AbsentNodes,
				&wire.AbsentNode{Name: name, LastMembers: node.LastMembers, EndedUnixMs: node.EndedUnixMs, Draining: node.Draining, HasOpenDrain: node.OpenDrainId != 0})
		}
	}
	if request.ListsFunctions && report.IsLeader {
		for name, function := range s.state.functions.rows {
			if len(function.Versions) > 0 {
				report.DeployedUnixMs[name] = function.Versions[0].CreatedUnixMs
			}
		}
	}
	return report, nil
}

func (s server) ForgetNode(ctx context.Context, request *wire.ForgetNodeRequest) (*wire.Empty, error) {
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_ForgetNode{ForgetNode: request.Name}}
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if l.group.IsStore(request.Name) {
		command.Refusal = newRefusal(codes.FailedPrecondition, "%s is a store; remove it with `burst drain %[1]s` first", request.Name)
	}
	_, err = s.commitChange(ctx, command)
	return &wire.Empty{}, err
}
