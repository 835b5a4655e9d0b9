package scheduler

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/scheduler/outbox"
	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

// hostSession is the scheduler's half of one host's session. It implements policy.Commander.
type hostSession struct {
	epoch  uint64
	cell   *policy.Cell
	host   *policy.Host
	outbox *outbox.Outbox[wire.HostCommands]
	cancel context.CancelFunc
}

func (h *hostSession) Reserve(reservation *wire.Reservation) {
	h.outbox.Add(func(pending *wire.HostCommands) { pending.Reservations = append(pending.Reservations, reservation) })
}

func (h *hostSession) CancelReservation(reservationID uint64) {
	h.outbox.Add(func(pending *wire.HostCommands) {
		pending.CancelledReservationIds = append(pending.CancelledReservationIds, reservationID)
	})
}

func (h *hostSession) Prefetch(prefetch *wire.Prefetch) {
	h.outbox.Add(func(pending *wire.HostCommands) { pending.Prefetches = append(pending.Prefetches, prefetch) })
}

func (h *hostSession) UpdatePlan(entry *wire.PlanEntry) {
	h.outbox.Add(func(pending *wire.HostCommands) { pending.Plan = addPlanEntry(pending.Plan, entry) })
}

// OpenHostSession implements wire.SchedulerServer. The host is placed on only while the call lasts.
func (s *Scheduler) OpenHostSession(stream wire.Scheduler_OpenHostSessionServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.Member.GetEpoch() == 0 {
		return status.Error(codes.InvalidArgument, "open host session: the first report names no member epoch")
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	session := &hostSession{epoch: first.Member.Epoch, outbox: outbox.New[wire.HostCommands](), cancel: cancel}
	s.update(func(now time.Time) {
		if previous := s.hosts[session.epoch]; previous != nil {
			s.closeSessionLocked(previous, now)
		}
		s.hosts[session.epoch] = session
		session.cell = s.getCellLocked(first.Member.Cell)
		session.host = session.cell.AddHost(first.Member, session)
		session.cell.ApplyReport(session.host, first, now)
		s.applyViewLocked(session)
	})
	defer s.update(func(now time.Time) { s.closeSessionLocked(session, now) })

	go func() {
		defer cancel()
		for {
			report, err := stream.Recv()
			if err != nil {
				return
			}
			s.update(func(now time.Time) {
				if s.hosts[session.epoch] == session {
					session.cell.ApplyReport(session.host, report, now)
				}
			})
		}
	}()
	return session.outbox.Drain(ctx, stream.Send)
}

// applyViewLocked closes the session of an ended epoch, and copies the draining flag otherwise.
func (s *Scheduler) applyViewLocked(session *hostSession) {
	view := s.config.Members.View()
	if view.IsEpochEnded(session.epoch) {
		s.closeSessionLocked(session, time.Now())
	} else if member := view.MemberByEpoch(session.epoch); member != nil {
		session.cell.SetDraining(session.host, member.Draining)
	}
}

func (s *Scheduler) closeSessionLocked(session *hostSession, now time.Time) {
	if s.hosts[session.epoch] != session {
		return
	}
	delete(s.hosts, session.epoch)
	session.cell.RemoveHost(session.host, now)
	session.cancel()
}
