package ledger

import (
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A grant includes 1/sparePermitDivisor of the permits that would be left. A function far below its
// cap therefore rarely waits for the owner, and one near its cap has few idle permits to recall.
const sparePermitDivisor = 32

// Holdings lists the permits of one function, with at most one entry for each shard.
type Holdings []*wire.PermitHolding

// GetHoldings returns the holdings of a function whose cap this shard owns.
func (l *Ledger) GetHoldings(function string) Holdings {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.accounts[function].GetHoldings()
}

// GetAccountLossTerm returns wire.LedgerPermitAccount.LossTerm of a function.
func (l *Ledger) GetAccountLossTerm(function string) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.accounts[function].GetLossTerm()
}

// Merge returns the holdings with statement in place of its shard's entry. It returns them
// unchanged, and false, if that entry is as recent as statement.
func (h Holdings) Merge(statement *wire.PermitHolding) (merged Holdings, changed bool) {
	index := slices.IndexFunc(h, func(held *wire.PermitHolding) bool { return held.Shard == statement.Shard })
	if index < 0 {
		return append(slices.Clip(h), statement), true
	}
	if held := h[index]; statement.Term < held.Term || statement.Term == held.Term && statement.Sequence <= held.Sequence {
		return h, false
	}
	merged = slices.Clone(h)
	merged[index] = statement
	return merged, true
}

// CountAvailable returns how many permits the other shards leave for the requester.
func (h Holdings) CountAvailable(request *wire.AcquirePermitsRequest) uint32 {
	available := request.MaxConcurrency
	for _, held := range h {
		if held.Shard != request.Holding.GetShard() {
			available -= min(available, held.Count)
		}
	}
	return available
}

// applyGrantPermits grants nothing to a request that a later statement of its shard has superseded.
func (l *Ledger) applyGrantPermits(state kv.ReadWriter, grant *wire.LedgerCommand_GrantPermits) uint32 {
	request := grant.Request
	holdings := l.GetHoldings(request.Function)
	for _, statement := range grant.Recalled {
		holdings, _ = holdings.Merge(statement)
	}
	availableCount := holdings.CountAvailable(request)
	grantedCount := min(request.NeededCount, availableCount)
	grantedCount += (availableCount - grantedCount) / sparePermitDivisor
	holdings, isCurrent := holdings.Merge(&wire.PermitHolding{
		Shard:    request.Holding.GetShard(),
		Term:     request.Holding.GetTerm(),
		Sequence: request.Holding.GetSequence(),
		Count:    max(grantedCount, request.Holding.GetCount()),
	})
	account := &wire.LedgerPermitAccount{Holdings: holdings, LossTerm: max(l.GetAccountLossTerm(request.Function), grant.LossTerm)}
	state.Set(encodeFunctionKey(tableAccounts, request.Function), encodeMessage(account))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accounts[request.Function] = account
	if !isCurrent {
		return 0
	}
	return grantedCount
}
