package coordinator

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxTokenWaiterCount bounds a pool's queue, as does the cap itself.
	maxTokenWaiterCount = 256
	// Each consecutive denial adds tokenRetryStep to the delay before the next request to the owner.
	// The first retry is immediate, because a denial may only mean that a token was in transit.
	tokenRetryStep     = time.Millisecond
	maxTokenRetryDelay = 8 * time.Millisecond
	// capVerdictLifetime is how long the owner's last answer explains refusals.
	capVerdictLifetime = time.Second
)

// tokenPool is this shard's share of one function's concurrency cap. An invocation holds a token
// from admission until its result commits.
//
// The pool never uses more than the owner has recorded for this shard. The owner lowers that
// number only on a statement of this shard, and no statement is below usedCount or usableCount. A
// new leader starts with the inherited records as usedCount and nothing usable, so no clock or
// lease expiry is involved; its predecessor's idle tokens are recalled when another shard needs them.
// Invocations from before a function's cap exceed that number until the shard has declared them.
type tokenPool struct {
	function string
	// maxConcurrency is the cap under which usableCount was granted.
	maxConcurrency uint32
	usableCount    uint32
	usedCount      uint32
	// waiters has the urgent ones first.
	waiters []*invocation
	// acquisition is the request to the owner that is in flight, or nil. isGrantVoid is set once a later statement
	// has contradicted it.
	acquisition  *wire.AcquireTokensRequest
	isGrantVoid  bool
	isBackingOff bool
	retryDelay   time.Duration
	// capReachedAt is the time of the owner's last answer if that has found the cap reached, and otherwise zero.
	capReachedAt time.Time

	// reservations maps the ID of a call that a rerun is about to make to the holder that keeps a token for it.
	reservations map[string]*invocation
	// holders is the set that usedCount counts. hasStalledHolder is the verdict of the check that began at checkedAt.
	holders          map[*invocation]struct{}
	hasStalledHolder bool
	checkedAt        time.Time
	// remoteStallAt is the time of the last answer to an urgent request if that has found a stalled holder, and otherwise zero.
	remoteStallAt time.Time
}

// isUrgent reports whether inv gets a token before new arrivals.
func (inv *invocation) isUrgent() bool {
	return inv.admission == nil || inv.isNested && !inv.admission.reservesToken
}

func (pool *tokenPool) countUrgentWaiters() int {
	return sort.Search(len(pool.waiters), func(index int) bool { return !pool.waiters[index].isUrgent() })
}

// findWaiterIndex returns the number of waiters that precede inv if it joins them.
func (pool *tokenPool) findWaiterIndex(inv *invocation) int {
	if inv.isUrgent() {
		return pool.countUrgentWaiters()
	}
	return len(pool.waiters)
}

func (c *Coordinator) getTokenPool(function string) *tokenPool {
	pool := c.tokenPools[function]
	if pool == nil {
		pool = &tokenPool{function: function, holders: map[*invocation]struct{}{}, reservations: map[string]*invocation{}}
		c.tokenPools[function] = pool
	}
	return pool
}

func (pool *tokenPool) takeToken(inv *invocation) {
	pool.usedCount++
	pool.holders[inv] = struct{}{}
	inv.pool = pool
}

func (c *Coordinator) returnToken(inv *invocation) {
	if pool := inv.pool; pool != nil {
		inv.pool = nil
		pool.usedCount--
		delete(pool.holders, inv)
		c.serveTokenWaiters(pool)
	}
}

// requestToken continues the admission of inv once it has a token. It waits until the admission expires.
func (c *Coordinator) requestToken(inv *invocation) {
	pool := c.getTokenPool(inv.key.Function)
	limit := inv.admission.version.Config.MaxConcurrency
	pool.setLimit(limit)
	if c.takeReservedToken(pool, inv) {
		c.placeArrival(inv)
		return
	}
	index := pool.findWaiterIndex(inv)
	if index >= int(min(limit, maxTokenWaiterCount)) {
		c.refuseForTokens(inv, pool, index)
		return
	}
	inv.admission.stage = stageToken
	pool.waiters = slices.Insert(pool.waiters, index, inv)
	c.serveTokenWaiters(pool)
}

// requestTokenForRecord finds a slot for a restored or retried invocation once it has a token. It waits without a
// time limit, ahead of all arrivals.
func (c *Coordinator) requestTokenForRecord(inv *invocation) {
	pool := c.getTokenPool(inv.key.Function)
	pool.setLimit(c.getCap(inv.record))
	pool.waiters = slices.Insert(pool.waiters, pool.findWaiterIndex(inv), inv)
	c.serveTokenWaiters(pool)
}

// getCap returns the function's current cap, or the record's own if the function has been deleted.
func (c *Coordinator) getCap(record *wire.LedgerRecord) uint32 {
	return cmp.Or(c.config.Ledger.GetVersion(record.Function), record.Version).GetConfig().GetMaxConcurrency()
}

func (pool *tokenPool) setLimit(maxConcurrency uint32) {
	if maxConcurrency != pool.maxConcurrency {
		pool.maxConcurrency, pool.usableCount = maxConcurrency, 0
		clear(pool.reservations) // Their timers return the tokens.
	}
}

func (c *Coordinator) refuseTokenWaiter(inv *invocation) {
	pool := c.tokenPools[inv.key.Function]
	pool.waiters = slices.DeleteFunc(pool.waiters, func(other *invocation) bool { return other == inv })
	if inv.isUrgent() { // Until the call is repeated, the owner keeps the next token from this shard's arrivals too.
		pool.usableCount = 0
	}
	c.refuseForTokens(inv, pool, 0)
}

// refuseForTokens names the cap only if that is known to be reached, counting the waiters that precede inv.
func (c *Coordinator) refuseForTokens(inv *invocation, pool *tokenPool, precedingCount int) {
	switch {
	case pool.usedCount+uint32(precedingCount) < pool.maxConcurrency && c.env.Now().Sub(pool.capReachedAt) >= capVerdictLifetime:
		c.refuseInvocation(inv, causeTokenDelay, nil)
	case inv.isNested && c.isCapStalled(pool):
		c.refuseInvocation(inv, causeStalledCap, nil)
	case inv.admission.isCyclicProbe: // The holders run, and may wait for the sender's result.
		c.refuseInvocation(inv, causeProbe, nil)
	default:
		c.refuseInvocation(inv, causeConcurrency, nil)
	}
}

func (c *Coordinator) serveTokenWaiters(pool *tokenPool) {
	if len(pool.waiters) == 0 {
		return
	}
	if version := c.config.Ledger.GetVersion(pool.function); version != nil { // The cap may change while records wait.
		pool.setLimit(version.GetConfig().GetMaxConcurrency())
	}
	for len(pool.waiters) > 0 && (pool.usedCount < pool.usableCount || pool.maxConcurrency == 0) {
		inv := pool.waiters[0]
		pool.waiters = slices.Delete(pool.waiters, 0, 1)
		pool.takeToken(inv)
		if inv.admission == nil {
			c.leaveAssignment(inv)
			continue
		}
		inv.admission.maxConcurrency = pool.maxConcurrency
		c.placeArrival(inv)
	}
	if len(pool.waiters) > 0 && pool.acquisition == nil && !pool.isBackingOff {
		c.acquireTokens(pool)
	}
}

func (c *Coordinator) acquireTokens(pool *tokenPool) {
	limit := pool.maxConcurrency
	urgentCount := pool.countUrgentWaiters()
	neededCount := pool.usedCount + uint32(cmp.Or(urgentCount, len(pool.waiters)))
	pool.isGrantVoid = false
	pool.acquisition = &wire.AcquireTokensRequest{
		Function:       pool.function,
		MaxConcurrency: limit,
		Holding:        c.stateHolding(pool.usedCount),
		NeededCount:    neededCount,
		IsUrgent:       urgentCount > 0,
	}
	c.env.AcquireTokens(pool.acquisition, func(grant *wire.TokenGrant) {
		grantedCount := grant.GetCount()
		if pool.acquisition, pool.capReachedAt = nil, (time.Time{}); grant.GetIsCapReached() {
			pool.capReachedAt = c.env.Now()
		}
		if grant.GetHasStalledHolder() {
			pool.remoteStallAt = c.env.Now()
		} else if urgentCount > 0 {
			pool.remoteStallAt = time.Time{}
		}
		if pool.maxConcurrency == limit && !pool.isGrantVoid {
			pool.usableCount = max(pool.usableCount, grantedCount)
		}
		if grantedCount < neededCount {
			c.delayNextAcquisition(pool)
		} else {
			pool.retryDelay = 0
		}
		c.serveTokenWaiters(pool)
	})
}

func (c *Coordinator) delayNextAcquisition(pool *tokenPool) {
	pool.isBackingOff = true
	c.env.StartTimer(pool.retryDelay, func() {
		pool.isBackingOff = false
		if len(pool.waiters) == 0 {
			pool.retryDelay = 0
		}
		c.serveTokenWaiters(pool)
	})
	pool.retryDelay = min(pool.retryDelay+tokenRetryStep, maxTokenRetryDelay)
}

// RecallTokens gives up a function's idle tokens and returns the statement of what remains. While a request to the
// owner is in flight it makes no statement, which would contradict the grant, unless the recall outranks that request.
func (c *Coordinator) RecallTokens(request *wire.RecallTokensRequest) (statement *wire.TokenHolding) {
	pool := c.getTokenPool(request.Function)
	switch {
	case request.IncludesUsed && !pool.acquisition.GetIsUrgent():
		statement = c.surrenderTokens(pool)
	case pool.acquisition != nil:
		statement = &wire.TokenHolding{Count: pool.usedCount}
	default:
		pool.usableCount = min(pool.usableCount, pool.usedCount)
		statement = c.stateHolding(pool.usedCount)
	}
	statement.HasStalledHolder = request.IncludesUsed && c.hasStalledHolder(pool)
	return statement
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
	pool, isUndeclared := c.getTokenPool(function), false
	for key, inv := range c.invocations {
		isRunnable := inv.isAtStage(stageProposal) || inv.record != nil && (!inv.record.NeedsToken || inv.run.isLeaving)
		if key.Function != function || !isRunnable {
			continue
		}
		// An earlier leader may have counted the invocation, and then have failed to declare it.
		isUndeclared = isUndeclared || inv.pool == nil || inv.record != nil && (inv.record.RetryCount > 0 || inv.record.Version.GetConfig().GetMaxConcurrency() == 0)
		if inv.pool == nil {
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
