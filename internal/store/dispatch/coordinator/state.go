package coordinator

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// invocationState refines wire.RecordState by what only the leader knows. Double arrows are commits.
//
//	admitting ==> running ==> moving ==> running    a failure of the platform; the invocation keeps its permit
//	admitting ==> queued --> starting ==> running   a call that finds no permit or no slot
//	running ==> delayed --> queued                  an asynchronous retry
//	running ==> suspended --> queued                a failed or blocked run with unanswered calls
//	admitting ==> inBacklog <--> selected --> promoting ==> running
//	running --> demoting ==> inBacklog              an event that its first host has rejected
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
	// stateDemoting commits the return to the backlog, and holds its permit until then.
	stateDemoting
)

// queueCounter names a count of functionQueue.
type queueCounter int

const (
	counterNone queueCounter = iota
	counterLength
	counterDelayed
)

// selectCounter keeps retries out of the queue's length, because no caller waits for them.
func (inv *invocation) selectCounter() queueCounter {
	switch s := inv.state; {
	case s == stateDelayed, (s == stateQueued || s == stateStarting) && isWaitingRetry(inv.record):
		return counterDelayed
	case s == stateSuspended || s == stateQueued || s == stateStarting:
		return counterLength
	}
	return counterNone
}

func (s invocationState) needsPermit() bool {
	return s == stateStarting || s == stateMoving || s == stateRunning || s == statePromoting || s == stateDemoting
}

// isInState tells a callback whether the state and the record for which it was started still hold.
func (inv *invocation) isInState(state invocationState, record *wire.LedgerRecord) bool {
	return inv.state == state && inv.record == record
}

func (c *Coordinator) setState(inv *invocation, state invocationState) {
	inv.state = state
	c.trackUnfinished(inv)
	isRetryStart := state == stateRunning && inv.counter == counterDelayed
	if isRetryStart {
		c.expandPolls(&c.eventSlotPolls)
	}
	if state == stateSelected || state == statePromoting || isRetryStart {
		c.getQueue(inv.key.Function).deniedSince = time.Time{}
	}
	if counter := inv.selectCounter(); counter != inv.counter {
		c.addToCounter(inv, -1)
		inv.counter = counter
		c.addToCounter(inv, 1)
	}
}

func (c *Coordinator) addToCounter(inv *invocation, change int) {
	switch inv.counter {
	case counterDelayed:
		c.getQueue(inv.key.Function).delayedCount += change
	case counterLength:
		queue := c.getQueue(inv.key.Function)
		if max(queue.length, queue.length+change) == longQueueLength {
			c.longQueueCount += change
		}
		queue.length += change
		queue.depthLengths[inv.record.CallDepth] += change
	}
}
