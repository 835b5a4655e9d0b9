package coordinator

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A host delays the rerun of a failed caller until its calls can proceed, and repeats a report of that delay to the
// caller's shard. The leader keeps the reports and the token reservations in memory only.
const (
	// maxDelayCount is the number of delayed reruns at which a shard refuses the arrivals of a function without a cap.
	// They hold no slot, so nothing else bounds them.
	maxDelayCount = 16
	// tokenReservationTimeout covers the start of a rerun. It bounds the idle time of a token whose call comes later or never.
	tokenReservationTimeout = 500 * time.Millisecond
)

func (c *Coordinator) recordRerunDelay(delay *wire.RerunDelay, caller *Caller) {
	if inv := c.invocations[caller.Key]; inv != nil && inv.record != nil && inv.record.Assignment == delay.Assignment {
		c.setRerunDelay(inv, delay)
	}
	caller.replyState(&wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_REFUSED})
}

func (c *Coordinator) setRerunDelay(inv *invocation, delay *wire.RerunDelay) {
	switch function := inv.key.Function; {
	case inv.run.delay == nil && delay != nil:
		c.delayCounts[function]++
	case inv.run.delay != nil && delay == nil:
		if c.delayCounts[function]--; c.delayCounts[function] == 0 {
			delete(c.delayCounts, function)
		}
	}
	inv.run.delay = delay
}

// passProbe answers a probe whose call would be accepted. With a reservation, one free token ends one delay.
func (c *Coordinator) passProbe(inv *invocation) {
	if pool := inv.pool; pool != nil && inv.admission.reservesToken && inv.admission.maxConcurrency == pool.maxConcurrency {
		id, holder := inv.key.InvocationID, &invocation{key: inv.key}
		pool.takeToken(holder)
		pool.reservations[id] = holder
		c.env.StartTimer(tokenReservationTimeout, func() {
			if pool.reservations[id] == holder {
				delete(pool.reservations, id)
			}
			c.returnToken(holder)
		})
	}
	c.refuseInvocation(inv, causeProbe, nil)
}

// takeReservedToken transfers the token that is reserved for the ID of inv, and reports whether there was one.
func (c *Coordinator) takeReservedToken(pool *tokenPool, inv *invocation) bool {
	holder := pool.reservations[inv.key.InvocationID]
	if holder == nil || inv.admission.isProbe() && !inv.admission.reservesToken {
		return false
	}
	delete(pool.reservations, inv.key.InvocationID)
	inv.admission.maxConcurrency = pool.maxConcurrency
	pool.takeToken(inv)
	c.returnToken(holder)
	return true
}
