package coordinator

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// urgentDemandLifetime outlasts the delay before a refused call is repeated.
const urgentDemandLifetime = 3 * baseRetryAfterMs * time.Millisecond

// urgentDemand is what one shard's last urgent request did not get. The owner grants no arrival those tokens.
type urgentDemand struct {
	count     uint32
	expiresAt time.Time
}

type urgentDemandKey struct {
	function string
	shard    uint32
}

// tokenRecall is the owner's state for one request that needs other shards' idle tokens.
type tokenRecall struct {
	request *wire.AcquireTokensRequest
	// holdings is the ledger's account merged with statements.
	holdings     ledger.Holdings
	statements   []*wire.TokenHolding
	pendingCount int
	// usedCount sums the tokens in use in the shards that have answered.
	usedCount        uint32
	hasStalledHolder bool
	// reply is nil once the request is decided.
	reply func(*wire.TokenGrant)
}

// GrantTokens answers a shard's request for tokens of a function whose cap this shard owns. The
// ledger computes the grant; the checks here only avoid recalls and commits that cannot help.
func (c *Coordinator) GrantTokens(request *wire.AcquireTokensRequest, reply func(*wire.TokenGrant)) {
	if !request.IsUrgent {
		request = c.subtractUrgentDemand(request)
	}
	recall := &tokenRecall{request: request, holdings: c.config.Ledger.GetHoldings(request.Function), reply: reply}
	if !recall.isSufficient() {
		for _, held := range recall.holdings {
			if held.Count > 0 && held.Shard != request.Holding.GetShard() {
				c.recallFromShard(recall, held.Shard)
			}
		}
	}
	c.maybeDecideGrant(recall)
}

// subtractUrgentDemand returns request with a cap that is lower by the tokens for which urgent requests wait.
func (c *Coordinator) subtractUrgentDemand(request *wire.AcquireTokensRequest) *wire.AcquireTokensRequest {
	maps.DeleteFunc(c.urgentDemands, func(_ urgentDemandKey, demand urgentDemand) bool { return c.env.Now().After(demand.expiresAt) })
	lowered := proto.CloneOf(request)
	for key, demand := range c.urgentDemands {
		if key.function == request.Function {
			lowered.MaxConcurrency -= min(lowered.MaxConcurrency, demand.count)
		}
	}
	return lowered
}

func (c *Coordinator) recordUrgentDemand(recall *tokenRecall) {
	request := recall.request
	key := urgentDemandKey{request.Function, request.Holding.GetShard()}
	if recall.isSufficient() {
		delete(c.urgentDemands, key)
	} else {
		grantedCount := max(recall.holdings.CountAvailable(request), request.Holding.GetCount())
		c.urgentDemands[key] = urgentDemand{request.NeededCount - grantedCount, c.env.Now().Add(urgentDemandLifetime)}
	}
}

func (recall *tokenRecall) isSufficient() bool {
	return recall.holdings.CountAvailable(recall.request) >= recall.request.NeededCount
}

func (c *Coordinator) recallFromShard(recall *tokenRecall, shard uint32) {
	recall.pendingCount++
	c.env.RecallTokens(&wire.RecallTokensRequest{Shard: shard, Function: recall.request.Function, IncludesUsed: recall.request.IsUrgent}, func(statement *wire.TokenHolding) {
		recall.pendingCount--
		recall.usedCount += statement.GetCount()
		recall.hasStalledHolder = recall.hasStalledHolder || statement == nil || statement.HasStalledHolder
		if statement.GetTerm() != 0 {
			statement.HasStalledHolder = false
			recall.holdings, _ = recall.holdings.Merge(statement)
			recall.statements = append(recall.statements, statement)
		}
		c.maybeDecideGrant(recall)
	})
}

func (c *Coordinator) maybeDecideGrant(recall *tokenRecall) {
	reply := recall.reply
	if reply == nil || recall.pendingCount > 0 && !recall.isSufficient() {
		return
	}
	recall.reply = nil
	if recall.request.IsUrgent {
		c.recordUrgentDemand(recall)
	}
	isCapReached := recall.usedCount+recall.request.NeededCount > recall.request.MaxConcurrency
	if recall.holdings.CountAvailable(recall.request) <= recall.request.Holding.GetCount() {
		reply(&wire.TokenGrant{IsCapReached: isCapReached, HasStalledHolder: recall.hasStalledHolder})
		return
	}
	grant := &wire.LedgerCommand_GrantTokens{Request: recall.request, Recalled: recall.statements}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_GrantTokens_{GrantTokens: grant}}, func(outcome ledger.Outcome) {
		reply(&wire.TokenGrant{Count: outcome.GrantedCount, IsCapReached: isCapReached, HasStalledHolder: recall.hasStalledHolder})
	})
}
