package calls

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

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
		go c.measureBaseline(w, state)
	}
}

// measureBaseline waits for a paused host as long as the run lasts. The time until its answer is the platform's.
func (c *caller) measureBaseline(w *wait, state *wire.InvocationState) {
	handlerTime, err := c.readHandlerTime(c.ctx, w.key, state.HostAddress)
	if err != nil {
		return
	}
	c.stalls.mu.Lock()
	defer c.stalls.mu.Unlock()
	w.baseline = joinBaseline{state.Attempt, handlerTime}
}
