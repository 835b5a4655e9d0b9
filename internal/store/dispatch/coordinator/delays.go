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
	// tokenReservationTimeout covers the start of a rerun. The reservation is then overdue: until its call or the caller's
	// timeout, it keeps its token from other delayed reruns, and any other request for a token revokes it.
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
		callerTimeout := time.Duration(c.config.Ledger.GetVersion(inv.admission.probingFunction).GetConfig().GetTimeoutMs()) * time.Millisecond
		c.env.StartTimer(tokenReservationTimeout, func() { c.markReservationOverdue(holder, callerTimeout) })
	}
	c.refuseInvocation(inv, causeProbe, nil)
}

// markReservationOverdue makes the reservation of holder revocable, and ends it after callerTimeout.
func (c *Coordinator) markReservationOverdue(holder *invocation, callerTimeout time.Duration) {
	pool := holder.pool
	if pool == nil {
		return
	}
	pool.overdueHolders[holder] = struct{}{}
	c.env.StartTimer(callerTimeout, func() {
		pool.endReservation(holder)
		c.serveTokenWaiters(pool)
	})
	c.serveTokenWaiters(pool)
}

// endReservation frees the token of holder if it still has one, and serves no waiter.
func (pool *tokenPool) endReservation(holder *invocation) {
	if pool.reservations[holder.key.InvocationID] == holder {
		delete(pool.reservations, holder.key.InvocationID)
	}
	delete(pool.overdueHolders, holder)
	if holder.pool != nil {
		pool.freeToken(holder)
	}
}

func (pool *tokenPool) revokeOverdueReservations() {
	for holder := range pool.overdueHolders {
		pool.endReservation(holder)
	}
}

// takeReservedToken transfers the token that is reserved for the ID of inv, and reports whether there was one.
func (c *Coordinator) takeReservedToken(pool *tokenPool, inv *invocation) bool {
	holder := pool.reservations[inv.key.InvocationID]
	if holder == nil || inv.admission.isProbe() && !inv.admission.reservesToken {
		return false
	}
	pool.endReservation(holder)
	inv.admission.maxConcurrency = pool.maxConcurrency
	pool.takeToken(inv)
	return true
}
