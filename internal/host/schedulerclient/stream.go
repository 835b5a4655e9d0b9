package schedulerclient

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduler/outbox"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	reconnectDelay = 100 * time.Millisecond
	// standbyReportInterval is how stale a standby's view may be. The host rejects the reservations
	// that do not fit, so staleness costs a round trip at worst.
	standbyReportInterval = 250 * time.Millisecond
	// activePeriod is how long after its last reservation a scheduler is treated as active. Placers
	// turn to the standby seconds before the catalog notices a silent scheduler.
	activePeriod = 3 * time.Second
)

// pendingReport is what the next report must cover.
type pendingReport struct {
	changed map[chunk.Hash]struct{}
	acks    []*wire.ReservationAck
	results []*wire.PrefetchResult
}

func (p *pendingReport) addVersion(manifest chunk.Hash) {
	if p.changed == nil {
		p.changed = make(map[chunk.Hash]struct{})
	}
	p.changed[manifest] = struct{}{}
}

// schedulerStream is one stream to one scheduler.
type schedulerStream struct {
	client          *Client
	self, scheduler *wire.Member
	outbox          *outbox.Outbox[pendingReport]
	// commanded ends the pause between two reports to a standby.
	commanded         chan struct{}
	lastReservationAt atomic.Pointer[time.Time]
}

func newSchedulerStream(client *Client, self, scheduler *wire.Member) *schedulerStream {
	return &schedulerStream{
		client:    client,
		self:      self,
		scheduler: scheduler,
		outbox:    outbox.New[pendingReport](),
		commanded: make(chan struct{}, 1),
	}
}

func (s *schedulerStream) markChanged(manifest chunk.Hash) {
	s.outbox.Add(func(pending *pendingReport) { pending.addVersion(manifest) })
}

func (s *schedulerStream) markLoadChanged() {
	s.outbox.Add(func(*pendingReport) {})
}

// run serves the session until it breaks or ctx ends.
func (s *schedulerStream) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	conn := s.client.config.Endpoint.Conn(s.scheduler.Address, transport.ClassControl)
	group.Go(func() error {
		stream, err := wire.NewSchedulerClient(conn).OpenHostSession(ctx, grpc.WaitForReady(true))
		if err != nil {
			return err
		}
		group.Go(func() error { return s.sendReports(ctx, stream) })
		for {
			commands, err := stream.Recv()
			if err != nil {
				return err
			}
			s.executeCommands(ctx, group, commands)
		}
	})
	return group.Wait()
}

func (s *schedulerStream) sendReports(ctx context.Context, stream wire.Scheduler_OpenHostSessionClient) error {
	var everything pendingReport
	for _, manifest := range s.client.config.Host.ListVersions() {
		everything.addVersion(manifest)
	}
	first := s.buildReport(&everything)
	first.Member = s.self
	if err := stream.Send(first); err != nil {
		return err
	}
	return s.outbox.Drain(ctx, func(pending *pendingReport) error {
		err := stream.Send(s.buildReport(pending))
		if err == nil && !s.isSchedulerActive() {
			select {
			case <-time.After(standbyReportInterval):
			case <-s.commanded:
			case <-ctx.Done():
			}
		}
		return err
	})
}

func (s *schedulerStream) isSchedulerActive() bool {
	if at := s.lastReservationAt.Load(); at != nil && time.Since(*at) < activePeriod {
		return true
	}
	schedulers := s.client.config.Members.View().SchedulersFor(s.self.Cell)
	return len(schedulers) > 0 && schedulers[0].Epoch == s.scheduler.Epoch
}

func (s *schedulerStream) buildReport(pending *pendingReport) *wire.HostReport {
	host := s.client.config.Host
	report := &wire.HostReport{Load: host.GetLoad(), Acks: pending.acks, PrefetchResults: pending.results}
	report.Load.Exhausted = report.Load.Exhausted || !s.client.getLease().Valid
	for manifest := range pending.changed {
		report.Versions = append(report.Versions, host.GetVersionReport(manifest))
	}
	return report
}

func (s *schedulerStream) executeCommands(ctx context.Context, group *errgroup.Group, commands *wire.HostCommands) {
	for _, reservation := range commands.Reservations {
		s.reserve(reservation)
	}
	for _, reservationID := range commands.CancelledReservationIds {
		s.client.config.Host.CancelReservation(reservationID)
	}
	if commands.Plan != nil {
		s.client.config.Host.UpdatePlan(commands.Plan)
	}
	for _, prefetch := range commands.Prefetches {
		group.Go(func() error {
			s.prefetch(ctx, prefetch)
			return nil
		})
	}
	select {
	case s.commanded <- struct{}{}:
	default:
	}
}

func (s *schedulerStream) reserve(reservation *wire.Reservation) {
	s.lastReservationAt.Store(new(time.Now()))
	manifest, err := chunk.HashFromBytes(reservation.Version.GetManifest())
	ack := &wire.ReservationAck{
		ReservationId: reservation.Id,
		Granted:       err == nil && s.client.config.Host.Reserve(reservation.Id, reservation.Version),
	}
	if ack.Granted && len(reservation.Peers) > 0 {
		s.client.config.Host.AskPeers(reservation.Version, reservation.Peers)
	}
	s.outbox.Add(func(pending *pendingReport) {
		pending.acks = append(pending.acks, ack)
		pending.addVersion(manifest)
	})
	s.client.markChangedExcept(s, manifest)
}

func (s *schedulerStream) prefetch(ctx context.Context, prefetch *wire.Prefetch) {
	host := s.client.config.Host
	manifest, err := chunk.HashFromBytes(prefetch.Version.GetManifest())
	if err == nil {
		host.AskPeers(prefetch.Version, prefetch.Peers)
		err = host.Prefetch(ctx, prefetch.Version)
	}
	var readyCount int
	if err == nil && prefetch.SandboxCount > 0 {
		readyCount, err = host.Prewarm(ctx, prefetch.Version, int(prefetch.SandboxCount), time.Duration(prefetch.HoldMs)*time.Millisecond)
	}
	if err != nil && ctx.Err() == nil {
		s.client.config.Logger.Warn("prefetch failed", "function", prefetch.Version.GetFunction(), "error", err)
	}
	s.outbox.Add(func(pending *pendingReport) {
		pending.results = append(pending.results, &wire.PrefetchResult{Id: prefetch.Id, Succeeded: err == nil, SandboxCount: uint32(readyCount)})
		pending.addVersion(manifest)
	})
	s.client.markChangedExcept(s, manifest)
}
