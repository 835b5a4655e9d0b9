package coordinator

import "time"

const (
	// maxActiveRerunCount is about what a shard commits in one round, so an arrival waits for at most one round of reruns.
	maxActiveRerunCount = 32
	// rerunPlacementTimeout ends the turn of a rerun that has no slot yet, so that one which cannot be placed delays no others for long.
	rerunPlacementTimeout = 20 * time.Millisecond
)

// rerunWindow bounds the reruns of lost hosts that are between their placement and their commit. A lost zone has thousands in each
// shard, and every arrival behind them in the log would miss its deadline. See journal/bugs/zone-loss-refused-work-twice.md.
type rerunWindow struct {
	waiters     []slotWaiter
	activeCount int
	// maxActiveCount is maxActiveRerunCount, which a simulation lowers.
	maxActiveCount int
}

// rerunTurn is one rerun's part of the window. A nil turn does nothing.
type rerunTurn struct {
	stopTimer func() bool
	isEnded   bool
}

func (c *Coordinator) enqueueRerun(inv *invocation) {
	c.setState(inv, stateMoving)
	c.reruns.waiters = append(c.reruns.waiters, slotWaiter{inv, inv.record})
	c.startReruns()
}

func (c *Coordinator) startReruns() {
	for w := &c.reruns; w.activeCount < w.maxActiveCount && len(w.waiters) > 0; {
		waiter := w.waiters[0]
		w.waiters[0], w.waiters = slotWaiter{}, w.waiters[1:]
		if waiter.inv.isInState(stateMoving, waiter.record) {
			turn := &rerunTurn{}
			turn.stopTimer = c.env.StartTimer(rerunPlacementTimeout, func() { c.endRerunTurn(turn) })
			w.activeCount++
			waiter.inv.run.rerunTurn = turn
			c.leaveAssignment(waiter.inv)
		}
	}
}

// awaitCommit makes the turn last until endRerunTurn, however late the commit is.
func (t *rerunTurn) awaitCommit() {
	if t != nil {
		t.stopTimer()
	}
}

func (c *Coordinator) endRerunTurn(t *rerunTurn) {
	if t != nil && !t.isEnded {
		t.isEnded = true
		t.stopTimer()
		c.reruns.activeCount--
		c.startReruns()
	}
}
