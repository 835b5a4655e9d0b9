package calls

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/wire"
)

// A call's wait counts against its caller's timeout only as far as it is the functions' own: the time that has counted
// against the callee's timeout, and the wait at the callee's cap. The rest is a stall: a full fleet or disk, a failover,
// a failed link, or an attempt of the callee that its host has lost. A result states the callee's time. That of an
// unanswered call is known only to the callee's host, which is asked when the caller would otherwise fail.
const (
	// callOverhead is never a stall, so that a handler that makes calls in a loop still times out.
	callOverhead = 50 * time.Millisecond
	// maxStall bounds the extension of a timeout. The caller then runs again, which frees its slot if callers have
	// deadlocked, and moves it if its host is cut off. Neither would end a wait for space, which is exempt.
	maxStall = time.Minute
	// minOpenCallStall keeps the ordinary start of a parallel call from excusing the handler's own error.
	minOpenCallStall = 250 * time.Millisecond
	// A callee's host that does not answer within maxMeasureTime counts as stalled.
	maxMeasureTime     = 2 * time.Second
	measureConcurrency = 32
	// maxWaitCount bounds the waits that are remembered after their client has given up.
	maxWaitCount = 4096
)

// CapVerdictDelay bounds the time from the stall of an invocation that fills a cap to the first refusal that names it. That is
// at most the fourth, and refusals are up to 220 ms apart.
const CapVerdictDelay = 900 * time.Millisecond

// Stall is the time that the calls of a run have waited for the platform. Parallel waits count once.
type Stall struct {
	// Duration extends the run's timeout, and Excess is the rest.
	Duration, Excess time.Duration
	// IsAtLimit is set if Duration has reached its limit.
	IsAtLimit bool
	// HasAbandonedCall is set if the handler has given up on a call whose wait was mostly a stall.
	HasAbandonedCall bool
	// HasStalledOpenCall is set if the wait of an open call is mostly a stall. The handler may have stopped waiting for it.
	HasStalledOpenCall bool
	// HasCallAtCap is set while a call is being refused at a cap. Up to CapVerdictDelay of its wait may yet become a stall.
	HasCallAtCap bool
}

// stallMeter is the account of one run. The zero value is ready.
type stallMeter struct {
	mu sync.Mutex
	// settled is the stall of the answered calls.
	settled time.Duration
	// waits holds the unanswered calls.
	waits map[waitKey]*wait
	// spaceTime sums the waits for space, up to spaceUntil.
	spaceTime  time.Duration
	spaceUntil time.Time
}

// waitKey has the suffix "/state" or "/part" in function for a read of a state or of a part of a result, which needs no admission.
type waitKey struct{ function, id string }

// wait lasts from the first try of a call until its answer. stallMeter.mu guards its fields.
type wait struct {
	meter   *stallMeter
	key     waitKey
	isAsync bool
	// tryCount counts the client's open tries. endedAt is the end of the last one.
	tryCount           int
	startedAt, endedAt time.Time
	// refusedUntil is when a refused call is submitted again.
	refusedUntil time.Time
	// excludedTime is that at the callee's cap and between the client's tries. calleeTime is the last measured one.
	excludedTime, calleeTime time.Duration
	// unconfirmedTime is the latest part of excludedTime at a cap, during which a stall may have gone unnoticed.
	unconfirmedTime time.Duration
	// initialStall is the run's stall at startedAt, and stall the last measured one of this wait.
	initialStall, stall time.Duration
	// isFinal is set once an abandoned wait has been measured. The callee's later time is no part of it.
	isFinal bool
}

// beginWait continues the wait of an earlier try. endWait must follow.
func (m *stallMeter) beginWait(function, id string, isAsync bool) *wait {
	m.mu.Lock()
	defer m.mu.Unlock()
	key, now := waitKey{function, id}, time.Now()
	if m.waits == nil {
		m.waits = map[waitKey]*wait{}
	}
	w := m.waits[key]
	if w == nil {
		w = &wait{meter: m, key: key, isAsync: isAsync, startedAt: now, initialStall: m.settled}
		m.waits[key] = w
	} else if w.tryCount == 0 {
		w.excludedTime += now.Sub(w.endedAt)
	}
	w.tryCount, w.isFinal = w.tryCount+1, false
	return w
}

// beginPayloadWait returns the function that records a wait for caller.payloadBytes as a stall, once the call can start. Until
// then the handler would also wait for the calls that hold the budget, whose own waits decide what is a stall.
func (m *stallMeter) beginPayloadWait() (settleWait func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	startedAt, initialStall := time.Now(), m.settled
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.settled = max(m.settled, initialStall+time.Since(startedAt)-callOverhead)
	}
}

// endWait keeps and measures the wait of a client that has given up, which may make the handler fail.
func (c *caller) endWait(w *wait, isAbandoned bool) {
	m := w.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	w.tryCount, w.endedAt = w.tryCount-1, time.Now()
	switch {
	case m.waits[w.key] != w || w.tryCount > 0:
	case !isAbandoned || c.ctx.Err() != nil || len(m.waits) > maxWaitCount:
		delete(m.waits, w.key)
	default:
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, maxMeasureTime)
			defer cancel()
			c.measureWait(ctx, w)
		}()
	}
}

// settle takes the result that answers the call, or nil for an acceptance.
func (w *wait) settle(result *wire.Result) {
	m := w.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waits[w.key] != w {
		return
	}
	delete(m.waits, w.key)
	// A result lacks the time if an earlier release has saved it for a client's invocation, or if the platform has given up.
	if w.isAsync || result == nil || result.HandlerTimeNs > 0 {
		w.calleeTime = time.Duration(result.GetHandlerTimeNs())
		w.updateStallLocked(time.Now())
	}
	m.settled = max(m.settled, w.initialStall+w.stall)
}

// recordRefusal accounts for the time from the start of a refused try until the next one.
func (w *wait) recordRefusal(cause wire.WaitCause, start, end time.Time) {
	m := w.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	switch w.refusedUntil = end; {
	case cause == wire.WaitCause_WAIT_CAUSE_SETTINGS:
		w.excludedTime, w.unconfirmedTime = w.excludedTime+end.Sub(start), min(w.unconfirmedTime+end.Sub(start), CapVerdictDelay)
	case cause == wire.WaitCause_WAIT_CAUSE_STALLED_CAP:
		w.excludedTime, w.unconfirmedTime = w.excludedTime-w.unconfirmedTime, 0
	case cause == wire.WaitCause_WAIT_CAUSE_SPACE && end.After(m.spaceUntil):
		m.spaceTime, m.spaceUntil = m.spaceTime+min(end.Sub(start), end.Sub(m.spaceUntil)), end
	}
}

func (w *wait) getDurationLocked(now time.Time) time.Duration {
	if w.tryCount == 0 {
		now = w.endedAt
	}
	return now.Sub(w.startedAt)
}

// isAtCapLocked reports whether the wait ends in unconfirmedTime. A try that is not refused within minOpenCallStall has been accepted.
func (w *wait) isAtCapLocked(now time.Time) bool {
	return w.unconfirmedTime > 0 && w.startedAt.Add(w.getDurationLocked(now)).Sub(w.refusedUntil) < minOpenCallStall
}

func (w *wait) updateStallLocked(now time.Time) {
	w.stall = max(0, w.getDurationLocked(now)-w.excludedTime-w.calleeTime-callOverhead)
}

func (c *caller) GetStall() (stall Stall) {
	m := &c.stalls
	m.mu.Lock()
	defer m.mu.Unlock()
	total, limit := m.settled, maxStall+m.spaceTime
	for _, w := range m.waits {
		total = max(total, w.initialStall+w.stall)
		stall.HasCallAtCap = stall.HasCallAtCap || w.tryCount > 0 && w.isAtCapLocked(time.Now())
		if 2*w.stall > w.getDurationLocked(time.Now()) {
			stall.HasAbandonedCall = stall.HasAbandonedCall || w.tryCount == 0
			stall.HasStalledOpenCall = stall.HasStalledOpenCall || w.tryCount > 0 && w.stall >= minOpenCallStall
		}
	}
	stall.Duration, stall.Excess, stall.IsAtLimit = min(total, limit), max(total-limit, 0), total >= limit
	return stall
}

func (c *caller) MeasureStall(ctx context.Context) Stall {
	ctx, cancel := context.WithTimeout(ctx, maxMeasureTime)
	defer cancel()
	c.stalls.mu.Lock()
	waits := slices.Collect(maps.Values(c.stalls.waits))
	c.stalls.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(measureConcurrency)
	for _, w := range waits {
		group.Go(func() error {
			c.measureWait(ctx, w)
			return nil
		})
	}
	_ = group.Wait() // no goroutine fails
	return c.GetStall()
}

func (c *caller) measureWait(ctx context.Context, w *wait) {
	c.stalls.mu.Lock()
	measuredAt := time.Now()
	duration, hasCallee := w.getDurationLocked(measuredAt), !w.isAsync && !measuredAt.Before(w.refusedUntil)
	isFinal := w.isFinal
	c.stalls.mu.Unlock()
	var calleeTime time.Duration
	isKnown := false
	if hasCallee && !isFinal {
		if state, err := c.invoker.Get(ctx, w.key.function, w.key.id, 0); err == nil {
			calleeTime, isKnown = c.readCalleeTime(ctx, w.key, state, duration)
		}
	}
	c.stalls.mu.Lock()
	defer c.stalls.mu.Unlock()
	if w.isFinal || c.ctx.Err() != nil {
		return
	}
	w.isFinal = w.tryCount == 0 && !w.endedAt.After(measuredAt)
	if isKnown {
		w.calleeTime = calleeTime
	} else {
		measuredAt = time.Now()
	}
	w.updateStallLocked(measuredAt)
}

// readCalleeTime returns the part of waitTime that is the callee's own.
func (c *caller) readCalleeTime(ctx context.Context, key waitKey, state *wire.InvocationState, waitTime time.Duration) (_ time.Duration, isKnown bool) {
	switch {
	case state.Result.GetHandlerTimeNs() > 0:
		return time.Duration(state.Result.HandlerTimeNs), true
	case state.Result != nil, state.WaitCause == wire.WaitCause_WAIT_CAUSE_SETTINGS:
		return waitTime, true
	case state.HostAddress == "":
		return 0, true
	default:
		answer, err := c.getHandlerTime(ctx, state.HostAddress, &wire.HandlerTimeRequest{Function: key.function, InvocationId: key.id, CallerDepth: c.depth})
		return time.Duration(answer.GetDurationNs()), err == nil
	}
}
