package calls

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// A rerun would use an attempt to wait for the same calls. So the host continues the waits of a run that the platform has
// failed, without a sandbox or a slot: for an accepted call until its result, and for a refused one until it would be
// accepted. As in the run, only the functions' own time counts against the caller's timeout, which ends the wait.
//
// A delayed rerun withholds its result, its token and those of its callers. So its host reports what it waits for to its
// shard, where the hosts of its callers read it, and no rerun waits for one that may be waiting for it.
const (
	heldCalleePollInterval = time.Second
	maxStall               = time.Minute
	// capVerdictDelay bounds the time from the stall of an invocation that fills a cap to the first refusal that names it.
	capVerdictDelay = 900 * time.Millisecond
	// probeInterval is as short as the delay of a refused call, so that the next token is kept from new arrivals.
	probeInterval = 150 * time.Millisecond
	// maxCyclicWait bounds a wait that can be part of a deadlock: one at a cap, for a slot, or for an invocation that is no deeper than its caller.
	maxCyclicWait = time.Hour
	// maxReservationWait bounds the wait for a reserved token, which any other call gets first.
	maxReservationWait = 5 * time.Minute
	// cycleDetectionTime is enough for every host in a cycle of delayed reruns to find that cycle.
	cycleDetectionTime = 3 * heldCalleePollInterval
)

// unansweredCall is a call that was open or abandoned when its run ended.
type unansweredCall struct {
	waitKey
	isAsync bool
}

func (m *stallMeter) listUnansweredCalls() (calls []unansweredCall) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, w := range m.waits {
		calls = append(calls, unansweredCall{key, w.isAsync})
	}
	return calls
}

// probeCall returns nil if the callee's shard does not answer.
func (c *caller) probeCall(ctx context.Context, key waitKey, reservesToken bool) *wire.InvocationState {
	return c.invoker.SendProbe(ctx, &wire.SubmitRequest{
		Function: key.function, InvocationId: key.id, CallDepth: c.depth + 1, ProbingFunction: c.function, ReservesToken: reservesToken,
	})
}

// rerunDelay is shared by the unanswered calls of a run, so that their limits do not add up.
type rerunDelay struct {
	*caller
	timeout time.Duration
	// answeredAt is when a shard last named the cause of a wait, and stalledAt when that was not a cap whose holders run.
	startedAt, answeredAt, stalledAt time.Time
	// report is the current wait.
	report atomic.Pointer[wire.RerunDelay]
	// admissibleCalls has, for each function, a refused call that would now be accepted.
	admissibleCalls map[string]waitKey
	// reservesToken is set once no call is held.
	reservesToken bool
}

func (c *caller) WaitForCallees(ctx context.Context) {
	now := time.Now()
	delay := rerunDelay{caller: c, timeout: time.Duration(c.config.TimeoutMs) * time.Millisecond, startedAt: now, answeredAt: now, stalledAt: now}
	delay.admissibleCalls = map[string]waitKey{}
	ctx, stopReports := context.WithCancel(ctx)
	defer stopReports()
	delay.setReport(waitKey{}, false)
	go delay.sendReports(ctx)
	for _, call := range c.unanswered {
		delay.waitForCall(ctx, call)
	}
	// The reservations come last, because they would expire during another wait.
	reservationCtx, cancel := context.WithTimeout(ctx, maxReservationWait)
	defer cancel()
	delay.reservesToken = true
	for _, key := range delay.admissibleCalls {
		delay.waitForCall(reservationCtx, unansweredCall{waitKey: key, isAsync: true})
	}
}

func (d *rerunDelay) waitForCall(ctx context.Context, call unansweredCall) {
	// The first checks of all calls share one wait for a result.
	resultWait := max(heldCalleePollInterval-time.Since(d.startedAt), 0)
	for ; ctx.Err() == nil && d.isCallHeld(ctx, call, resultWait); resultWait = heldCalleePollInterval {
		clock.Sleep(ctx, probeInterval)
	}
	d.setReport(waitKey{}, false)
}

func (d *rerunDelay) setReport(key waitKey, isRefused bool) {
	d.report.Store(&wire.RerunDelay{Assignment: d.run.Assignment, Function: key.function, InvocationId: key.id, IsRefused: isRefused})
}

// sendReports repeats the report until ctx ends, because a new leader of the shard does not have it.
func (d *rerunDelay) sendReports(ctx context.Context) {
	for clock.Sleep(ctx, heldCalleePollInterval) {
		d.invoker.SendProbe(ctx, &wire.SubmitRequest{Function: d.function, InvocationId: d.run.InvocationId, CallDepth: d.depth + 1, RerunDelay: d.report.Load()})
	}
}

func (d *rerunDelay) isCallHeld(ctx context.Context, call unansweredCall, resultWait time.Duration) bool {
	if function, _, isRead := strings.Cut(call.function, "/"); isRead {
		_, err := d.invoker.Get(ctx, function, call.id, 0)
		return err != nil && d.mayWaitForShard()
	}
	if call.isAsync {
		resultWait = 0
	}
	switch state, err := d.invoker.Get(ctx, call.function, call.id, resultWait); {
	case err != nil:
		return d.mayWaitForShard()
	case state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION:
		return d.isAdmissionHeld(ctx, call.waitKey)
	default:
		return state.Result == nil && !call.isAsync && d.isCalleeHeld(ctx, call.waitKey, state)
	}
}

// mayWaitForShard is false after maxStall, because this host may be cut off, and the rerun moves to another.
func (d *rerunDelay) mayWaitForShard() bool { return time.Since(d.answeredAt) < maxStall }

func (d *rerunDelay) isAdmissionHeld(ctx context.Context, key waitKey) bool {
	d.setReport(key, true)
	state := d.probeCall(ctx, key, d.reservesToken)
	switch cause, now := state.GetWaitCause(), time.Now(); {
	case cause == wire.WaitCause_WAIT_CAUSE_NONE:
		d.admissibleCalls[key.function] = key
		return false
	case state.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION:
		return false
	case cause == wire.WaitCause_WAIT_CAUSE_UNSPECIFIED:
		return d.mayWaitForShard()
	case cause == wire.WaitCause_WAIT_CAUSE_SETTINGS:
		d.answeredAt = now
		return d.reservesToken || now.Sub(d.stalledAt) < d.timeout+capVerdictDelay
	case cause == wire.WaitCause_WAIT_CAUSE_SPACE:
		d.answeredAt, d.stalledAt = now, now
		return clock.Sleep(ctx, heldCalleePollInterval)
	default:
		d.answeredAt, d.stalledAt = now, now
		return now.Sub(d.startedAt) < maxCyclicWait
	}
}

func (d *rerunDelay) isCalleeHeld(ctx context.Context, key waitKey, state *wire.InvocationState) bool {
	d.answeredAt, d.stalledAt = time.Now(), time.Now()
	d.setReport(key, false)
	if d.isAwaitedBy(ctx, state) {
		// The report stays, so that the whole cycle runs again. One rerun alone would stall at the same call.
		clock.Sleep(ctx, cycleDetectionTime)
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// The time is zero if the callee's host does not answer. The callee then ends there or runs again.
	calleeTime := d.timeout
	if state.WaitCause != wire.WaitCause_WAIT_CAUSE_SETTINGS {
		report, _ := d.fetchReport(ctx, key, state.HostAddress)
		calleeTime = report.Progress
	}
	isDeeper := state.CallDepth > d.depth
	// This invocation and its callers keep their tokens. A deeper callee has its own, and needs no other until its handler runs.
	mayNeedToken := calleeTime > 0 || state.CyclicDelay.GetIsRefused() || !isDeeper
	if mayNeedToken && d.probeCall(ctx, key, false).GetWaitCause() == wire.WaitCause_WAIT_CAUSE_NONE {
		return false
	}
	return calleeTime < d.timeout && (isDeeper || time.Since(d.startedAt) < maxCyclicWait)
}

// isAwaitedBy reports whether a chain of delayed reruns leads from the invocation with state to this one.
func (d *rerunDelay) isAwaitedBy(ctx context.Context, state *wire.InvocationState) bool {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for range api.MaxCallChainLength {
		awaited := state.CyclicDelay
		if awaited == nil || awaited.IsRefused {
			return false
		}
		if awaited.Function == d.function && awaited.InvocationId == d.run.InvocationId {
			return true
		}
		var err error
		if state, err = d.invoker.Get(ctx, awaited.Function, awaited.InvocationId, 0); err != nil {
			return false
		}
	}
	return false
}
