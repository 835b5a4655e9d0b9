package coordinator

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxTokenWaiterCount bounds the position of an arrival in a queue, as does the cap itself.
	maxTokenWaiterCount = 256
	// Each consecutive denial adds tokenRetryStep to the delay before the next request to the owner.
	// The first retry is immediate, because a denial may only mean that a token was in transit.
	tokenRetryStep     = time.Millisecond
	maxTokenRetryDelay = 8 * time.Millisecond
	// capVerdictLifetime is how long the owner's last answer explains refusals.
	capVerdictLifetime = time.Second
)

// tokenPool is this shard's share of one function's concurrency cap. An invocation holds a token
// from its admission, or from its turn in the queue, until its result, its retry or its suspension commits.
//
// The pool never uses more than the owner has recorded for this shard. The owner lowers that
// number only on a statement of this shard, and no statement is below usedCount or usableCount. A
// new leader starts with the inherited records as usedCount and nothing usable, so no clock or
// lease expiry is involved; its predecessor's idle tokens are recalled when another shard needs them.
// Invocations from before a function's cap exceed that number until the shard has declared them.
type tokenPool struct {
	// maxConcurrency is the cap under which usableCount was granted.
	maxConcurrency uint32
	usableCount    uint32
	usedCount      uint32
	// acquisition is the request to the owner that is in flight, or nil. isGrantVoid is set once a later statement
	// has contradicted it.
	acquisition  *wire.AcquireTokensRequest
	isGrantVoid  bool
	isBackingOff bool
	retryDelay   time.Duration
	// capReachedAt is the time of the owner's last answer if that has found the cap reached, and otherwise zero.
	capReachedAt time.Time
	// hasSentRanks is set while the owner may keep tokens for the ranks of the last request. The next one replaces them.
	hasSentRanks bool
}

func (pool *tokenPool) takeToken(inv *invocation) {
	pool.usedCount++
	inv.hasToken = true
}

// requestToken continues the admission of inv once it has a token. It waits until the admission expires, except that a call
// behind queued ones is accepted at once.
func (c *Coordinator) requestToken(inv *invocation) {
	queue, state := c.getQueue(inv.key.Function), inv.admission
	state.stage, state.maxConcurrency = stageToken, state.version.Config.MaxConcurrency
	queue.setLimit(state.maxConcurrency)
	switch {
	case inv.isNested:
		if c.joinQueue(inv, c.computeRank(state.draft)); inv.rank != nil && queue.waiters[0].state == stateQueued {
			c.acceptInvocation(inv, nil)
		}
	case queue.countPrecedingWaiters(arrivalRank) >= int(min(state.maxConcurrency, maxTokenWaiterCount)):
		c.refuseForTokens(inv, queue, queue.countPrecedingWaiters(arrivalRank))
	default:
		c.joinQueue(inv, arrivalRank)
	}
}

func (pool *tokenPool) setLimit(maxConcurrency uint32) {
	if maxConcurrency != pool.maxConcurrency {
		pool.maxConcurrency, pool.usableCount = maxConcurrency, 0
	}
}

// refuseForTokens names the cap only if that is known to be reached, counting the waiters that precede inv.
func (c *Coordinator) refuseForTokens(inv *invocation, queue *functionQueue, precedingCount int) {
	if queue.usedCount+uint32(precedingCount) < queue.maxConcurrency && c.env.Now().Sub(queue.capReachedAt) >= capVerdictLifetime {
		c.refuseInvocation(inv, causeTokenDelay, nil)
	} else {
		c.refuseInvocation(inv, causeConcurrency, nil)
	}
}

// acquireTokens asks for the arrivals' tokens only if nothing waits ahead of them.
func (c *Coordinator) acquireTokens(queue *functionQueue) {
	limit, usedCount := queue.maxConcurrency, queue.usedCount
	var ranks []*wire.QueueRank
	for _, inv := range queue.waiters[:min(len(queue.waiters), int(limit), maxTokenWaiterCount)] {
		if inv.rank == arrivalRank {
			break
		}
		ranks = append(ranks, inv.rank)
	}
	neededCount := usedCount + uint32(cmp.Or(len(ranks), queue.countPrecedingWaiters(arrivalRank)))
	queue.usableCount, queue.isGrantVoid = min(queue.usableCount, usedCount), false
	queue.acquisition = &wire.AcquireTokensRequest{
		Function: queue.function, MaxConcurrency: limit, Holding: c.stateHolding(usedCount), NeededCount: neededCount, Ranks: ranks,
	}
	c.env.AcquireTokens(queue.acquisition, func(grant *wire.TokenGrant) {
		grantedCount := grant.GetCount()
		if queue.acquisition, queue.capReachedAt = nil, (time.Time{}); grant.GetIsCapReached() {
			queue.capReachedAt = c.env.Now()
		}
		if queue.maxConcurrency == limit && !queue.isGrantVoid {
			queue.usableCount = max(queue.usableCount, grantedCount)
		}
		if grantedCount > usedCount {
			queue.retryDelay = 0
		}
		if queue.hasSentRanks = len(ranks) > 0 && grantedCount < neededCount; grantedCount < neededCount {
			c.delayNextAcquisition(queue)
		}
		c.serveQueue(queue)
	})
}

func (c *Coordinator) delayNextAcquisition(queue *functionQueue) {
	queue.isBackingOff = true
	c.env.StartTimer(queue.retryDelay, func() {
		queue.isBackingOff = false
		if len(queue.waiters) == 0 {
			queue.retryDelay = 0
		}
		c.serveQueue(queue)
	})
	queue.retryDelay = min(queue.retryDelay+tokenRetryStep, maxTokenRetryDelay)
}

// RecallTokens gives up a function's idle tokens and returns the statement of what remains. While a request to the
// owner is in flight it makes no statement, which would contradict the grant, unless the recall outranks that request.
func (c *Coordinator) RecallTokens(request *wire.RecallTokensRequest) *wire.TokenHolding {
	switch pool := &c.getQueue(request.Function).tokenPool; {
	case request.IncludesUsed && len(pool.acquisition.GetRanks()) == 0:
		return c.surrenderTokens(pool)
	case pool.acquisition != nil:
		return &wire.TokenHolding{Count: pool.usedCount}
	default:
		pool.usableCount = min(pool.usableCount, pool.usedCount)
		return c.stateHolding(pool.usedCount)
	}
}

// surrenderTokens makes the next invocation ask the owner.
func (c *Coordinator) surrenderTokens(pool *tokenPool) *wire.TokenHolding {
	pool.usableCount, pool.isGrantVoid = 0, true
	return c.stateHolding(pool.usedCount)
}

// CountUncappedInvocations follows a change of a function. If it has a cap, the invocations that were admitted without
// one take tokens, and the result is the statement that the owner must commit before the change is acknowledged.
// The result is nil if there are no such invocations.
func (c *Coordinator) CountUncappedInvocations(function string) *wire.TokenHolding {
	if c.config.Ledger.GetVersion(function).GetConfig().GetMaxConcurrency() == 0 {
		return nil
	}
	pool, isUndeclared := &c.getQueue(function).tokenPool, false
	for key, inv := range c.invocations {
		isRunnable := inv.isAtStage(stageProposal) && inv.rank == nil || inv.state.needsToken()
		if key.Function != function || !isRunnable {
			continue
		}
		// An earlier leader may have counted the invocation, and then have failed to declare it.
		isUndeclared = isUndeclared || !inv.hasToken || inv.record != nil && (inv.record.Assignment > 1 || inv.record.Version.GetConfig().GetMaxConcurrency() == 0)
		if !inv.hasToken {
			pool.takeToken(inv)
		}
	}
	if !isUndeclared {
		return nil
	}
	return c.surrenderTokens(pool)
}

func (c *Coordinator) stateHolding(count uint32) *wire.TokenHolding {
	c.tokenSequence++
	return &wire.TokenHolding{Shard: c.config.Shard, Term: c.config.Term, Sequence: c.tokenSequence, Count: count}
}
