package coordinator

import "time"

const (
	// maxUnplacedCount bounds the invocations that are accepted before their scheduler has answered.
	// None is accepted within fullFleetInterval of a scheduler's refusal.
	maxUnplacedCount  = 256
	fullFleetInterval = time.Second
)

// startAdmissionTimer limits the wait for a token and a slot to half of the decision timeout.
func (c *Coordinator) startAdmissionTimer(inv *invocation) {
	inv.admission.stopTimer = c.env.StartTimer(inv.admission.decisionTimeout/2, func() { c.expireAdmission(inv) })
}

// maybeAcceptUnplaced commits the record while the placement goes on. A slow or failed scheduler is
// no evidence of a full fleet.
func (c *Coordinator) maybeAcceptUnplaced(inv *invocation) bool {
	if inv.admission.isOffer || c.unplacedCount >= maxUnplacedCount || c.env.Now().Sub(c.lastFullTime) < fullFleetInterval {
		return false
	}
	inv.placement.done = nil
	c.setUnplaced(inv, true)
	c.metrics.unplacedAcceptances.Inc()
	c.proposeAcceptance(inv, nil)
	return true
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
	switch {
	case isUnplaced && !inv.isUnplaced:
		c.unplacedCount++
	case !isUnplaced && inv.isUnplaced:
		c.unplacedCount--
	}
	inv.isUnplaced = isUnplaced
}
