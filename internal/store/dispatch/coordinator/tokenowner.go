package coordinator

import (
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// tokenRecall is the owner's state for one request that needs other shards' idle tokens.
type tokenRecall struct {
	request *wire.AcquireTokensRequest
	// holdings is the ledger's account merged with statements.
	holdings     ledger.Holdings
	statements   []*wire.TokenHolding
	pendingCount int
	// reply is nil once the request is decided.
	reply func(grantedCount uint32)
}

// GrantTokens answers a shard's request for tokens of a function whose cap this shard owns. The
// ledger computes the grant; the checks here only avoid recalls and commits that cannot help.
func (c *Coordinator) GrantTokens(request *wire.AcquireTokensRequest, reply func(grantedCount uint32)) {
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

func (recall *tokenRecall) isSufficient() bool {
	return recall.holdings.CountAvailable(recall.request) >= recall.request.NeededCount
}

func (c *Coordinator) recallFromShard(recall *tokenRecall, shard uint32) {
	recall.pendingCount++
	c.env.RecallTokens(&wire.RecallTokensRequest{Shard: shard, Function: recall.request.Function}, func(statement *wire.TokenHolding) {
		recall.pendingCount--
		if statement.GetTerm() != 0 {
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
	if recall.holdings.CountAvailable(recall.request) <= recall.request.Holding.GetCount() {
		reply(0)
		return
	}
	grant := &wire.LedgerCommand_GrantTokens{Request: recall.request, Recalled: recall.statements}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_GrantTokens_{GrantTokens: grant}}, func(outcome ledger.Outcome) {
		reply(outcome.GrantedCount)
	})
}
