package memory

import (
	"cmp"
	"maps"
	"slices"
)

// An estimate can be too low, and the host then runs out of memory. The kernel kills the sandbox that is furthest
// above its share, which is the memory that its run was admitted with. If those amounts exceed the capacity, as
// they do once a falling estimate has admitted further runs, the functions that have the most give up the excess.

// getFunctionLimitLocked returns the most that the shares of one function may sum to, by max-min fairness.
func (b *Budget) getFunctionLimitLocked() int64 {
	remainingBytes := max(0, b.capacityBytes)
	functions := slices.SortedFunc(maps.Keys(b.running), func(first, second *function) int { return cmp.Compare(first.admittedBytes, second.admittedBytes) })
	for index, f := range functions {
		if limit := remainingBytes / int64(len(functions)-index); f.admittedBytes > limit {
			return limit
		}
		remainingBytes -= f.admittedBytes
	}
	return b.capacityBytes
}

// getShareLocked returns a fraction of the capacity.
func (a *Account) getShareLocked(functionLimit int64) float64 {
	if a.admittedBytes == 0 || functionLimit <= 0 {
		return 0
	}
	shareBytes := a.admittedBytes
	if a.function.admittedBytes > functionLimit {
		// The parts are equal, because a run that began unmeasured was admitted with far more than it uses.
		shareBytes = min(shareBytes, functionLimit/int64(a.function.runningCount))
	}
	return float64(shareBytes) / float64(a.budget.capacityBytes)
}

// updateShares gives every sandbox its current share, which is zero for an idle one.
func (b *Budget) updateShares() {
	var changed []*Account
	b.mu.Lock()
	limit := b.getFunctionLimitLocked()
	for element := b.accounts.Front(); element != nil; element = element.Next() {
		a := element.Value.(*Account)
		if share := a.getShareLocked(limit); share != a.share {
			a.share, changed = share, append(changed, a)
		}
	}
	b.mu.Unlock()
	for _, a := range changed {
		a.applyShare()
	}
}

// applyShare reads the share itself, so that a delayed call cannot undo a later one.
func (a *Account) applyShare() {
	a.shareMu.Lock()
	defer a.shareMu.Unlock()
	a.budget.mu.Lock()
	share := a.share
	a.budget.mu.Unlock()
	a.sandbox.SetMemoryShare(share)
}
