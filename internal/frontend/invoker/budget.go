package invoker

import (
	"sync"
	"sync/atomic"
	"time"
)

// budgetBytes bounds the requests without a decision and the loaded results that one gateway holds.
const budgetBytes = 256 << 20

// A transfer is slow once it has waited slowTransferTime for its next progressStepBytes: below 640 kB/s.
const (
	progressStepBytes = 64 << 10
	slowTransferTime  = 100 * time.Millisecond
)

// UnverifiedAccount is charged for events whose sender is known only from a signature over the whole body, and so must not
// choose an account. Anybody can fill it, so within it a transfer also displaces one that is slower by unverifiedSpeedFactor.
const (
	UnverifiedAccount     = "(unverified)"
	unverifiedSpeedFactor = 4
)

// memoryBudget lets an account hold no more bytes than remain free, so none can take them all. When a
// reservation does not fit, slow transfers are aborted to make room, so they delay nobody.
type memoryBudget struct {
	mu             sync.Mutex // guards the fields below
	freeBytes      int64
	bytesByAccount map[string]int64
	// transfers are the reservations that hold bytes and still wait for their client.
	transfers map[*reservation]struct{}
}

func newMemoryBudget(byteCount int64) *memoryBudget {
	return &memoryBudget{freeBytes: byteCount, bytesByAccount: map[string]int64{}, transfers: map[*reservation]struct{}{}}
}

// reservation is one transfer's part of a memoryBudget. One goroutine calls its methods.
type reservation struct {
	budget  *memoryBudget
	account string
	// abort ends the transfer without blocking. It is never called after endTransfer.
	abort func()
	// isHeld is false for a reservation that the budget does not know, which therefore needs no lock.
	isHeld           bool
	isTransferEnded  bool
	transferredBytes int
	startTime        time.Time
	// stepTime is when the transfer last completed a step.
	stepTime atomic.Pointer[time.Time]

	// byteCount and isEvicted are guarded by budget.mu.
	byteCount int64
	isEvicted bool
}

// resize sets the reservation to byteCount, and reports whether that fits.
func (l *reservation) resize(byteCount int64) bool {
	b := l.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.isEvicted {
		return false
	}
	if !l.isHeld && !l.isTransferEnded {
		l.stepTime.Store(new(time.Now()))
	}
	for byteCount > l.byteCount && b.bytesByAccount[l.account]+byteCount-l.byteCount > b.freeBytes {
		slowest := b.findSlowestLocked(l)
		if slowest == nil && l.account == UnverifiedAccount {
			slowest = b.findSlowerUnverifiedLocked(l, byteCount)
		}
		if slowest == nil {
			return false
		}
		slowest.isEvicted = true
		slowest.resizeLocked(0)
		slowest.abort()
	}
	l.isHeld = true
	l.resizeLocked(byteCount)
	return true
}

// findSlowestLocked returns the slow transfer that has waited longest, or nil. It skips accounts that hold
// less than the requester's, so that one function's overload aborts no transfer of a smaller one.
func (b *memoryBudget) findSlowestLocked(requester *reservation) (slowest *reservation) {
	oldestTime := time.Now().Add(-slowTransferTime)
	for other := range b.transfers {
		stepTime := *other.stepTime.Load()
		if other != requester && stepTime.Before(oldestTime) && b.bytesByAccount[other.account] >= b.bytesByAccount[requester.account] {
			slowest, oldestTime = other, stepTime
		}
	}
	return slowest
}

// findSlowerUnverifiedLocked returns the largest transfer that is much slower than requester's, which needs byteCount, or nil. Transfers of
// similar speed leave one another alone, so some of them finish.
func (b *memoryBudget) findSlowerUnverifiedLocked(requester *reservation, byteCount int64) (largest *reservation) {
	now := time.Now()
	for other := range b.transfers {
		age := now.Sub(other.startTime)
		isSlower := unverifiedSpeedFactor*float64(other.byteCount)*float64(now.Sub(requester.startTime)) < float64(byteCount)*float64(age)
		if other != requester && other.account == UnverifiedAccount && age > slowTransferTime && isSlower && (largest == nil || other.byteCount > largest.byteCount) {
			largest = other
		}
	}
	return largest
}

func (l *reservation) resizeLocked(byteCount int64) {
	b := l.budget
	b.freeBytes -= byteCount - l.byteCount
	b.bytesByAccount[l.account] += byteCount - l.byteCount
	l.byteCount = byteCount
	if b.bytesByAccount[l.account] == 0 {
		delete(b.bytesByAccount, l.account)
	}
	if byteCount == 0 || l.isTransferEnded {
		delete(b.transfers, l)
	} else {
		b.transfers[l] = struct{}{}
	}
}

func (l *reservation) recordProgress(byteCount int) {
	if (l.transferredBytes+byteCount)/progressStepBytes > l.transferredBytes/progressStepBytes {
		l.stepTime.Store(new(time.Now()))
	}
	l.transferredBytes += byteCount
}

// endTransfer protects the reservation from eviction, even if it grows. It returns false if it was evicted.
func (l *reservation) endTransfer() bool {
	l.isTransferEnded = true
	if !l.isHeld {
		return !l.isEvicted
	}
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	delete(l.budget.transfers, l)
	return !l.isEvicted
}

// resumeTransfer undoes endTransfer for a reservation that holds bytes.
func (l *reservation) resumeTransfer() {
	l.isTransferEnded = false
	l.stepTime.Store(new(time.Now()))
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	l.resizeLocked(l.byteCount)
}

// release returns the reservation's bytes. Further calls do nothing.
func (l *reservation) release() {
	if l.isHeld {
		l.isHeld = false
		l.budget.mu.Lock()
		defer l.budget.mu.Unlock()
		l.resizeLocked(0)
	}
}
