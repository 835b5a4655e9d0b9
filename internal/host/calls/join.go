package calls

import (
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

const baselineRetryInterval = 100 * time.Millisecond

// joinBaseline is the handler time that an attempt of the callee had used before a call joined it.
type joinBaseline struct {
	attempt     uint32
	handlerTime time.Duration
}

// subtractFrom returns the part of an attempt's handlerTime that followed the join.
func (b joinBaseline) subtractFrom(attempt uint32, handlerTime time.Duration) time.Duration {
	if attempt != b.attempt {
		return handlerTime
	}
	return max(0, handlerTime-b.handlerTime)
}

// recordDecision takes the acceptance or the result that first answers a submit. Only the acceptance of a join names a host.
func (c *caller) recordDecision(w *wait, state *wire.InvocationState) {
	c.stalls.mu.Lock()
	defer c.stalls.mu.Unlock()
	if !w.decidedAt.IsZero() {
		return
	}
	w.decidedAt = time.Now()
	if state.HostAddress != "" && !w.isAsync {
		w.baseline = joinBaseline{state.Attempt, math.MaxInt64} // The host counts as stalled until it answers.
		go c.measureBaseline(w, state)
	}
}

// measureBaseline asks the callee's host until it answers or w ends.
func (c *caller) measureBaseline(w *wait, state *wire.InvocationState) {
	for {
		handlerTime, err := c.readHandlerTime(c.ctx, w.key, state.HostAddress)
		c.stalls.mu.Lock()
		if err == nil {
			w.baseline.handlerTime = handlerTime
		}
		isDone := err == nil || c.stalls.waits[w.key] != w
		c.stalls.mu.Unlock()
		if isDone || !clock.Sleep(c.ctx, baselineRetryInterval) {
			return
		}
	}
}
