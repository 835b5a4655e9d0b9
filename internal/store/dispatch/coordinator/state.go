package coordinator

import "github.com/burst-runtime/burst/internal/wire"

// invocationState refines wire.RecordState by what only the leader knows. Double arrows are commits.
//
//	admitting ==> running ==> moving ==> running    a failure of the platform; the invocation keeps its permit
//	admitting ==> queued --> starting ==> running   a call that finds no permit or no slot
//	running ==> delayed --> queued                  an asynchronous retry
//	running ==> suspended --> queued                a failed or blocked run with unanswered calls
//	admitting ==> inBacklog <--> selected --> promoting ==> running
//
// A result, or the refusal of an admission, leads to removed.
type invocationState int

const (
	stateAdmitting invocationState = iota
	// stateDelayed waits for the record's due time, and stateSuspended for the answers to its calls.
	stateDelayed
	stateSuspended
	// stateQueued waits for a permit.
	stateQueued
	// These three hold a permit if the function has a cap. The first two look for a slot.
	stateStarting
	stateMoving
	stateRunning
	// stateEnding commits an error that the leader has decided.
	stateEnding
	stateRemoved
	// These three have a record in the backlog. stateSelected waits for a permit and a slot, and statePromoting has both.
	stateInBacklog
	stateSelected
	statePromoting
)

// isInQueueLength reports whether the state counts toward the length of the function's queue.
func (s invocationState) isInQueueLength() bool {
	return s == stateSuspended || s == stateQueued || s == stateStarting
}

func (s invocationState) needsPermit() bool {
	return s == stateStarting || s == stateMoving || s == stateRunning || s == statePromoting
}

// isInState tells a callback whether the state and the record for which it was started still hold.
func (inv *invocation) isInState(state invocationState, record *wire.LedgerRecord) bool {
	return inv.state == state && inv.record == record
}

func (c *Coordinator) setState(inv *invocation, state invocationState) {
	if inv.state == stateDelayed {
		c.getQueue(inv.key.Function).delayedCount--
	}
	if state == stateDelayed {
		c.getQueue(inv.key.Function).delayedCount++
	}
	wasCounted := inv.state.isInQueueLength()
	if inv.state = state; state.isInQueueLength() == wasCounted {
		return
	}
	queue, change := c.getQueue(inv.key.Function), 1
	if wasCounted {
		change = -1
	}
	if max(queue.length, queue.length+change) == longQueueLength {
		c.longQueueCount += change
	}
	queue.length += change
	queue.depthLengths[inv.record.CallDepth] += change
}
