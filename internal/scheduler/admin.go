package scheduler

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// prewarmTimeout is below the gateway's timeout for the whole request. Restores continue after it.
	prewarmTimeout = 20 * time.Second
	// evictionTimeout ends a prewarm's evictions if traffic keeps replacing the sandboxes.
	evictionTimeout = 2 * time.Second
)

// Preseed implements wire.SchedulerServer. Preseeding is an optimization, so a delivery that fails or
// takes too long is not an error.
func (s *Scheduler) Preseed(ctx context.Context, request *wire.PreseedRequest) (*wire.Empty, error) {
	if request.Version == nil {
		return nil, status.Error(codes.InvalidArgument, "preseed: version is missing")
	}
	s.runPrefetches(ctx, placement.PreseedTimeout, func(finish func(), now time.Time) int {
		return s.planner.Preseed(request.Version, finish, now)
	})
	return &wire.Empty{}, nil
}

// Prewarm implements wire.SchedulerServer. The response counts what was ready in time.
func (s *Scheduler) Prewarm(ctx context.Context, request *wire.PrewarmCellRequest) (*wire.PrewarmCellResponse, error) {
	if request.Version == nil {
		return nil, status.Error(codes.InvalidArgument, "prewarm: version is missing")
	}
	ctx, cancel := context.WithTimeout(ctx, prewarmTimeout)
	defer cancel()
	s.makeRoomForPrewarm(ctx, request)
	var sandboxCount, hostCount uint32 // guarded by mu
	s.runPrefetches(ctx, prewarmTimeout, func(finish func(), now time.Time) int {
		if request.SandboxCount == 0 { // The caller only needs the total.
			return 0
		}
		return s.planner.GetCell(request.Cell).Prewarm(request, func(readyCount int) {
			if readyCount > 0 {
				sandboxCount += uint32(readyCount)
				hostCount++
			}
			finish()
		}, now)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	totalCount := s.planner.GetCell(request.Cell).CountSandboxes(request.Version.Function)
	return &wire.PrewarmCellResponse{SandboxCount: sandboxCount, HostCount: hostCount, TotalSandboxCount: uint32(totalCount)}, nil
}

// makeRoomForPrewarm returns when no eviction can leave more of the function's cap to the request, or after evictionTimeout.
func (s *Scheduler) makeRoomForPrewarm(ctx context.Context, request *wire.PrewarmCellRequest) {
	ctx, cancel := context.WithTimeout(ctx, evictionTimeout)
	defer cancel()
	for isPending := true; isPending; isPending = isPending && clock.Sleep(ctx, policy.ReportDelay) {
		s.update(func(time.Time) { isPending = s.planner.GetCell(request.Cell).EvictForPrewarm(request) })
	}
}

// runPrefetches calls start under mu, then waits up to timeout until finish has been called, also
// under mu, as many times as start returned.
func (s *Scheduler) runPrefetches(ctx context.Context, timeout time.Duration, start func(finish func(), now time.Time) int) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var remainingCount int
	s.update(func(now time.Time) {
		remainingCount = start(func() {
			if remainingCount--; remainingCount == 0 {
				cancel()
			}
		}, now)
		if remainingCount == 0 {
			cancel()
		}
	})
	<-ctx.Done()
}

// GetFleetStatus implements wire.SchedulerServer.
func (s *Scheduler) GetFleetStatus(_ context.Context, request *wire.FleetStatusRequest) (*wire.FleetStatus, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fleet := &wire.FleetStatus{Hosts: s.planner.DescribeHosts(request.Version.GetManifest(), time.Now())}
	for name, cell := range s.cells {
		if request.Version != nil && slices.ContainsFunc(fleet.Hosts, func(host *wire.HostStatus) bool { return host.Cell == name }) {
			fleet.UsableSlotCount += uint32(cell.CountUsableSlots(request.Version, time.Now()))
			fleet.Readiness = append(fleet.Readiness, cell.ListReadiness(request.Version, time.Now())...)
		}
	}
	return fleet, nil
}

// GetReadiness implements wire.SchedulerServer.
func (s *Scheduler) GetReadiness(_ context.Context, request *wire.ReadinessRequest) (*wire.Readiness, error) {
	if request.Version == nil {
		return nil, status.Error(codes.InvalidArgument, "readiness: version is missing")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	readiness := &wire.Readiness{}
	for name, cell := range s.cells {
		if s.planner.GetCell(name).IsActive() {
			readiness.Hosts = append(readiness.Hosts, cell.ListReadiness(request.Version, time.Now())...)
			readiness.BusyCount += uint32(cell.CountBusySlots(request.Version.Function))
		}
	}
	return readiness, nil
}
