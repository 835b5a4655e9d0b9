package coordinator

import (
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// A slot queue probes after minProbeDelay, and doubles the delay while it is refused.
const (
	minProbeDelay = 5 * time.Millisecond
	maxProbeDelay = 80 * time.Millisecond
)

// placement is one call to a scheduler.
type placement struct {
	isAnswered bool
	// response is nil if no scheduler answered.
	response *wire.PlaceResponse
	// done consumes the answer. While it is nil, the answer stays in invocation.placement.
	done func(*placement)
}

// getSlot returns nil for a nil call and for a refusal.
func (call *placement) getSlot() *wire.LedgerSlot {
	if call == nil || call.response.GetCredit() == nil {
		return nil
	}
	granted := call.response.Credit
	return &wire.LedgerSlot{Address: granted.Address, HostEpoch: granted.HostEpoch, ReservationId: granted.ReservationId}
}

func (c *Coordinator) startPlacement(inv *invocation, request *wire.PlaceRequest, done func(*placement)) {
	call := &placement{}
	inv.placement = call
	inv.awaitPlacement(done)
	c.notePreemptible(inv, request)
	c.env.Place(request, func(response *wire.PlaceResponse) {
		if response != nil && response.Credit == nil && request.BacklogPosition.GetClass() != backlogEvent {
			c.lastFullTime = c.env.Now()
		}
		call.isAnswered, call.response = true, response
		inv.deliverPlacement(call)
	})
}

// awaitPlacement makes done the consumer of inv.placement, and calls it at once if the answer has arrived.
func (inv *invocation) awaitPlacement(done func(*placement)) {
	inv.placement.done = done
	inv.deliverPlacement(inv.placement)
}

func (inv *invocation) deliverPlacement(call *placement) {
	if !call.isAnswered || call.done == nil {
		return
	}
	if inv.placement == call {
		inv.placement = nil
	}
	call.done(call)
}

// abandonPlacement cancels the reservation of inv's unused placement, now or when it is answered.
func (c *Coordinator) abandonPlacement(inv *invocation) {
	if inv.placement != nil {
		inv.awaitPlacement(c.cancelReservation)
		inv.placement = nil
	}
}

func (c *Coordinator) cancelReservation(call *placement) {
	if call.getSlot() != nil {
		c.env.CancelReservation(call.response.Credit)
	}
}

// cancelUnusedSlot cancels a proposed reservation that the ledger did not record.
func (c *Coordinator) cancelUnusedSlot(call *placement, outcome ledger.Outcome) {
	if call != nil && outcome.Record.GetSlot().GetReservationId() != call.response.GetCredit().GetReservationId() {
		c.cancelReservation(call)
	}
}

// slotQueueKey includes the call depth, because a deeper call may get a slot that is refused to its callers.
type slotQueueKey struct {
	manifest  string
	callDepth uint32
}

func getSlotQueueKey(record *wire.LedgerRecord) slotQueueKey {
	return slotQueueKey{string(record.Version.Manifest), record.CallDepth}
}

// slotQueue holds the accepted invocations of one key that found no slot. Only its head polls
// the schedulers, and each success releases two more, so the cost of waiting does not grow with the
// backlog and the queue drains in a logarithmic number of round trips.
type slotQueue struct {
	waiters []slotWaiter
	// isFull is set if the last failure was a refusal, as opposed to a silent scheduler.
	isFull     bool
	hasTimer   bool
	probeDelay time.Duration
}

// slotWaiter is obsolete once inv.record differs from record.
type slotWaiter struct {
	inv    *invocation
	record *wire.LedgerRecord
}

// isWaitingForCapacity reports whether a new arrival would take a slot from an accepted invocation.
func (c *Coordinator) isWaitingForCapacity(version *wire.Version) bool {
	for callDepth := uint32(0); len(c.slotQueues) > 0 && callDepth < api.MaxCallChainLength; callDepth++ {
		if queue := c.slotQueues[slotQueueKey{string(version.Manifest), callDepth}]; queue != nil && queue.isFull {
			return true
		}
	}
	return false
}

func (c *Coordinator) enqueueForSlot(inv *invocation, isFull bool) {
	key := getSlotQueueKey(inv.record)
	queue := c.slotQueues[key]
	if queue == nil {
		queue = &slotQueue{probeDelay: minProbeDelay}
		c.slotQueues[key] = queue
	}
	queue.isFull = isFull
	queue.waiters = append(queue.waiters, slotWaiter{inv, inv.record})
	c.scheduleProbe(key, queue)
}

func (c *Coordinator) scheduleProbe(key slotQueueKey, queue *slotQueue) {
	if queue.hasTimer {
		return
	}
	queue.hasTimer = true
	c.env.StartTimer(queue.probeDelay, func() {
		queue.hasTimer = false
		if len(queue.waiters) == 0 {
			delete(c.slotQueues, key)
			return
		}
		queue.probeDelay = min(2*queue.probeDelay, maxProbeDelay)
		c.scheduleProbe(key, queue)
		c.dequeueForSlots(queue, 1)
	})
}

// expandProbes follows a successful placement of an accepted invocation.
func (c *Coordinator) expandProbes(record *wire.LedgerRecord) {
	if queue := c.slotQueues[getSlotQueueKey(record)]; queue != nil {
		queue.probeDelay = minProbeDelay
		c.dequeueForSlots(queue, 2)
		queue.isFull = queue.isFull && len(queue.waiters) > 0
	}
}

func (c *Coordinator) dequeueForSlots(queue *slotQueue, count int) {
	for count > 0 && len(queue.waiters) > 0 {
		waiter := queue.waiters[0]
		queue.waiters[0] = slotWaiter{}
		queue.waiters = queue.waiters[1:]
		if waiter.inv.record == waiter.record {
			count--
			c.findSlot(waiter.inv)
		}
	}
}
