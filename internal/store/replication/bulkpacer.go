package replication

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

// Uploads, repair, state transfers, backups and compactions share a store's disk and processors with its commits. Their rate follows the
// commit latency as TCP's follows loss: it falls by a factor in a tick with a late write or commit, and grows slowly
// otherwise. See journal/slow-stores.md.
const (
	// maxTimelyCommit leaves most of a submit's decision deadline.
	maxTimelyCommit = 10 * time.Millisecond
	// minBulkRate lets a deploy or a catch-up end on a store whose commits are late for another reason. The rates are in bytes a second.
	minBulkRate, maxBulkRate = 24 << 20, 2 << 30
	// A transfer begins at initialBulkRate, unless one has run within bulkIdleTicks or no command within busyTicks.
	initialBulkRate            = 48 << 20
	bulkIdleTicks, busyTicks   = 100, 50
	bulkDecrease, bulkIncrease = 0.7, 1.02
)

// bulkPacer spaces the bulk work of a store. Its zero value does not pace.
type bulkPacer struct {
	// slowestCommit is the longest commit since the last tick, and lastBusyTick the last tick with one. They belong to the event loop, as does lastUsedTick.
	slowestCommit              time.Duration
	lastBusyTick, lastUsedTick int

	mutex sync.Mutex
	// rate is zero while there is no commit to protect.
	rate float64
	// nextTime is when the bytes that have been admitted are due.
	nextTime time.Time
	isUsed   bool
}

// WaitForBulkTurn blocks until byteCount bytes of bulk work may use this store's disk and processors.
func (n *Node) WaitForBulkTurn(ctx context.Context, byteCount int) error {
	return n.bulk.waitForTurn(ctx, byteCount)
}

func (p *bulkPacer) waitForTurn(ctx context.Context, byteCount int) error {
	for delay := p.reserve(byteCount, time.Now()); delay > 0; delay = p.reserve(byteCount, time.Now()) {
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	return nil
}

// reserve admits byteCount bytes and returns zero, or returns the time until it may. Nothing is reserved ahead, so a new rate holds at once.
func (p *bulkPacer) reserve(byteCount int, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isUsed = true; p.rate == 0 {
		return 0
	}
	if now.Before(p.nextTime) {
		return p.nextTime.Sub(now)
	}
	// A sleep ends up to a millisecond late, which the next bytes make up for.
	if earliest := now.Add(-2 * time.Millisecond); p.nextTime.Before(earliest) {
		p.nextTime = earliest
	}
	p.nextTime = p.nextTime.Add(time.Duration(float64(byteCount) / p.rate * float64(time.Second)))
	return 0
}

// adjust sets the rate at a tick. pendingTime is the age of the oldest write or commit that is not finished.
func (p *bulkPacer) adjust(tick int, pendingTime time.Duration, now time.Time) {
	isLate := max(p.slowestCommit, pendingTime) > maxTimelyCommit
	if p.slowestCommit > 0 {
		p.lastBusyTick, p.slowestCommit = tick, 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isUsed := p.isUsed || now.Before(p.nextTime)
	if p.isUsed = false; isUsed {
		p.lastUsedTick = tick
	}
	switch {
	case p.lastBusyTick == 0 || tick-p.lastBusyTick > busyTicks:
		p.rate = 0
	case p.rate == 0 || tick-p.lastUsedTick > bulkIdleTicks:
		p.rate = initialBulkRate
	case isLate:
		p.rate = max(p.rate*bulkDecrease, minBulkRate)
	case isUsed:
		p.rate = min(p.rate*bulkIncrease, maxBulkRate)
	}
}

func (e *engine) tickBulkPacer() {
	pendingTime := time.Duration(max(e.stalledTicks-1, 0)) * tickInterval
	for _, r := range e.orderedReplicas {
		if l := r.leadership; l != nil && len(l.proposed) > 0 {
			pendingTime = max(pendingTime, time.Since(l.proposed[0].proposalTime))
		}
	}
	e.bulk.adjust(e.tickCount, pendingTime, time.Now())
}
