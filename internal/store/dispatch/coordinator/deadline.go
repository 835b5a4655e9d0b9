package coordinator

import "time"

const (
	// maxUnplacedCount bounds the invocations that are accepted before their scheduler has answered.
	// Only those with a token are accepted within fullFleetInterval of a scheduler's refusal.
	maxUnplacedCount  = 256
	fullFleetInterval = time.Second
)

// startAdmissionTimer limits the wait for a token and a slot to half of the decision timeout.
func (c *Coordinator) startAdmissionTimer(inv *invocation) {
	inv.admission.stopTimer = c.env.StartTimer(inv.admission.decisionTimeout/2, func() { c.expireAdmission(inv) })
}

// expireAdmission accepts a call whatever it lacks. It accepts an arrival while its placement goes on, because a slow or
// failed scheduler is no evidence of a full fleet.
func (c *Coordinator) expireAdmission(inv *invocation) {
	switch {
	case inv.isAtStage(stageToken) && inv.isNested:
		c.acceptInvocation(inv, nil)
	case inv.isAtStage(stageToken):
		c.refuseForTokens(inv, c.queues[inv.key.Function], 0)
	case !inv.isAtStage(stagePlacement):
	case inv.isNested || !inv.admission.isOffer && !c.mayWaitInBacklog(inv) && c.unplacedCount < maxUnplacedCount && (inv.hasToken || !c.wasFleetFull()):
		// The holder of a token may be waiting for a sandbox of its own function, whatever another was refused.
		inv.placement.done = nil
		c.acceptInvocation(inv, nil)
	default:
		c.abandonPlacement(inv)
		c.refuseInvocation(inv, causeScheduler, nil)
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
