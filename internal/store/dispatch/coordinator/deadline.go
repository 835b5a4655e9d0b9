package coordinator

import "time"

const (
	// maxUnplacedCount bounds the invocations that are accepted before their scheduler has answered.
	// None is accepted within fullFleetInterval of a scheduler's refusal.
	maxUnplacedCount  = 256
	fullFleetInterval = time.Second

	// minSlotWait lets an answer that needs no other node arrive.
	minSlotWait = 2 * time.Millisecond
	// The way from and to the gateway is allowed 1/transitDivisor of the decision timeout.
	transitDivisor = 5
)

// latencyEstimator computes a bound that few samples exceed, as TCP does for its timeout (RFC 6298).
type latencyEstimator struct {
	mean, deviation time.Duration
}

func (e *latencyEstimator) addSample(latency time.Duration) {
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / 4
	e.mean += (latency - e.mean) / 8
}

func (e *latencyEstimator) getBound() time.Duration { return e.mean + 4*e.deviation }

// startAdmissionTimer limits the wait for a token and a slot to half of the decision timeout. When
// commits are too slow to follow such a wait, it tries earlier to accept without a slot.
func (c *Coordinator) startAdmissionTimer(inv *invocation) {
	state := inv.admission
	maxWait := state.decisionTimeout / 2
	commitBudget := state.decisionTimeout/transitDivisor + c.commitLatency.getBound()
	slotWait := min(max(state.decisionTimeout-commitBudget, minSlotWait), maxWait)
	state.stopTimer = c.env.StartTimer(slotWait, func() {
		if inv.admission != nil && !c.maybeAcceptUnplaced(inv) {
			state.stopTimer = c.env.StartTimer(maxWait-slotWait, func() { c.expireAdmission(inv) })
		}
	})
}

// maybeAcceptUnplaced commits the record while the placement goes on. A slow or failed scheduler is
// no evidence of a full fleet.
func (c *Coordinator) maybeAcceptUnplaced(inv *invocation) bool {
	if !inv.isAtStage(stagePlacement) || inv.admission.isOffer {
		return false
	}
	if c.unplacedCount >= maxUnplacedCount || c.env.Now().Sub(c.lastFullTime) < fullFleetInterval {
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
