package coordinator

import "time"

const (
	// maxUnplacedCount bounds the invocations that are accepted before their scheduler has answered.
	// None is accepted within fullFleetInterval of a scheduler's refusal.
	maxUnplacedCount  = 256
	fullFleetInterval = time.Second
	// maxUnplacedCallCount bounds the nested calls of one function that are accepted without a slot.
	maxUnplacedCallCount = 64
)

// startAdmissionTimer limits the wait for a token and a slot to half of the decision timeout.
func (c *Coordinator) startAdmissionTimer(inv *invocation) {
	inv.admission.stopTimer = c.env.StartTimer(inv.admission.decisionTimeout/2, func() { c.expireAdmission(inv) })
}

// maybeAcceptUnplaced commits the record while the placement goes on. A slow or failed scheduler is
// no evidence of a full fleet.
func (c *Coordinator) maybeAcceptUnplaced(inv *invocation) bool {
	mayArrivalWait := !inv.isNested && c.unplacedCount < maxUnplacedCount && c.env.Now().Sub(c.lastFullTime) >= fullFleetInterval
	if inv.admission.isOffer || inv.admission.isProbe() || !mayArrivalWait && !c.mayCallWaitForSlot(inv) {
		return false
	}
	inv.placement.done = nil
	c.proposeAcceptance(inv, nil)
	return true
}

// mayCallWaitForSlot reports whether inv is a nested call that is accepted even in a full fleet. It then queues for
// the next free slot, which a call that is refused and repeated would lose to new arrivals. A call of a capped caller does not:
// it would hold a token that a deeper call may need, while it waits for the callers that made that call.
func (c *Coordinator) mayCallWaitForSlot(inv *invocation) bool {
	isCappedCaller := inv.pool != nil && len(inv.admission.version.GetConfig().GetAllowInvoke()) > 0
	return inv.isNested && !isCappedCaller && c.unplacedCallCounts[inv.key.Function] < maxUnplacedCallCount
}

func (c *Coordinator) expireAdmission(inv *invocation) {
	switch {
	case inv.isAtStage(stageToken):
		c.refuseTokenWaiter(inv)
	case inv.isAtStage(stagePlacement) && !c.maybeAcceptUnplaced(inv):
		c.abandonPlacement(inv)
		c.refuseInvocation(inv, causeScheduler, nil)
	}
}

func (c *Coordinator) setUnplaced(inv *invocation, isUnplaced bool) {
	if inv.isUnplaced == isUnplaced {
		return
	}
	change := -1
	if inv.isUnplaced = isUnplaced; isUnplaced {
		change = 1
	}
	if !inv.isNested {
		c.unplacedCount += change
	} else if c.unplacedCallCounts[inv.key.Function] += change; c.unplacedCallCounts[inv.key.Function] == 0 {
		delete(c.unplacedCallCounts, inv.key.Function)
	}
}
