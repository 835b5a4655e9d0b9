package coordinator

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// Both limits apply to one function in one shard. journal/queued-calls.md has the reasons for them and for the order.
const (
	// From longQueueLength on, arrivals are refused if they can reach the function.
	longQueueLength = 64
	// From maxQueueLength on, calls are refused too. Each depth has this limit, so the deepest calls always get room.
	maxQueueLength = 1024
)

// The classes of wire.QueueRank. Those between classCall and classEvent are the depths of a recursive function.
const (
	classCall           = 0
	classEvent          = api.MaxCallChainLength + 1
	classBacklogRequest = classEvent + 1
	classArrival        = classBacklogRequest + 1
	classBacklogEvent   = classArrival + 1
)

var arrivalRank = &wire.QueueRank{Class: classArrival}

// functionQueue orders a function's calls, retries, resumed callers and arrivals for the permits of its cap. Without a
// cap they leave it at once.
type functionQueue struct {
	permitPool
	function string
	// These two are used only in the shard that owns the cap. demands is keyed by shard.
	uncommitted uncommittedAccount
	demands     map[uint32]permitDemand
	// waiters is sorted by invocation.rank. A call keeps its position while its acceptance commits.
	waiters []*invocation
	// length counts the invocations with counterLength, and depthLengths those of each call depth.
	length       int
	depthLengths map[uint32]int
	// delayedCount counts the invocations with counterDelayed.
	delayedCount int
	// preemptible is in the order of the placements' starts, and may include some that have ended.
	preemptible []preemptiblePlacement
}

func (c *Coordinator) getQueue(function string) *functionQueue {
	queue := c.queues[function]
	if queue == nil {
		queue = &functionQueue{function: function, demands: map[uint32]permitDemand{}, depthLengths: map[uint32]int{}}
		queue.polls, c.queues[function] = map[*throttle]struct{}{}, queue
	}
	return queue
}

func compareRanks(a, b *wire.QueueRank) int {
	return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.DueUnixNs, b.DueUnixNs))
}

// computeRank puts Event calls behind the other calls, because no caller waits for them. Only hosts of the previous release send
// Events as calls. A recursive function is served depth first, because its shallower invocations wait for the deeper ones.
func (c *Coordinator) computeRank(record *wire.LedgerRecord) *wire.QueueRank {
	rank := &wire.QueueRank{Class: classCall, DueUnixNs: max(record.ArrivalUnixNs, record.RetryUnixNs)}
	if c.isRecursive(record.Function) {
		rank.Class = api.MaxCallChainLength - record.CallDepth
	} else if record.IsAsync && record.Attempt <= 1 {
		rank.Class = classEvent
	}
	return rank
}

func (c *Coordinator) isRecursive(function string) bool {
	return c.config.Ledger.IsRecursive(function)
}

// countPrecedingWaiters returns the index at which an invocation with rank would join the waiters.
func (q *functionQueue) countPrecedingWaiters(rank *wire.QueueRank) int {
	return sort.Search(len(q.waiters), func(index int) bool { return compareRanks(q.waiters[index].rank, rank) > 0 })
}

func (c *Coordinator) joinQueue(inv *invocation, rank *wire.QueueRank) {
	queue := c.getQueue(inv.key.Function)
	inv.rank = rank
	if queue.waiters = slices.Insert(queue.waiters, queue.countPrecedingWaiters(rank), inv); len(queue.waiters) == 1 || queue.waiters[0] == inv && queue.waiters[1].rank.Class != rank.Class {
		if queue.isThrottled = false; rank.Class != classBacklogEvent {
			queue.deniedSince = time.Time{}
		}
	}
	c.serveQueue(queue)
}

// leaveQueue gives up the position or the permit of inv, if it has one.
func (c *Coordinator) leaveQueue(inv *invocation) {
	switch {
	case inv.rank != nil:
		queue := c.queues[inv.key.Function]
		inv.rank, queue.waiters = nil, slices.DeleteFunc(queue.waiters, func(other *invocation) bool { return other == inv })
	case inv.hasPermit:
		queue := c.queues[inv.key.Function]
		inv.hasPermit = false
		queue.usedCount, queue.isThrottled = queue.usedCount-1, false
		queue.isRequestDue = queue.isRequestDue || queue.hasOtherWaiters && len(queue.waiters) == 0
		c.serveQueue(queue)
	}
}

func (c *Coordinator) serveQueue(queue *functionQueue) {
	if !queue.needsRequest() || c.config.Ledger.IsPaused(queue.function) {
		return
	}
	if version := c.config.Ledger.GetVersion(queue.function); version != nil { // The cap may change while records wait.
		queue.setLimit(version.GetConfig().GetMaxConcurrency())
	}
	for len(queue.waiters) > 0 && (queue.usedCount < queue.usableCount || queue.maxConcurrency == 0) {
		inv := queue.waiters[0]
		inv.yieldsPermit = inv.rank.Class == classBacklogEvent
		inv.rank, queue.waiters = nil, slices.Delete(queue.waiters, 0, 1)
		if queue.maxConcurrency > 0 {
			queue.takePermit(inv)
		}
		if inv.state == stateQueued {
			c.startQueued(inv)
		} else if inv.state == stateSelected {
			c.placeSelected(inv, queue.maxConcurrency)
		} else if inv.admission.maxConcurrency = queue.maxConcurrency; inv.isAtStage(stagePermit) {
			c.placeArrival(inv)
		}
	}
	if queue.isNextAnArrival() && c.hasPreemptibleEvent(queue) {
		c.preemptEvent(queue)
	}
	if queue.needsRequest() && queue.acquisition == nil && !queue.isBackingOff && (!queue.isThrottled || queue.isRequestDue) {
		c.acquirePermits(queue)
	}
}

// enqueueWhenDue continues an invocation whose record is queued. Only a retry is due later.
func (c *Coordinator) enqueueWhenDue(inv *invocation) {
	record := inv.record
	c.setState(inv, stateDelayed)
	isDueTimeKnown, delay := record.RetryUnixNs == 0 || c.env.HasClusterTime(), backlogPollInterval
	if record.RetryUnixNs == unknownRetryUnixNs {
		isDueTimeKnown, delay = true, computeRetryDelay(c.getRetryConfig(record), record.RetryCount-1)
	} else if isDueTimeKnown { // The limit bounds the effect of an earlier leader's wrong clock.
		delay = min(max(time.Unix(0, record.RetryUnixNs).Sub(c.env.GetClusterTime()), 0), api.MaxAsyncRetryDelay)
	}
	c.env.StartTimer(delay, func() {
		switch {
		case !inv.isInState(stateDelayed, record):
		case isDueTimeKnown:
			c.enqueueRecord(inv, c.computeRank(record))
		default:
			c.enqueueWhenDue(inv)
		}
	})
}

func (c *Coordinator) enqueueRecord(inv *invocation, rank *wire.QueueRank) {
	c.setState(inv, stateQueued)
	c.getQueue(inv.key.Function).setLimit(c.config.Ledger.GetCap(inv.record))
	c.joinQueue(inv, rank)
}

func (c *Coordinator) startQueued(inv *invocation) {
	if isWaitingRetry(inv.record) && c.env.GetSpaceShortage(inv.key.Function, SpaceForStart) != "" {
		c.postponeRetry(inv, c.env.Now())
		return
	}
	c.setState(inv, stateStarting)
	c.findSlot(inv)
}

// yieldPermit returns an invocation that cannot start to the end of its class, so that others may use its permit.
func (c *Coordinator) yieldPermit(inv *invocation) {
	record := inv.record
	c.setState(inv, stateQueued)
	c.leaveQueue(inv)
	c.env.StartTimer(maxProbeDelay, func() {
		if inv.isInState(stateQueued, record) {
			c.enqueueRecord(inv, &wire.QueueRank{Class: c.computeRank(record).Class, DueUnixNs: c.env.GetClusterTime().UnixNano()})
		}
	})
}

// findLongQueue returns function, or one that it can reach, if that has a long queue, and otherwise "".
func (c *Coordinator) findLongQueue(function string) string {
	if c.longQueueCount == 0 {
		return ""
	}
	for _, reached := range append(c.config.Ledger.ListCallees(function), function) {
		if queue := c.queues[reached]; queue != nil && queue.length >= longQueueLength {
			return reached
		}
	}
	return ""
}

func (c *Coordinator) getDepthLength(function string, callDepth uint32) int {
	if queue := c.queues[function]; queue != nil {
		return queue.depthLengths[callDepth]
	}
	return 0
}
