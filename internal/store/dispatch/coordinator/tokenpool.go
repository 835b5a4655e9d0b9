package coordinator

import (
	"cmp"
	"slices"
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
)

// tokenPool is this shard's share of one function's concurrency cap. An invocation holds a token
// from admission until its result commits.
//
// The pool never uses more than the owner has recorded for this shard. The owner lowers that
// number only on a statement of this shard, and no statement is below usedCount or usableCount. A
// new leader starts with the inherited records as usedCount and nothing usable, so no clock or
// lease expiry is involved; its predecessor's idle tokens are recalled when another shard needs them.
type tokenPool struct {
	function string
	// maxConcurrency is the cap under which usableCount was granted.
	maxConcurrency uint32
	usableCount    uint32
	usedCount      uint32
	waiters        []*invocation
	isAcquiring    bool
	isBackingOff   bool
	retryDelay     time.Duration
}

func (c *Coordinator) getTokenPool(function string) *tokenPool {
	pool := c.tokenPools[function]
	if pool == nil {
		pool = &tokenPool{function: function}
		c.tokenPools[function] = pool
	}
	return pool
}

func (pool *tokenPool) takeToken(inv *invocation) {
	pool.usedCount++
	inv.pool = pool
}

func (c *Coordinator) returnToken(inv *invocation) {
	if pool := inv.pool; pool != nil {
		inv.pool = nil
		pool.usedCount--
		c.serveTokenWaiters(pool)
	}
}

// requestToken continues the admission of inv once it has a token. It waits until the admission expires.
func (c *Coordinator) requestToken(inv *invocation) {
	pool := c.getTokenPool(inv.key.Function)
	limit := inv.admission.version.Config.MaxConcurrency
	pool.setLimit(limit)
	if len(pool.waiters) >= int(min(limit, maxTokenWaiterCount)) {
		c.refuseInvocation(inv, causeConcurrency, nil)
		return
	}
	inv.admission.stage = stageToken
	pool.waiters = append(pool.waiters, inv)
	c.serveTokenWaiters(pool)
}

// requestTokenForRecord finds a slot for a restored or retried invocation once it has a token. It waits without a
// time limit, ahead of all arrivals.
func (c *Coordinator) requestTokenForRecord(inv *invocation) {
	pool := c.getTokenPool(inv.key.Function)
	currentVersion := c.config.Ledger.GetVersion(inv.key.Function)
	pool.setLimit(cmp.Or(currentVersion.GetConfig().GetMaxConcurrency(), inv.record.Version.Config.MaxConcurrency))
	pool.waiters = append(pool.waiters, inv)
	c.serveTokenWaiters(pool)
}

func (pool *tokenPool) setLimit(maxConcurrency uint32) {
	if maxConcurrency != pool.maxConcurrency {
		pool.maxConcurrency, pool.usableCount = maxConcurrency, 0
	}
}

func (c *Coordinator) refuseTokenWaiter(inv *invocation) {
	pool := c.tokenPools[inv.key.Function]
	pool.waiters = slices.DeleteFunc(pool.waiters, func(other *invocation) bool { return other == inv })
	c.refuseInvocation(inv, causeConcurrency, nil)
}

func (c *Coordinator) serveTokenWaiters(pool *tokenPool) {
	for len(pool.waiters) > 0 && pool.usedCount < pool.usableCount {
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
	if len(pool.waiters) > 0 && !pool.isAcquiring && !pool.isBackingOff {
		c.acquireTokens(pool)
	}
}

func (c *Coordinator) acquireTokens(pool *tokenPool) {
	limit := pool.maxConcurrency
	neededCount := pool.usedCount + uint32(len(pool.waiters))
	pool.isAcquiring = true
	c.env.AcquireTokens(&wire.AcquireTokensRequest{
		Function:       pool.function,
		MaxConcurrency: limit,
		Holding:        c.stateHolding(pool.usedCount),
		NeededCount:    neededCount,
	}, func(grantedCount uint32) {
		pool.isAcquiring = false
		if pool.maxConcurrency == limit {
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

// RecallTokens gives up a function's idle tokens and returns the statement of what remains. While
// a request to the owner is in flight it makes no statement, which would contradict the grant.
func (c *Coordinator) RecallTokens(function string) *wire.TokenHolding {
	pool := c.getTokenPool(function)
	if pool.isAcquiring {
		return &wire.TokenHolding{}
	}
	pool.usableCount = min(pool.usableCount, pool.usedCount)
	return c.stateHolding(pool.usedCount)
}

func (c *Coordinator) stateHolding(count uint32) *wire.TokenHolding {
	c.tokenSequence++
	return &wire.TokenHolding{Shard: c.config.Shard, Term: c.config.Term, Sequence: c.tokenSequence, Count: count}
}
