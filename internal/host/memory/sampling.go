package memory

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// The period of sampling is learningInterval while an unmeasured function runs, and idleInterval while nothing does.
	learningInterval = 20 * time.Millisecond
	sampleInterval   = 250 * time.Millisecond
	idleInterval     = 5 * time.Second
	// samplesPerRound bounds the cost of a round, in addition to the runs of unmeasured functions.
	samplesPerRound = 8
	// A sandbox has stopped growing once it has gained less than minGrowthBytes for a time that depends on
	// whether it sleeps, waits for pages, or may only lack a CPU. A burst from silence waits for the second.
	minGrowthBytes     = 1 << 20
	sleepingStableTime = 3 * learningInterval / 2
	stalledStableTime  = 6 * learningInterval
	runnableStableTime = 20 * learningInterval
	// An estimate follows larger samples eight times as fast as smaller ones, so it lies above their mean, but
	// one outlier does not set it.
	riseDivisor, fallDivisor = 2, 16
	// A change by 1/noticeableDivisor is reported.
	noticeableDivisor = 16
	// estimateLifetime is how long an estimate outlasts the function's sandboxes. Schedulers keep it longer.
	estimateLifetime = time.Minute
)

func (b *Budget) requestSample() {
	select {
	case b.wakeup <- struct{}{}:
	default:
	}
}

// Run samples the sandboxes and the capacity, and evicts idle sandboxes that no longer fit, until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for {
		due, interval := b.listDueAccounts()
		for _, a := range due {
			a.takeSample()
		}
		b.updateCapacity()
		b.updateShares()
		if !clock.Sleep(ctx, learningInterval) {
			return
		}
		select {
		case <-time.After(interval - learningInterval):
		case <-b.wakeup:
		case <-ctx.Done():
			return
		}
	}
}

// listDueAccounts also returns the time until the next round.
func (b *Budget) listDueAccounts() (due []*Account, interval time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	interval = idleInterval
	for name, f := range b.functions {
		if unusedTime := time.Since(f.usedAt); unusedTime < sampleInterval { // its sandboxes may end between two rounds
			interval = sampleInterval
		} else if f.accountCount == 0 && unusedTime > estimateLifetime {
			delete(b.functions, name)
		}
	}
	for element := b.accounts.Front(); element != nil; element = element.Next() {
		a := element.Value.(*Account)
		if a.isRunning && !a.function.isMeasured {
			due, interval = append(due, a), learningInterval
		} else if (a.isRunning || a.isStale) && len(due) < samplesPerRound {
			due, interval = append(due, a), min(interval, sampleInterval)
		}
	}
	for _, a := range due {
		a.isStale = a.isRunning
		b.accounts.MoveToBack(a.element)
	}
	b.isIdle = interval == idleInterval
	return due, interval
}

func (a *Account) takeSample() {
	b, f, usedBytes, stall := a.budget, a.function, a.sandbox.GetPrivateBytes(), a.sandbox.StallTime()
	b.mu.Lock()
	if a.usedBytes = usedBytes; usedBytes >= a.peakBytes+minGrowthBytes {
		a.peakBytes, a.grownAt, a.stallAtGrowth = usedBytes, time.Now(), stall
	}
	sampleBytes, stableTime := max(a.peakBytes, usedBytes), time.Since(a.grownAt)
	isComplete, isLearning := !a.isRunning || stableTime >= runnableStableTime, !f.isMeasured
	isStable, isDelivered := stableTime-(stall-a.stallAtGrowth) >= sleepingStableTime || stableTime >= stalledStableTime, a.isDelivered
	b.mu.Unlock()
	if !isDelivered {
		return
	}
	isComplete = isComplete || isLearning && isStable && !a.sandbox.IsRunnable()

	b.mu.Lock()
	switch {
	case !f.isMeasured:
		f.estimateBytes, f.isMeasured = max(f.estimateBytes, sampleBytes), isComplete
	case sampleBytes > f.estimateBytes:
		f.estimateBytes += (sampleBytes - f.estimateBytes) / riseDivisor
	case isStable || isComplete:
		f.estimateBytes -= (f.estimateBytes - sampleBytes) / fallDivisor
	}
	estimateBytes := f.getMeasuredBytes()
	isChanged := updateIfNoticeable(&f.reportedBytes, estimateBytes)
	b.changed.Broadcast()
	b.mu.Unlock()
	if isChanged {
		b.requestSample()
		b.config.OnEstimate(&wire.MemoryEstimate{Function: f.name, Bytes: uint64(estimateBytes)})
	}
}

func (b *Budget) updateCapacity() {
	var usedBytes, idleBytes, idleCount int64
	b.mu.Lock()
	for element := b.accounts.Front(); element != nil; element = element.Next() {
		a := element.Value.(*Account)
		if usedBytes += a.usedBytes; !a.isRunning {
			idleBytes, idleCount = idleBytes+a.usedBytes, idleCount+1
		}
	}
	b.mu.Unlock()
	capacityBytes := b.config.GetCapacity(usedBytes)

	b.mu.Lock()
	b.capacityBytes = capacityBytes
	isChanged := updateIfNoticeable(&b.reportedCapacityBytes, max(0, capacityBytes))
	excessBytes := max(usedBytes, b.sumRunningBytesLocked(nil)+idleBytes) - capacityBytes
	b.changed.Broadcast()
	b.mu.Unlock()
	if excessBytes > 0 && idleBytes > 0 {
		b.config.EvictIdle(int((min(excessBytes, idleBytes)*idleCount + idleBytes - 1) / idleBytes))
	}
	if isChanged {
		b.config.OnCapacityChange()
	}
}

// updateIfNoticeable stores current in reported, and returns true, if the two differ noticeably.
func updateIfNoticeable(reported *int64, current int64) bool {
	if max(current-*reported, *reported-current) <= *reported/noticeableDivisor {
		return false
	}
	*reported = current
	return true
}
