package coordinator

import "time"

const (
	// maxUnplacedCount bounds the invocations that are accepted before their scheduler has answered.
	// Only those with a permit are accepted within fullFleetInterval of a scheduler's refusal.
	maxUnplacedCount  = 256
	fullFleetInterval = time.Second
	// shortPlacementTimeout is a round trip to a scheduler that nothing delays, with some margin.
	shortPlacementTimeout = 5 * time.Millisecond
	// latePermitInterval is the period at which an admission expires again while its permit is late.
	latePermitInterval = 2 * time.Millisecond
)

// startAdmissionTimer limits the wait for a permit and a slot to half of the decision timeout. If the fleet has slots for all that the
// shard may accept without one, a refusal is unlikely, so an arrival waits only for shortPlacementTimeout and leaves the rest to its commit.
func (c *Coordinator) startAdmissionTimer(inv *invocation) {
	state, timeout := inv.admission, inv.admission.decisionTimeout/2
	expire := func() { c.expireAdmission(inv) }
	if inv.isNested || timeout <= shortPlacementTimeout {
		state.stopTimer = c.env.StartTimer(timeout, expire)
		return
	}
	state.stopTimer = c.env.StartTimer(shortPlacementTimeout, func() {
		if inv.isAtStage(stagePlacement) && c.mayAcceptUnplaced(inv) && !c.wasFleetFull() && c.env.CountFreeSlots(state.version) >= maxUnplacedCount {
			expire()
		} else {
			state.stopTimer = c.env.StartTimer(timeout-shortPlacementTimeout, expire)
		}
	})
}

func (c *Coordinator) mayAcceptUnplaced(inv *invocation) bool {
	return !inv.admission.isOffer && !c.mayWaitInBacklog(inv) && c.unplacedCount < maxUnplacedCount
}

// expireAdmission accepts a call whatever it lacks. It accepts an arrival while its placement goes on, because a slow or
// failed scheduler is no evidence of a full fleet.
func (c *Coordinator) expireAdmission(inv *invocation) {
	switch {
	case inv.isAtStage(stagePermit) && inv.isNested:
		c.acceptInvocation(inv, nil)
	case inv.isAtStage(stagePermit):
		c.expirePermitWait(inv)
	case !inv.isAtStage(stagePlacement):
	case inv.isNested || c.mayAcceptUnplaced(inv) && (inv.hasPermit || !c.wasFleetFull()):
		// The holder of a permit may be waiting for a sandbox of its own function, whatever another was refused.
		inv.placement.done = nil
		c.acceptInvocation(inv, nil)
	default:
		c.abandonPlacement(inv)
		c.refuseInvocation(inv, causeScheduler, nil)
	}
}

// expirePermitWait refuses an arrival only for a cap that is known to be reached. The owner denies a permit without a commit, so
// a late answer is most likely a grant. Like a late acceptance, it is awaited for as long as a caller waits.
func (c *Coordinator) expirePermitWait(inv *invocation) {
	switch {
	case c.isCapReached(c.queues[inv.key.Function], 0) || c.mayWaitInBacklog(inv):
		c.refuseInvocation(inv, causeConcurrency, nil)
	case len(inv.callers) == 0:
		c.abandonInvocation(inv)
	default:
		inv.admission.stopTimer = c.env.StartTimer(latePermitInterval, func() { c.expireAdmission(inv) })
	}
}

func (c *Coordinator) wasFleetFull() bool { return c.env.Now().Sub(c.lastFullTime) < fullFleetInterval }

func (c *Coordinator) setUnplaced(inv *invocation, isUnplaced bool) {
	if inv.isUnplaced {
		c.unplacedCount--
	}
	if inv.isUnplaced = isUnplaced; isUnplaced {
		c.unplacedCount++
	}
}
