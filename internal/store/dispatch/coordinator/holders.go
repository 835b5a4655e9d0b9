package coordinator

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A call's wait at a cap counts against its caller's timeout only while the holders of the tokens run. So while urgent
// requests wait, each shard checks its holders. One is stalled if it has no slot, if its host does not answer, or if its
// handler time stands still, as during a restore or a wait of its own calls for the platform.
const (
	// holderCheckInterval is also the time that a host has for its answer.
	holderCheckInterval = 100 * time.Millisecond
	// maxProbedHolderCount bounds the holders whose hosts are asked. They are the oldest, which a stalled one soon is.
	maxProbedHolderCount = 8
)

// holderProbe is what the host of the current assignment has last answered.
type holderProbe struct {
	isPending, isStalled bool
	handlerTime          time.Duration
	// answeredAt is zero before the first answer.
	answeredAt time.Time
}

// hasStalledHolder returns the verdict of the last check of this shard's holders, and begins the next if it is due.
func (c *Coordinator) hasStalledHolder(pool *tokenPool) bool {
	if c.env.Now().Sub(pool.checkedAt) < holderCheckInterval {
		return pool.hasStalledHolder
	}
	pool.checkedAt, pool.hasStalledHolder = c.env.Now(), len(pool.reservations) > 0
	var placed []*invocation
	for inv := range pool.holders {
		switch {
		case inv.record == nil:
		case inv.record.Slot == nil || inv.run.isLeaving:
			pool.hasStalledHolder = true
		default:
			placed = append(placed, inv)
		}
	}
	slices.SortFunc(placed, func(a, b *invocation) int { return compareArrival(a.record, b.record) })
	isRecursive := c.canCall(pool.function, pool.function)
	for _, inv := range placed[:min(len(placed), maxProbedHolderCount)] {
		probe := &inv.run.probe
		pool.hasStalledHolder = pool.hasStalledHolder || probe.isPending || probe.isStalled
		if !probe.isPending {
			c.probeHolder(pool, inv, isRecursive)
		}
	}
	return pool.hasStalledHolder
}

// probeHolder takes a started run of a recursive function for a running one. Its calls may wait at its own cap, so a
// verdict that depended on their stalls would sustain itself.
func (c *Coordinator) probeHolder(pool *tokenPool, inv *invocation, isRecursive bool) {
	record, askedAt := inv.record, c.env.Now()
	inv.run.probe.isPending = true
	request := &wire.HandlerTimeRequest{Function: record.Function, InvocationId: record.InvocationId}
	c.env.GetHandlerTime(record.Slot.Address, request, func(answer *wire.HandlerTime) {
		if inv.record != record {
			return
		}
		previous, probe := inv.run.probe, holderProbe{isStalled: true}
		if answer != nil {
			probe = holderProbe{handlerTime: time.Duration(answer.DurationNs), answeredAt: c.env.Now()}
			isAdvancing := isRecursive && probe.handlerTime > 0 || 2*(probe.handlerTime-previous.handlerTime) > askedAt.Sub(previous.answeredAt)
			probe.isStalled = !previous.answeredAt.IsZero() && !isAdvancing
		}
		inv.run.probe = probe
		pool.hasStalledHolder = pool.hasStalledHolder || probe.isStalled
	})
}

// isCapStalled reports whether a stalled invocation of any shard holds one of the function's tokens.
func (c *Coordinator) isCapStalled(pool *tokenPool) bool {
	return c.hasStalledHolder(pool) || c.env.Now().Sub(pool.remoteStallAt) < capVerdictLifetime
}

// mayNeedCallersToken reports whether a chain of calls from callee can reach the cap of caller, or of a function that may wait for caller.
func (c *Coordinator) mayNeedCallersToken(callee, caller string) bool {
	return slices.ContainsFunc(c.config.Ledger.ListCallees(callee), func(function string) bool {
		return c.hasCap(function) && (function == caller || c.canCall(function, caller))
	})
}

// canCall reports whether a chain of calls from caller can reach callee.
func (c *Coordinator) canCall(caller, callee string) bool {
	return slices.Contains(c.config.Ledger.ListCallees(caller), callee)
}

func (c *Coordinator) hasCap(function string) bool {
	return c.config.Ledger.GetVersion(function).GetConfig().GetMaxConcurrency() > 0
}
