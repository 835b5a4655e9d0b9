package policy

import (
	"math"
	"time"
)

// decayingCount counts events with a weight that falls by a factor of e every window.
type decayingCount struct {
	window    time.Duration
	count     float64
	updatedAt time.Time
}

func (d *decayingCount) add(count float64, now time.Time) {
	d.count, d.updatedAt = d.getCount(now)+count, now
}

func (d *decayingCount) getCount(now time.Time) float64 {
	return d.count * math.Exp(-float64(now.Sub(d.updatedAt))/float64(d.window))
}

// getRate returns events per second.
func (d *decayingCount) getRate(now time.Time) float64 {
	return d.getCount(now) / d.window.Seconds()
}

const (
	requestsPerHedge = 16
	maxHedgeBurst    = 32
)

// Budget limits hedges to a fraction of the requests. When everything is slow because the CPU is
// short, hedging everything would double the load. The zero value is a full budget.
type Budget struct {
	debt int
}

// Earn records a request.
func (b *Budget) Earn() { b.debt = max(0, b.debt-1) }

// Spend reports whether a hedge is allowed, and records it if so.
func (b *Budget) Spend() bool {
	if b.debt+requestsPerHedge > maxHedgeBurst*requestsPerHedge {
		return false
	}
	b.debt += requestsPerHedge
	return true
}
