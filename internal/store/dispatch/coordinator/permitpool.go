package coordinator

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxPermitWaiterCount bounds the position of an arrival in a queue, as does the cap itself.
	maxPermitWaiterCount = 256
	// Each consecutive denial adds permitRetryStep to the delay before the next request to the owner.
	// The first retry is immediate, because a denial may only mean that a permit was in transit.
	permitRetryStep     = time.Millisecond
	maxPermitRetryDelay = 8 * time.Millisecond
	// permitWaitFactor is explained at throttleAcquisition.
	permitWaitFactor = 3
	// capVerdictLifetime is how long the owner's last answer explains refusals.
	capVerdictLifetime = time.Second
)

// permitPool is this shard's share of one function's concurrency cap. An invocation holds a permit
// from its admission, or from its turn in the queue, until its result, its retry or its suspension commits.
//
// The pool never uses more than the owner has recorded for this shard. The owner lowers that
// number only on a statement of this shard, and no statement is below usedCount or usableCount. A
// new leader starts with the inherited records as usedCount and nothing usable, so no clock or
// lease expiry is involved; its predecessor's idle permits are recalled when another shard needs them.
// Invocations from before a function's cap exceed that number until the shard has declared them.
type permitPool struct {
	// maxConcurrency is the cap under which usableCount was granted.
	maxConcurrency uint32
	usableCount    uint32
	usedCount      uint32
	// acquisition is the request to the owner that is in flight, or nil. isGrantVoid is set once a later statement
	// has contradicted it.
	acquisition  *wire.AcquirePermitsRequest
	isGrantVoid  bool
	isBackingOff bool
	retryDelay   time.Duration
	// isThrottled holds the next request, as throttleAcquisition describes. The pool waits in each throttle of polls at most once.
	isThrottled bool
	polls       map[*throttle]struct{}
	// deniedSince is the first denial since the pool's waiters last advanced, and pollTime is that of its own timer.
	deniedSince, pollTime time.Time
	// capReachedAt is the time of the owner's last answer if that has found the cap reached, and otherwise zero.
	capReachedAt time.Time
	// hasSentRanks is set while the owner may keep permits for the ranks of the last request. The next one replaces them.
	hasSentRanks bool
	// hasOtherWaiters is set while another shard is known to wait for a permit.
	hasOtherWaiters bool
	// isRequestDue overrides isThrottled until the next request, also if one is in flight. It is set when the owner announces a
	// free permit, and when a permit becomes idle with hasOtherWaiters, so that no permit stays idle until a poll.
	isRequestDue bool
}

// needsRequest reports whether there is anything to ask or tell the owner.
func (queue *functionQueue) needsRequest() bool {
	return len(queue.waiters) > 0 || queue.hasSentRanks || queue.isRequestDue
}

func (pool *permitPool) takePermit(inv *invocation) {
	pool.usedCount++
	inv.hasPermit = true
}

// requestPermit continues the admission of inv once it has a permit. It waits until expireAdmission ends that, except that a call
// behind queued ones is accepted at once.
func (c *Coordinator) requestPermit(inv *invocation) {
	queue, state := c.getQueue(inv.key.Function), inv.admission
	state.stage, state.maxConcurrency = stagePermit, state.version.Config.MaxConcurrency
	queue.setLimit(state.maxConcurrency)
	switch precedingCount := queue.countPrecedingWaiters(arrivalRank); {
	case inv.isNested:
		if c.joinQueue(inv, c.computeRank(state.draft)); inv.rank != nil && queue.waiters[0].state == stateQueued {
			c.acceptInvocation(inv, nil)
		}
	case precedingCount < int(min(state.maxConcurrency, maxPermitWaiterCount)):
		c.joinQueue(inv, arrivalRank)
	case c.isCapReached(queue, precedingCount):
		c.refuseInvocation(inv, causeConcurrency, nil)
	default:
		c.refuseInvocation(inv, causePermitQueue, nil)
	}
}

func (pool *permitPool) setLimit(maxConcurrency uint32) {
	if maxConcurrency != pool.maxConcurrency {
		pool.maxConcurrency, pool.usableCount = maxConcurrency, 0
	}
}

// isCapReached reports whether that is known, counting precedingCount waiters.
func (c *Coordinator) isCapReached(queue *functionQueue, precedingCount int) bool {
	return queue.usedCount+uint32(precedingCount) >= queue.maxConcurrency || c.env.Now().Sub(queue.capReachedAt) < capVerdictLifetime
}

// acquirePermits asks for the arrivals' permits only if nothing waits ahead of them.
func (c *Coordinator) acquirePermits(queue *functionQueue) {
	limit, usedCount := queue.maxConcurrency, queue.usedCount
	var ranks []*wire.QueueRank
	for _, inv := range queue.waiters[:min(len(queue.waiters), int(limit), maxPermitWaiterCount)] {
		if inv.rank == arrivalRank {
			break
		}
		ranks = append(ranks, inv.rank)
	}
	neededCount := usedCount + uint32(cmp.Or(len(ranks), queue.countPrecedingWaiters(arrivalRank)))
	queue.usableCount, queue.isGrantVoid, queue.isRequestDue = min(queue.usableCount, usedCount), false, false
	queue.acquisition = &wire.AcquirePermitsRequest{
		Function: queue.function, MaxConcurrency: limit, Holding: c.stateHolding(usedCount), NeededCount: neededCount, Ranks: ranks,
	}
	c.env.AcquirePermits(queue.acquisition, func(grant *wire.PermitGrant) {
		grantedCount := grant.GetCount()
		queue.hasOtherWaiters = grant.GetHasOtherWaiters()
		if queue.acquisition, queue.capReachedAt = nil, (time.Time{}); grant.GetIsCapReached() {
			queue.capReachedAt = c.env.Now()
		}
		if queue.maxConcurrency == limit && !queue.isGrantVoid {
			queue.usableCount = max(queue.usableCount, grantedCount)
		}
		// An event advances only when it starts, because it returns its permit if it finds no slot.
		if grantedCount > usedCount && !queue.isNextAnEvent() {
			queue.retryDelay, queue.deniedSince = 0, time.Time{}
		}
		if queue.hasSentRanks = len(ranks) > 0 && grantedCount < neededCount; grantedCount < neededCount {
			c.delayNextAcquisition(queue)
		}
		c.serveQueue(queue)
	})
}

func (c *Coordinator) delayNextAcquisition(queue *functionQueue) {
	if queue.deniedSince.IsZero() {
		queue.deniedSince = c.env.Now()
	}
	if queue.isNextAnEvent() {
		c.throttleAcquisition(queue)
		return
	}
	queue.isBackingOff = true
	usedCount, isLongWait := queue.usedCount, queue.retryDelay == maxPermitRetryDelay
	c.env.StartTimer(queue.retryDelay, func() {
		queue.isBackingOff = false
		if len(queue.waiters) == 0 {
			queue.retryDelay = 0
		} else if isLongWait && queue.usedCount >= usedCount && queue.waiters[0].rank != arrivalRank {
			c.throttleAcquisition(queue)
		}
		c.serveQueue(queue)
	})
	queue.retryDelay = min(queue.retryDelay+permitRetryStep, maxPermitRetryDelay)
}

func (queue *functionQueue) isNextAnArrival() bool {
	return len(queue.waiters) > 0 && queue.waiters[0].rank == arrivalRank
}

func (queue *functionQueue) isNextAnEvent() bool {
	return len(queue.waiters) > 0 && queue.waiters[0].rank.Class == classBacklogEvent
}

// throttleAcquisition holds the next request until the pool's turn among all of the shard's waiting functions. So that a function with
// short runs need not wait for all of those, it gets a turn in another throttle whenever its wait has grown by permitWaitFactor.
func (c *Coordinator) throttleAcquisition(queue *functionQueue) {
	if queue.isThrottled = true; queue.isNextAnEvent() {
		c.schedulePermitPoll(queue, &c.eventPermitPolls)
	} else {
		c.schedulePermitPoll(queue, &c.callPermitPolls)
	}
	delay := (permitWaitFactor - 1) * max(permitRetryStep, c.env.Now().Sub(cmp.Or(queue.deniedSince, c.env.Now())))
	if pollTime := c.env.Now().Add(delay); queue.pollTime.IsZero() || pollTime.Before(queue.pollTime) {
		queue.pollTime = pollTime
		c.env.StartTimer(delay, func() {
			if queue.pollTime.Equal(pollTime) {
				queue.pollTime = time.Time{}
				c.schedulePermitPoll(queue, &c.recentPermitPolls)
			}
		})
	}
}

func (c *Coordinator) schedulePermitPoll(queue *functionQueue, polls *throttle) {
	if _, isScheduled := queue.polls[polls]; isScheduled || !queue.isThrottled {
		return
	}
	queue.polls[polls] = struct{}{}
	c.schedulePoll(polls, queue.function, 0, func() {
		delete(queue.polls, polls)
		queue.isThrottled = false
		c.serveQueue(queue)
	})
}

// RecallPermits gives up a function's idle permits and returns the statement of what remains. While a request to the
// owner is in flight it makes no statement, which would contradict the grant, unless the recall outranks that request.
func (c *Coordinator) RecallPermits(request *wire.RecallPermitsRequest) *wire.PermitHolding {
	queue := c.getQueue(request.Function)
	switch pool := &queue.permitPool; {
	case request.AnnouncesFreePermit:
		pool.isRequestDue = true
		c.serveQueue(queue)
		return &wire.PermitHolding{}
	case request.IncludesUsed && len(pool.acquisition.GetRanks()) == 0 && (!request.IsForEvent || !queue.isNextAnArrival()):
		pool.hasOtherWaiters = true
		return c.surrenderPermits(pool)
	case !request.IncludesUsed && pool.usableCount <= pool.usedCount && c.hasPreemptibleEvent(queue): // The recall is for an arrival.
		pool.usableCount = 0
		c.preemptEvent(queue)
		return c.surrenderPermits(pool)
	case pool.acquisition != nil:
		return &wire.PermitHolding{Count: pool.usedCount}
	default:
		pool.usableCount = min(pool.usableCount, pool.usedCount)
		return c.stateHolding(pool.usedCount)
	}
}

// surrenderPermits makes the next invocation ask the owner.
func (c *Coordinator) surrenderPermits(pool *permitPool) *wire.PermitHolding {
	pool.usableCount, pool.isGrantVoid = 0, true
	return c.stateHolding(pool.usedCount)
}

// CountUncappedInvocations follows a change of a function. If it has a cap, the invocations that were admitted without
// one take permits, and the result is the statement that the owner must commit before the change is acknowledged.
// The result is nil if there are no such invocations.
func (c *Coordinator) CountUncappedInvocations(function string) *wire.PermitHolding {
	if c.config.Ledger.GetVersion(function).GetConfig().GetMaxConcurrency() == 0 {
		return nil
	}
	pool, isUndeclared := &c.getQueue(function).permitPool, false
	for key, inv := range c.invocations {
		isRunnable := inv.isAtStage(stageProposal) && inv.rank == nil || inv.state.needsPermit()
		if key.Function != function || !isRunnable {
			continue
		}
		// An earlier leader may have counted the invocation, and then have failed to declare it.
		isUndeclared = isUndeclared || !inv.hasPermit || inv.record != nil && (inv.record.Assignment > 1 || inv.record.Version.GetConfig().GetMaxConcurrency() == 0)
		if !inv.hasPermit {
			pool.takePermit(inv)
		}
	}
	if !isUndeclared {
		return nil
	}
	return c.surrenderPermits(pool)
}

func (c *Coordinator) stateHolding(count uint32) *wire.PermitHolding {
	c.permitSequence++
	return &wire.PermitHolding{Shard: c.config.Shard, Term: c.config.Term, Sequence: c.permitSequence, Count: count}
}
