package catalog

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// prewarmLeadTime is how long before the requested time a scheduled request runs.
	prewarmLeadTime    = time.Minute
	prewarmCellTimeout = 25 * time.Second
	maxPrewarmHold     = 24 * time.Hour
)

func (s server) Prewarm(ctx context.Context, request *wire.PrewarmRequest) (*wire.PrewarmResponse, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if request.AtUnixMs != 0 && !s.config.Clock.IsConfirmed() {
		return nil, status.Error(codes.Unavailable, "prewarm at a time: the stores have not yet agreed on the time since their start")
	}
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_StartPrewarm{StartPrewarm: request}}
	if request.Concurrency == 0 || !s.isPrewarmDue(request) {
		command.Operation = &wire.CatalogCommand_SchedulePrewarm{SchedulePrewarm: request}
	}
	if hold := time.Duration(request.HoldMs) * time.Millisecond; hold > maxPrewarmHold {
		command.Refusal = newRefusal(codes.InvalidArgument, "prewarm: hold is %s, but the limit is %s", hold, maxPrewarmHold)
	} else if at := time.UnixMilli(request.AtUnixMs); request.AtUnixMs != 0 && s.config.Clock.Now().Sub(at) > prewarmLeadTime {
		command.Refusal = newRefusal(codes.InvalidArgument, "at is %s, which is in the past", at.UTC().Format(time.RFC3339))
	}
	result, err := s.commitChange(ctx, command)
	switch {
	case err != nil || request.Concurrency == 0 || result.isScheduled:
		return &wire.PrewarmResponse{Scheduled: result.isScheduled}, err
	case result.supersededErr != nil:
		// The counts are not saved, and only another run could give them.
		return nil, result.supersededErr
	}
	return l.prewarm(ctx, request)
}

func (s *Service) isPrewarmDue(request *wire.PrewarmRequest) bool {
	return time.UnixMilli(request.AtUnixMs).Sub(s.config.Clock.Now()) <= prewarmLeadTime
}

func (s *state) schedulePrewarm(store kv.ReadWriter, request *wire.PrewarmRequest) outcome {
	if _, _, err := s.findVersionLocked(&wire.VersionKey{Function: request.Function}); err != nil {
		return outcome{err: err}
	}
	if request.Concurrency == 0 {
		s.prewarms.delete(store, request.Function)
	} else {
		s.prewarms.set(store, request.Function, request)
	}
	return outcome{isScheduled: request.Concurrency > 0}
}

func (s *state) startPrewarm(store kv.ReadWriter, command *wire.CatalogCommand) outcome {
	request := command.GetStartPrewarm()
	_, _, err := s.findVersionLocked(&wire.VersionKey{Function: request.Function})
	if err == nil {
		s.holdPrewarm(store, command, request)
	}
	return outcome{err: err}
}

func (s *state) finishPrewarm(store kv.ReadWriter, command *wire.CatalogCommand) outcome {
	if request := command.GetFinishPrewarm(); proto.Equal(s.prewarms.rows[request.Function], request) {
		s.holdPrewarm(store, command, request)
		s.prewarms.delete(store, request.Function)
	}
	return outcome{}
}

// runDuePrewarms runs the stored requests that are due. Prewarming is idempotent, so a request that a failover
// interrupts is run again.
func (l *leader) runDuePrewarms(ctx context.Context) {
	var runs sync.WaitGroup
	defer runs.Wait()
	l.state.mu.RLock()
	defer l.state.mu.RUnlock()
	for _, request := range l.state.prewarms.rows {
		if !l.config.Clock.IsConfirmed() || !l.isPrewarmDue(request) {
			continue
		}
		runs.Go(func() {
			response, err := l.prewarm(ctx, request)
			if err == nil {
				_, err = l.propose(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_FinishPrewarm{FinishPrewarm: request}})
			}
			l.config.Logger.Info("ran scheduled prewarm", "function", request.Function,
				"requested_count", request.Concurrency, "ready_count", response.GetSandboxCount(), "error", err)
		})
	}
}

// prewarm divides the sandboxes among the cells in proportion to the slots that can run them.
func (l *leader) prewarm(ctx context.Context, request *wire.PrewarmRequest) (*wire.PrewarmResponse, error) {
	var version *wire.Version
	if err := l.readState(func(state *state) (err error) {
		version, err = state.getVersionLocked(&wire.VersionKey{Function: request.Function})
		return err
	}); err != nil {
		return nil, err
	}
	countSlots := func(hosts []*wire.Member) (slotCount uint64) {
		for _, host := range hosts {
			if !host.Draining && placement.HasCPUFeatures(host.CpuFeatures, version) {
				slotCount += uint64(host.Slots)
			}
		}
		return slotCount
	}
	view := membership.NewView(l.state.listMembers())
	holdMs := request.HoldMs + uint32(max(0, time.UnixMilli(request.AtUnixMs).Sub(l.config.Clock.Now()).Milliseconds()))
	remainingCount, remainingSlots := uint64(request.Concurrency), countSlots(view.Hosts())
	limit := uint64(version.GetConfig().GetMaxConcurrency())
	var sandboxCounts map[string]uint64
	var capRemainder uint64
	if limit > 0 {
		sandboxCounts, capRemainder = l.countSandboxes(ctx, view, version)
		remainingCount = min(remainingCount, limit)
	}

	var cellRequests []*wire.PrewarmCellRequest
	for _, cell := range view.Cells() {
		slotCount := countSlots(cell.Hosts)
		share := remainingCount * slotCount / max(1, remainingSlots)
		remainingCount, remainingSlots = remainingCount-share, remainingSlots-slotCount
		addedCount := min(share, capRemainder)
		capRemainder -= addedCount
		otherCount := limit - min(limit, sandboxCounts[cell.Name]+addedCount)
		if slotCount > 0 {
			cellRequests = append(cellRequests,
				&wire.PrewarmCellRequest{Cell: cell.Name, Version: version, SandboxCount: uint32(share), HoldMs: holdMs, OtherSandboxCount: uint32(otherCount)})
		}
	}
	if limit > 0 {
		fitSharesToCap(cellRequests, uint32(limit))
	}

	var mu sync.Mutex
	var calls sync.WaitGroup
	total := &wire.PrewarmResponse{}
	for _, cellRequest := range cellRequests {
		calls.Go(func() {
			response := l.prewarmCell(ctx, view.SchedulersFor(cellRequest.Cell), cellRequest)
			mu.Lock()
			defer mu.Unlock()
			total.SandboxCount += response.GetSandboxCount()
			total.HostCount += response.GetHostCount()
		})
	}
	calls.Wait()
	return total, nil
}

// fitSharesToCap moves what a cell may not restore within limit to the cells whose sandboxes use the cap, and which can evict those.
func fitSharesToCap(requests []*wire.PrewarmCellRequest, limit uint32) {
	var excessCount uint32
	for _, request := range requests {
		count := min(request.SandboxCount, limit-request.OtherSandboxCount)
		request.SandboxCount, excessCount = count, excessCount+request.SandboxCount-count
	}
	for _, request := range requests {
		movedCount := min(excessCount, limit-request.OtherSandboxCount-request.SandboxCount)
		request.SandboxCount, excessCount = request.SandboxCount+movedCount, excessCount-movedCount
	}
}

// countSandboxes returns those of version's function by cell, and what they leave of its max concurrency.
func (l *leader) countSandboxes(ctx context.Context, view *membership.View, version *wire.Version) (counts map[string]uint64, remainder uint64) {
	counts, remainder = map[string]uint64{}, uint64(version.GetConfig().GetMaxConcurrency())
	for _, cell := range view.Cells() {
		response := l.prewarmCell(ctx, view.SchedulersFor(cell.Name), &wire.PrewarmCellRequest{Cell: cell.Name, Version: version})
		counts[cell.Name] = uint64(response.GetTotalSandboxCount())
		remainder -= min(remainder, counts[cell.Name])
	}
	return counts, remainder
}

// prewarmCell returns the answer of the first scheduler that gives one, or nil.
func (l *leader) prewarmCell(ctx context.Context, schedulers []*wire.Member, request *wire.PrewarmCellRequest) *wire.PrewarmCellResponse {
	for _, scheduler := range schedulers {
		callCtx, cancel := context.WithTimeout(ctx, prewarmCellTimeout)
		response, err := wire.NewSchedulerClient(l.config.Endpoint.Conn(scheduler.Address, transport.ClassControl)).Prewarm(callCtx, request)
		cancel()
		if err == nil {
			return response
		}
		l.config.Logger.Warn("prewarm call failed", "cell", request.Cell, "scheduler", scheduler.Name, "error", err)
	}
	return nil
}
