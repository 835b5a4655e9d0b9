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
