package coordinator

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// permitDemandLifetime outlasts a recall that gets no answer. A shard withdraws its demand, unless its leader has changed.
const permitDemandLifetime = 500 * time.Millisecond

// permitDemand is what one shard's last request did not get. The owner grants those permits to no higher rank until expiresAt.
type permitDemand struct {
	ranks     []*wire.QueueRank
	expiresAt time.Time
	// isNotified is set once announceFreePermits has told the shard. Until then the demand is kept beyond expiresAt.
	isNotified bool
}

// uncommittedAccount is what the owner of a cap knows beyond the ledger's account. Concurrent requests share it, so that they
// neither count on the same idle permit nor recall one that is known to be idle.
type uncommittedAccount struct {
	// statements holds the last answer of each shard to a recall. Each grant commits them.
	statements ledger.Holdings
	// grants holds the expected outcome of the grants that are being committed.
	grants []*wire.PermitHolding
}

func (c *Coordinator) getExpectedHoldings(function string) ledger.Holdings {
	holdings, account := c.config.Ledger.GetHoldings(function), &c.getQueue(function).uncommitted
	for _, holding := range slices.Concat(account.statements, account.grants) {
		holdings, _ = holdings.Merge(holding)
	}
	if !c.mayLackGrants(function) {
		return holdings
	}
	// A shard may hold every permit until it has made a statement in this term.
	var assumed ledger.Holdings
	for index := range c.env.GetShardCount() {
		holding := &wire.PermitHolding{Shard: uint32(index + 1), Count: math.MaxUint32}
		if isOfShard := func(held *wire.PermitHolding) bool { return held.Shard == holding.Shard }; slices.ContainsFunc(account.statements, isOfShard) {
			holding = holdings[slices.IndexFunc(holdings, isOfShard)]
		}
		assumed = append(assumed, holding)
	}
	return assumed
}

// mayLackGrants reports whether an accepted loss of this shard's writes may have taken grants from the function's account.
func (c *Coordinator) mayLackGrants(function string) bool {
	return c.config.Ledger.GetAccountLossTerm(function) < c.env.GetLossTerm()
}

// permitRecall is the owner's state for one request that needs other shards' idle permits.
type permitRecall struct {
	request *wire.AcquirePermitsRequest
	// holdings is the result of getExpectedHoldings at the last decision.
	holdings     ledger.Holdings
	pendingCount int
	// usedCount sums the permits in use in the shards that have answered.
	usedCount uint32
	// reply is nil once the request is decided.
	reply func(*wire.PermitGrant)
}

// GrantPermits answers a shard's request for permits of a function whose cap this shard owns. The
// ledger computes the grant; the checks here order the shards, and avoid recalls and commits that cannot help.
func (c *Coordinator) GrantPermits(request *wire.AcquirePermitsRequest, reply func(*wire.PermitGrant)) {
	maps.DeleteFunc(c.getQueue(request.Function).demands, func(_ uint32, demand permitDemand) bool {
		return demand.isNotified && c.env.Now().After(demand.expiresAt)
	})
	recall := &permitRecall{request: request, holdings: c.getExpectedHoldings(request.Function), reply: reply}
	// Every shard with a queue polls the owner, so only the one that is next causes recalls.
	if _, isSufficient := c.countGrantable(recall); !isSufficient && c.countPrecedingDemand(request, 0) == 0 {
		for _, held := range recall.holdings {
			if held.Count > 0 && held.Shard != request.Holding.GetShard() {
				c.recallFromShard(recall, held.Shard)
			}
		}
	}
	c.maybeDecideGrant(recall)
}

// countPrecedingDemand returns how many waiters of other shards precede the requester's waiter at index.
func (c *Coordinator) countPrecedingDemand(request *wire.AcquirePermitsRequest, index int) (count int) {
	rank := arrivalRank
	if index < len(request.Ranks) {
		rank = request.Ranks[index]
	}
	for shard, demand := range c.getQueue(request.Function).demands {
		if shard != request.Holding.GetShard() && !c.env.Now().After(demand.expiresAt) {
			precedingCount, _ := slices.BinarySearchFunc(demand.ranks, rank, compareRanks)
			count += precedingCount
		}
	}
	return count
}

func (recall *permitRecall) countFreePermits() int {
	return max(0, int(recall.holdings.CountAvailable(recall.request))-int(recall.request.Holding.GetCount()))
}

// countGrantable returns how many of the requester's waiters get a free permit, and whether those are all.
func (c *Coordinator) countGrantable(recall *permitRecall) (count int, isSufficient bool) {
	waiterCount, freeCount := int(recall.request.NeededCount)-int(recall.request.Holding.GetCount()), recall.countFreePermits()
	for count < waiterCount && count+c.countPrecedingDemand(recall.request, count) < freeCount {
		count++
	}
	return count, count >= waiterCount
}

func (c *Coordinator) recallFromShard(recall *permitRecall, shard uint32) {
	recall.pendingCount++
	request := &wire.RecallPermitsRequest{Shard: shard, Function: recall.request.Function, IncludesUsed: len(recall.request.Ranks) > 0}
	request.IsForEvent = request.IncludesUsed && recall.request.Ranks[0].Class == classBacklogEvent
	c.env.RecallPermits(request, func(statement *wire.PermitHolding) {
		recall.pendingCount--
		recall.usedCount += statement.GetCount()
		if account := &c.getQueue(request.Function).uncommitted; statement.GetTerm() != 0 {
			account.statements, _ = account.statements.Merge(statement)
		}
		c.maybeDecideGrant(recall)
	})
}

func (c *Coordinator) maybeDecideGrant(recall *permitRecall) {
	request, reply := recall.request, recall.reply
	if reply == nil {
		return
	}
	recall.holdings = c.getExpectedHoldings(request.Function)
	grantableCount, isSufficient := c.countGrantable(recall)
	if recall.pendingCount > 0 && !isSufficient {
		return
	}
	recall.reply = nil
	demands, shard := c.getQueue(request.Function).demands, request.Holding.GetShard()
	delete(demands, shard)
	hasOtherWaiters := len(demands) > 0
	if grantableCount < len(request.Ranks) {
		demands[shard] = permitDemand{ranks: request.Ranks[grantableCount:], expiresAt: c.env.Now().Add(permitDemandLifetime)}
	}
	c.announceFreePermits(request, recall.countFreePermits()-grantableCount)
	demandedCount := c.countPrecedingDemand(request, len(request.Ranks))
	isCapReached := demandedCount > 0 || recall.usedCount+request.NeededCount > request.MaxConcurrency
	account := &c.getQueue(request.Function).uncommitted
	if grantableCount == 0 {
		if c.mayLackGrants(request.Function) { // Shards that keep asking would answer no recall with a statement.
			account.statements, _ = account.statements.Merge(request.Holding)
		}
		reply(&wire.PermitGrant{IsCapReached: isCapReached, HasOtherWaiters: hasOtherWaiters})
		return
	}
	expected := proto.CloneOf(request.Holding)
	expected.Count += uint32(grantableCount)
	account.grants = append(account.grants, expected)
	// The lower cap keeps the permits for which other shards wait out of the grant.
	grant := &wire.LedgerCommand_GrantPermits{Recalled: account.statements, Request: &wire.AcquirePermitsRequest{
		Function: request.Function, Holding: request.Holding, NeededCount: expected.Count,
		MaxConcurrency: request.MaxConcurrency - uint32(min(demandedCount, recall.countFreePermits()-grantableCount)),
	}}
	if c.env.GetClusterVersion() >= clusterversion.V8 {
		grant.LossTerm = c.env.GetLossTerm()
	}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_GrantPermits_{GrantPermits: grant}}, func(outcome ledger.Outcome) {
		account.grants = slices.DeleteFunc(account.grants, func(other *wire.PermitHolding) bool { return other == expected })
		reply(&wire.PermitGrant{Count: outcome.GrantedCount, IsCapReached: isCapReached, HasOtherWaiters: hasOtherWaiters})
	})
}

// announceFreePermits tells the shards with the lowest ranks of the freeCount permits that request has left. Beside many
// waiting functions, their next polls can be seconds away. A lost announcement costs only that time.
func (c *Coordinator) announceFreePermits(request *wire.AcquirePermitsRequest, freeCount int) {
	if freeCount <= 0 {
		return
	}
	demands := c.getQueue(request.Function).demands
	shards := slices.SortedFunc(maps.Keys(demands), func(a, b uint32) int {
		return cmp.Or(compareRanks(demands[a].ranks[0], demands[b].ranks[0]), cmp.Compare(a, b))
	})
	for _, shard := range shards[:min(freeCount, len(shards))] {
		if demand := demands[shard]; !demand.isNotified && shard != request.Holding.GetShard() {
			demand.isNotified = true
			demands[shard] = demand
			c.env.RecallPermits(&wire.RecallPermitsRequest{Shard: shard, Function: request.Function, AnnouncesFreePermit: true}, func(*wire.PermitHolding) {})
		}
	}
}
