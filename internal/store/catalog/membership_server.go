package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A watcher gets the first change after a quiet period by itself, and further changes in batches.
	// For a host the pause grows with the fleet, which bounds the leader's updates per second.
	minUpdatePause      = 5 * time.Millisecond
	hostPausePerMember  = 250 * time.Microsecond
	minPacedUpdateBytes = 4 << 10
)

// Register implements wire.MembershipServer.
func (s server) Register(ctx context.Context, request *wire.RegisterRequest) (*wire.RegisterResponse, error) {
	member := request.Member
	if member.GetName() == "" || member.Address == "" || member.Role == wire.Role_ROLE_UNSPECIFIED {
		return nil, status.Errorf(codes.InvalidArgument, "register member {%v}: name, address and role are required", member)
	}
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	// Apply checks this again. Checking it here keeps a duplicate's retries out of the log.
	if holder := s.state.findNameHolder(member); holder != nil && holder.Nonce != request.Nonce {
		l.leases.recordContender(holder.Member.Epoch, member, time.Now())
		return nil, cmp.Or(l.group.ConfirmLeader(ctx), newNameInUseError(holder.Member))
	}
	if err := l.checkReachable(ctx, member); err != nil {
		return nil, err
	}
	command := &wire.CatalogCommand_Register{Request: request, CellSize: uint32(min(s.config.CellSize, math.MaxInt32))}
	result, err := l.propose(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_Register_{Register: command}})
	if err != nil {
		return nil, err
	}
	return &wire.RegisterResponse{Epoch: result.member.Epoch, Cell: result.member.Cell}, nil
}

// Renew implements wire.MembershipServer. It writes nothing to the log.
func (s server) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.RenewResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	ended := l.leases.renew(request.Epochs, s.state.isEpochLive, time.Now())
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	return &wire.RenewResponse{EndedEpochs: ended, LeaseMs: uint32(s.config.LeaseDuration.Milliseconds())}, nil
}

// ReportExit implements wire.MembershipServer.
func (s server) ReportExit(ctx context.Context, report *wire.ExitReport) (*wire.Empty, error) {
	if report.InstanceId == "" {
		return nil, status.Error(codes.InvalidArgument, "report exit: instance ID is empty")
	}
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	members := s.state.findMembers(func(row *wire.RegisterRequest) bool { return row.InstanceId == report.InstanceId })
	if len(members) == 0 { // A deposed leader may lack the registration.
		return &wire.Empty{}, l.group.ConfirmLeader(ctx)
	}
	return &wire.Empty{}, l.endEpochs(members, "process_gone")
}

// Watch implements wire.MembershipServer. The stream doubles as the crash detector of gateways and
// schedulers: the kernel resets it when the watcher's process dies.
func (s server) Watch(request *wire.WatchRequest, stream wire.Membership_WatchServer) error {
	ctx := stream.Context()
	l, err := s.getLeader()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { l.endEpochsIfRefusing(request.Address) })
	// A deposed leader's view could be older than the watcher's.
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return err
	}
	isHost := false
	for revision := request.Revision; ; {
		changed := s.state.membersChanged.getChannel()
		update, memberCount := s.state.getViewUpdate(revision)
		if l.termCtx.Err() != nil { // the state may have been discarded since
			return router.NotLeaderError(router.CatalogGroup)
		}
		if err := s.sendUpdate(stream, update); err != nil {
			return err
		}
		known := update.Members
		if revision == request.Revision {
			known = s.state.listMembers()
		}
		revision = update.Revision
		isHost = isHost || slices.ContainsFunc(known, func(member *wire.Member) bool {
			return member.Address == request.Address && member.Role == wire.Role_ROLE_HOST
		})
		pause := minUpdatePause
		if isHost {
			pause += time.Duration(memberCount) * hostPausePerMember
		}
		membership.SleepWithJitter(ctx, pause)
		if err := l.waitForChange(ctx, changed); err != nil {
			return err
		}
		if isHost {
			clock.Sleep(ctx, router.DrawFanOutDelay(memberCount))
		}
	}
}

// sendUpdate paces large updates, so that a fleet that starts at once does not delay Raft's messages.
func (s server) sendUpdate(stream wire.Membership_WatchServer, update *wire.ViewUpdate) error {
	if size := proto.Size(update); size >= minPacedUpdateBytes {
		if err := s.config.Endpoint.WaitToSend(stream.Context(), transport.ClassBulk, size); err != nil {
			return err
		}
	}
	return stream.Send(update)
}
