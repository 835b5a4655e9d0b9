package memory

import (
	"cmp"
	"maps"
	"slices"
)

// An estimate can be too low, and the sandboxes then reach their common limit. The kernel kills the one that is furthest above
// its share. The shares sum to at most that limit, so some sandbox is above its share, and none within its share is killed.
//
// Each function gets the memory that its runs were admitted with. If those amounts exceed the limit, as they do once a falling
// estimate has admitted further runs, the functions that have the most give up the excess. The rest is divided equally among the
// functions, because many runs that grow together exhaust the memory while each is barely above its estimate.

// One marginDivisor-th of the limit is always divided equally, so that a run slightly above its estimate is within its share.
const marginDivisor = 8

// allocation divides Budget.limitBytes among the running functions.
type allocation struct {
	// functionLimitBytes is the most that one function keeps of the memory that its runs were admitted with, by max-min fairness.
	functionLimitBytes int64
	// marginBytes is what each function gets in addition.
	marginBytes int64
}

func (b *Budget) allocateLocked() allocation {
	functions := slices.SortedFunc(maps.Keys(b.running), func(first, second *function) int { return cmp.Compare(first.admittedBytes, second.admittedBytes) })
	sharedBytes, functionCount := b.limitBytes/marginDivisor, int64(max(1, len(functions)))
	remainingBytes := b.limitBytes - sharedBytes
	for index, f := range functions {
		if limit := remainingBytes / (functionCount - int64(index)); f.admittedBytes > limit {
			return allocation{limit, sharedBytes / functionCount}
		}
		remainingBytes -= f.admittedBytes
	}
	return allocation{b.limitBytes, (sharedBytes + remainingBytes) / functionCount}
}

// getShareBytesLocked gives the runs of a function equal parts, because the estimate may have been wrong when any of them began.
func (a *Account) getShareBytesLocked(allocated allocation) int64 {
	if !a.isRunning {
		return 0
	}
	return (min(a.function.admittedBytes, allocated.functionLimitBytes) + allocated.marginBytes) / int64(a.function.runningCount)
}

// getExpectedBytes returns what a run adds to admittedBytes. Until a run has ended, an estimate may show only how runs begin.
func (f *function) getExpectedBytes() int64 {
	if f.hasEndedRun {
		return f.getRunBytes()
	}
	return max(f.getRunBytes(), int64(f.version.GetConfig().GetMemoryMb())<<20)
}

// convertShareLocked returns the argument of SetMemoryShare. The kernel compares that with the resident size of the first process,
// which has the pages that copies share, and lacks /tmp and subprocesses.
func (a *Account) convertShareLocked(shareBytes int64) float64 {
	return float64(max(0, shareBytes+a.residentBytes-a.usedBytes)) / float64(a.budget.limitBytes)
}

// updateShares gives every sandbox its current share.
func (b *Budget) updateShares() {
	var changed []*Account
	b.mu.Lock()
	allocated := b.allocateLocked()
	for element := b.accounts.Front(); element != nil; element = element.Next() {
		a := element.Value.(*Account)
		if share := a.convertShareLocked(a.getShareBytesLocked(allocated)); share != a.share {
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
