// Package bytebudget is a store's admission control. It bounds the bytes that are admitted and not yet
// committed, so that overload is refused before it queues in front of every commit. It performs no I/O.
//
// The limit follows Little's law. While commits are slow, it is what the store has been measured to commit in
// somewhat less than their mean delay; otherwise it grows. That covers a lack of CPU, a slow disk and a full link alike.
//
// Fairness is a dynamic threshold (Choudhury and Hahne): a function may hold up to shareFactor times what is still
// free, so those that overload the store always leave room for one that does not.
//
// journal/store-admission.md has the measurements.
package bytebudget

import (
	"cmp"
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// An interval is slow if more than slowShare of its commits exceed targetDelay. That is half of a gateway's
	// decision timeout, which leaves room for the rest of the tail and for the network.
	targetDelay = 18 * time.Millisecond
	slowShare   = 0.05
	// The limit is adjusted after each interval, and lowered from the slowIntervalCount-th slow one in succession,
	// so that a single stall refuses nothing.
	interval          = 2 * targetDelay
	slowIntervalCount = 3
	growthFactor      = 1.1
	shrinkFactor      = 0.8
	shareFactor       = 2

	// overheadBytes is added to each payload. Its time on a link is about an invocation's time on a processor.
	overheadBytes = 4 << 10
	// The limit's floor is what the processors can commit in targetDelay. Fewer commands in flight are no queue, so the
	// delay then has another cause, such as a slow disk, and refusals would only add their retries to it.
	minLimitBytesPerProcessor = 48 * overheadBytes
	maxLimitBytes             = 4096 * overheadBytes

	// A payload is sent sendCount times: to two followers, and to or from a host.
	sendCount            = 3
	defaultBitsPerSecond = 1e9
)

// Budget is shared by the shards that one store leads. It is not safe for concurrent use.
//
// Small and large payloads fill separate pools, so that one event of several megabytes refuses no small one.
type Budget struct {
	linkBytesPerSecond        float64
	limitBytes, minLimitBytes float64
	small, large              pool

	// These describe the current interval.
	startTime              time.Time
	committedBytes         int
	delaySum               time.Duration
	sampleCount, lateCount int
	// slowCount is the number of slow intervals just before it.
	slowCount int
}

type pool struct {
	byteCount          int
	functionByteCounts map[string]int
}

// Reservation is a part of the budget.
type Reservation struct {
	pool      *pool
	function  string
	byteCount int
}

// New returns the budget of a store. A linkBitsPerSecond of zero means that the rate of its link is unknown.
func New(linkBitsPerSecond int64, processorCount int) *Budget {
	return &Budget{
		linkBytesPerSecond: float64(cmp.Or(linkBitsPerSecond, defaultBitsPerSecond)) / 8, limitBytes: maxLimitBytes,
		minLimitBytes: float64(processorCount * minLimitBytesPerProcessor),
		small:         pool{functionByteCounts: map[string]int{}}, large: pool{functionByteCounts: map[string]int{}},
	}
}

// GetLimit returns the current limit in bytes.
func (b *Budget) GetLimit() int { return int(b.limitBytes) }

// GetMaxLargeBytes bounds the limit of large payloads, which fill a link before any delay has been measured.
func (b *Budget) GetMaxLargeBytes() int {
	return int(b.linkBytesPerSecond * 1.5 * targetDelay.Seconds())
}

// Reserve returns nil if a payload of function does not fit. Only earlier reservations count, so an idle store
// admits any size. A nested call has twice the limit and no share, because its caller already holds a slot.
func (b *Budget) Reserve(now time.Time, function string, payloadBytes int, isNested bool) *Reservation {
	b.adjustLimit(now)
	p, limitBytes := b.selectPool(payloadBytes)
	if p.functionByteCounts[function] >= shareFactor*(limitBytes-p.byteCount) && (!isNested || p.byteCount >= 2*limitBytes) {
		return nil
	}
	return b.Charge(function, payloadBytes)
}

func (b *Budget) selectPool(payloadBytes int) (_ *pool, limitBytes int) {
	if payloadBytes > wire.SmallPayloadBytes {
		return &b.large, min(b.GetLimit(), b.GetMaxLargeBytes())
	}
	return &b.small, b.GetLimit()
}

// Charge is Reserve for a payload of accepted work that has already arrived. It always fits, and takes the room of arrivals.
func (b *Budget) Charge(function string, payloadBytes int) *Reservation {
	p, _ := b.selectPool(payloadBytes)
	r := &Reservation{pool: p, function: function, byteCount: payloadBytes + overheadBytes}
	p.byteCount += r.byteCount
	p.functionByteCounts[function] += r.byteCount
	return r
}

// Release ends a reservation. It must be called once.
func (b *Budget) Release(r *Reservation, isCommitted bool) {
	r.pool.byteCount -= r.byteCount
	if r.pool.functionByteCounts[r.function] -= r.byteCount; r.pool.functionByteCounts[r.function] == 0 {
		delete(r.pool.functionByteCounts, r.function)
	}
	if isCommitted {
		b.committedBytes += r.byteCount
	}
}

// ObserveCommit records the delay of a log entry. The time that its own bytes need on the link is no queueing.
func (b *Budget) ObserveCommit(now time.Time, delay time.Duration, entryBytes int) {
	b.adjustLimit(now)
	delay = max(0, delay-time.Duration(float64(entryBytes*sendCount)/b.linkBytesPerSecond*float64(time.Second)))
	b.delaySum += delay
	if b.sampleCount++; delay > targetDelay {
		b.lateCount++
	}
}

func (b *Budget) adjustLimit(now time.Time) {
	elapsed := now.Sub(b.startTime)
	if elapsed < interval || b.sampleCount == 0 && b.small.byteCount+b.large.byteCount > 0 {
		return
	}
	if float64(b.lateCount) <= slowShare*float64(b.sampleCount) {
		b.slowCount = 0
		b.limitBytes *= math.Pow(growthFactor, elapsed.Seconds()/interval.Seconds())
	} else if b.slowCount++; b.slowCount >= slowIntervalCount {
		// One function alone holds shareFactor/(shareFactor+1) of the limit.
		delay := shrinkFactor * min(b.delaySum/time.Duration(b.sampleCount), targetDelay).Seconds()
		b.limitBytes = float64(b.committedBytes) * delay / elapsed.Seconds() * (shareFactor + 1) / shareFactor
	}
	b.limitBytes = min(max(b.limitBytes, b.minLimitBytes), maxLimitBytes)
	b.startTime, b.committedBytes, b.delaySum, b.sampleCount, b.lateCount = now, 0, 0, 0, 0
}
