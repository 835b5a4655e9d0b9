package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const simReservationLifetime = 300 * time.Millisecond

type assignmentID struct {
	key        ledger.Key
	assignment uint32
}

// simHost is one epoch of a host. It follows the contract in host.proto.
type simHost struct {
	world  *world
	epoch  uint64
	isDead bool
	// isSuspended marks a dead host that has only lost its lease, and still reports finished runs.
	isSuspended  bool
	runningCount int
	reservations map[uint64]bool
	answers      map[assignmentID]*wire.ReleaseResponse
	highestTerms map[uint32]uint64
	// functionCounts divides runningCount by function.
	functionCounts map[string]uint32
	// outageCount is the number of further runs that fail in an outage of the origin.
	outageCount uint32
	// losesTime makes a handler fail provisionally, as long as the release allows that.
	losesTime bool
}

func (w *world) newHost() *simHost {
	w.lastEpoch++
	return &simHost{
		world:        w,
		epoch:        w.lastEpoch,
		reservations: map[uint64]bool{},
		answers:      map[assignmentID]*wire.ReleaseResponse{},
		highestTerms: map[uint32]uint64{},

		functionCounts: map[string]uint32{},
	}
}

// crashHost kills a host. The catalog ends its epoch after detectionTime, and a new process starts
// at the same address after downTime.
func (w *world) crashHost(index int, detectionTime, downTime time.Duration) {
	host := w.hosts[index]
	if host.isDead {
		return
	}
	host.isDead, host.isSuspended = true, w.drawChance(0.5)
	w.schedule(downTime, func() { w.hosts[index] = w.newHost() })
	w.schedule(detectionTime, func() {
		w.epochEndTimes[host.epoch] = w.now
		// The second pass covers leaders that are elected while their node's view still lags.
		for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
			w.schedule(delay, w.announceView)
		}
	})
}

func (w *world) announceView() {
	for _, shard := range w.shards {
		for _, l := range shard.leaders {
			l.schedule(l.viewLag, l.coordinator.CheckEpochs)
		}
	}
}

func (h *simHost) hasFreeSlot() bool {
	return !h.isDead && h.runningCount+len(h.reservations) < h.world.config.slotCount
}

func (h *simHost) reserveSlot(reservationID uint64) bool {
	if !h.hasFreeSlot() {
		return false
	}
	h.reservations[reservationID] = true
	h.world.schedule(simReservationLifetime, func() { delete(h.reservations, reservationID) })
	return true
}

func (h *simHost) serveRelease(request *wire.ReleaseRequest) *wire.ReleaseResponse {
	if request.HostEpoch != h.epoch {
		return &wire.ReleaseResponse{Status: wire.ReleaseStatus_RELEASE_STATUS_WRONG_EPOCH}
	}
	if request.Term < h.highestTerms[request.Run.Shard] {
		return &wire.ReleaseResponse{Status: wire.ReleaseStatus_RELEASE_STATUS_STALE_TERM}
	}
	h.highestTerms[request.Run.Shard] = request.Term
	id := assignmentID{ledger.GetRunKey(request.Run), request.Run.Assignment}
	if h.answers[id] == nil {
		delete(h.reservations, request.ReservationId)
		h.answers[id] = &wire.ReleaseResponse{Status: wire.ReleaseStatus_RELEASE_STATUS_REJECTED}
		if h.hasFreeSlot() {
			h.answers[id] = &wire.ReleaseResponse{Status: wire.ReleaseStatus_RELEASE_STATUS_RUNNING, StartedUnixNs: int64(h.world.now)}
			h.startRun(request)
		}
	}
	return h.answers[id]
}

func (h *simHost) startRun(request *wire.ReleaseRequest) {
	run := h.world.checker.checkStart(h, request)
	report := &wire.CompleteRequest{Run: request.Run, HostEpoch: h.epoch, ReservationId: request.ReservationId, Result: &wire.Result{
		Body:          fmt.Appendf(nil, "assignment %d%s", request.Run.Assignment, h.world.resultPadding),
		Attempt:       request.Attempt,
		StartedUnixNs: int64(h.world.now),
	}}
	h.runningCount++
	h.functionCounts[request.Run.Function]++
	handler := h.world.handlers[request.Run.Function]
	if handler != nil {
		h.world.checker.checkRunningCount(request.Run.Function, handler.maxConcurrency)
	}
	h.world.schedule(cmp.Or(h.world.runTimes[request.Run.Function], h.world.drawRunTime()), func() {
		if h.isDead {
			return
		}
		if handler != nil && len(handler.callees) > 0 {
			(&simCaller{simHandler: handler, world: h.world, run: run, release: request, report: report, steps: handler.listSteps(request)}).startStep(0)
			return
		}
		h.endRun(request)
		if h.outageCount > 0 {
			h.outageCount--
			h.world.checker.getHistory(ledger.GetRunKey(request.Run)).outageCount++
			run.hasFailed = true
			report.Result, report.PlatformError, report.HasWaitedForOrigin = nil, "origin unavailable", true
		} else if h.losesTime && request.Attempt-request.RetryCount-request.ExemptAttemptCount < simFinalAttempt {
			h.world.checker.getHistory(ledger.GetRunKey(request.Run)).outageCount++
			run.hasFailed, run.hasPlatformError = true, true
			report.Result, report.PlatformError, report.IsProvisional = nil, "the function failed after lost time", true
		} else if h.world.drawChance(h.world.faults.platformError) {
			run.hasFailed, run.hasPlatformError = true, true
			report.Result, report.PlatformError = nil, "chunk unavailable"
		} else if h.world.drawHandlerFailure(request) {
			run.hasFailed, run.failureTime = true, h.world.now
			report.Result.FunctionError = simHandlerError
		}
		h.sendReport(report)
	})
}

func (w *world) drawHandlerFailure(request *wire.ReleaseRequest) bool {
	return request.Run.Function == w.failingFunction || w.asyncShare > 0 && w.drawChance(0.5)
}

func (h *simHost) endRun(request *wire.ReleaseRequest) {
	h.runningCount--
	h.functionCounts[request.Run.Function]--
}

func (h *simHost) sendReport(report *wire.CompleteRequest) {
	if h.isDead && !h.isSuspended {
		return
	}
	callRemote(h.world, simCallTimeout, func(reply func(*wire.Empty)) {
		h.world.shards[report.Run.Shard-1].routeRequest(func(l *simLeader) {
			l.coordinator.Complete(report, func() { reply(&wire.Empty{}) })
		})
	}, func(response *wire.Empty) {
		if response == nil {
			h.sendReport(report)
		}
	})
}
