package policy

import "time"

const (
	requestsPerHedge = 16
	maxHedgeBurst    = 32

	// The delay rises by delayIncrease after each answer that took more than half of it, and falls by
	// delayDecrease after each other. It settles at twice the 95th percentile.
	delayIncrease = 1.1
	delayDecrease = 0.995
	maxHedgeDelay = 250 * time.Millisecond
)

// Hedger decides when a request is late enough to be sent to a second node. When everything is slow
// because CPU is short, a hedge only adds load, so the delay follows the observed latency, and a budget
// covers the time that it takes to adapt.
type Hedger struct {
	minDelay, delay time.Duration
	debt            int
}

// NewHedger returns a hedger with a full budget, whose delay starts at minDelay.
func NewHedger(minDelay time.Duration) Hedger { return Hedger{minDelay: minDelay, delay: minDelay} }

// Delay returns how long a request may go unanswered before it is hedged.
func (h *Hedger) Delay() time.Duration { return h.delay }

// RecordAnswer takes in the latency of one request, and adds to the budget.
func (h *Hedger) RecordAnswer(latency time.Duration) {
	factor := delayDecrease
	if 2*latency > h.delay {
		factor = delayIncrease
	}
	h.delay = min(max(time.Duration(float64(h.delay)*factor), h.minDelay), maxHedgeDelay)
	h.debt = max(0, h.debt-1)
}

// Spend reports whether the budget allows a hedge, and records it if so.
func (h *Hedger) Spend() bool {
	if h.debt+requestsPerHedge > maxHedgeBurst*requestsPerHedge {
		return false
	}
	h.debt += requestsPerHedge
	return true
}
