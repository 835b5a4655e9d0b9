package schedulerclient

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// standbyReportDelay is how stale a standby's view may be. The host rejects the releases that do not fit,
	// so staleness costs a move at worst.
	standbyReportDelay = 250 * time.Millisecond
	// activePeriod is how long after its last command a standby is treated as granting credits. Stores turn
	// to the standby seconds before the catalog notices a silent scheduler.
	activePeriod = 3 * time.Second
)

// schedulerStream is one stream to one scheduler. Its reports are at least a report delay apart, unless Flush
// sends one early, so their rate does not grow with the load.
type schedulerStream struct {
	client *Client
	stream *transport.Stream
	// timer flushes the stream at dueAt.
	timer *time.Timer

	// The fields below are guarded by Client.mu. pending and changed are what the next report must cover.
	pending *wire.HostReport
	changed map[chunk.Hash]struct{}
	// dueAt is zero while there is nothing to report.
	dueAt, commandedAt time.Time
	schedulerEpoch     uint64
}

func (s *schedulerStream) isActiveLocked(now time.Time) bool {
	return s.schedulerEpoch == s.client.activeEpoch || now.Sub(s.commandedAt) < activePeriod
}

func (s *schedulerStream) scheduleReportLocked(now time.Time) {
	delay := standbyReportDelay
	if s.isActiveLocked(now) {
		delay = policy.ReportDelay
	}
	if s.dueAt.IsZero() || s.dueAt.Sub(now) > delay {
		s.dueAt = now.Add(delay)
		s.timer.Reset(delay)
	}
}

// serveStream returns when the stream has ended.
func (c *Client) serveStream(stream *transport.Stream, self *wire.Member, schedulerEpoch uint64) {
	s := &schedulerStream{
		client: c, stream: stream, schedulerEpoch: schedulerEpoch, timer: time.AfterFunc(time.Hour, stream.Flush),
		pending: &wire.HostReport{Member: self}, changed: map[chunk.Hash]struct{}{}, dueAt: time.Now(),
	}
	defer s.timer.Stop()
	c.update(func() { c.streams[s] = struct{}{} })
	defer c.update(func() { delete(c.streams, s) })
	manifests, estimates := c.config.Host.ListVersions(), c.config.Host.ListMemoryEstimates()
	c.update(func() {
		for _, manifest := range manifests {
			s.changed[manifest] = struct{}{}
		}
		s.pending.MemoryEstimates = append(estimates, s.pending.MemoryEstimates...)
	})
	stream.SetCollector(s.sendReport)
	stream.Flush()

	var prefetches sync.WaitGroup
	defer prefetches.Wait()
	err := transport.ReceiveBatches(stream, func(commands *wire.HostCommands) {
		s.executeCommands(commands)
		for _, prefetch := range commands.Prefetches {
			prefetches.Go(func() { s.prefetch(stream.Context(), prefetch) })
		}
	})
	c.config.Logger.Debug("scheduler stream has ended", "error", err)
}

// sendReport takes the settled credits before it reads the load, which therefore includes their runs.
func (s *schedulerStream) sendReport() {
	c := s.client
	c.mu.Lock()
	if s.dueAt.IsZero() {
		c.mu.Unlock()
		return
	}
	report, changed, isSuspended := s.pending, s.changed, !c.lease.Valid
	s.pending, s.changed, s.dueAt = &wire.HostReport{}, map[chunk.Hash]struct{}{}, time.Time{}
	s.timer.Stop()
	c.mu.Unlock()

	report.Load = c.config.Host.GetLoad()
	report.Load.IsSuspended = isSuspended
	for manifest := range changed {
		report.Versions = append(report.Versions, c.config.Host.GetVersionReport(manifest))
	}
	s.stream.Send(report)
}

func (s *schedulerStream) executeCommands(commands *wire.HostCommands) {
	host := s.client.config.Host
	s.client.update(func() {
		s.commandedAt = time.Now()
		s.scheduleReportLocked(s.commandedAt)
	})
	for _, reservationID := range commands.CancelledReservationIds {
		host.CancelReservation(reservationID)
	}
	for _, eviction := range commands.Evictions {
		host.Evict(eviction)
	}
	for _, reservation := range commands.Reservations {
		host.Reserve(reservation)
	}
	if commands.PauseStoringMs > 0 {
		host.UpdatePlan(&wire.PlanUpdate{PauseStoringMs: commands.PauseStoringMs})
	}
	if len(commands.Plan) > 0 {
		update := &wire.PlanUpdate{}
		for _, entry := range commands.Plan {
			if update.Entries = append(update.Entries, entry); entry.Version == nil {
				update.IsReset, update.Entries = true, nil
			}
		}
		host.UpdatePlan(update)
		s.client.update(func() {
			if s.schedulerEpoch != s.client.activeEpoch {
				s.client.requestPlanLocked()
			}
		})
	}
}

func (s *schedulerStream) prefetch(ctx context.Context, prefetch *wire.Prefetch) {
	c := s.client
	readyCount, err := c.config.Host.Prefetch(ctx, prefetch)
	if err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("prefetch failed", "function", prefetch.Version.GetFunction(), "error", err)
	}
	c.update(func() {
		s.pending.PrefetchResults = append(s.pending.PrefetchResults, &wire.PrefetchResult{Id: prefetch.Id, Succeeded: err == nil, SandboxCount: uint32(readyCount)})
		if manifest, err := chunk.HashFromBytes(prefetch.Version.GetManifest()); err == nil {
			s.changed[manifest] = struct{}{}
		}
		s.scheduleReportLocked(time.Now())
	})
	s.stream.Flush()
}
