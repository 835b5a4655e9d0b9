package placement

import (
	"math"
	"time"
)

// maxSampleWeight is the number of runs over which a cost is averaged.
const maxSampleWeight = 32

// decayingSum sums values with a weight that falls by a factor of e every window. All calls pass the same window.
type decayingSum struct {
	sum       float64
	updatedAt time.Time
}

func (d *decayingSum) add(value float64, window time.Duration, now time.Time) {
	d.sum, d.updatedAt = d.getSum(window, now)+value, now
}

func (d *decayingSum) getSum(window time.Duration, now time.Time) float64 {
	if d.sum == 0 {
		return 0
	}
	return d.sum * math.Exp(-float64(now.Sub(d.updatedAt))/float64(window))
}

// getRate returns the sum's growth per second.
func (d *decayingSum) getRate(window time.Duration, now time.Time) float64 {
	return d.getSum(window, now) / window.Seconds()
}

// movingAverage forgets old samples as new ones arrive, and not with time.
type movingAverage struct{ sum, weight float64 }

func (a *movingAverage) add(sum, weight float64) {
	a.sum, a.weight = a.sum+sum, a.weight+weight
	if a.weight > maxSampleWeight {
		a.sum, a.weight = a.sum*maxSampleWeight/a.weight, maxSampleWeight
	}
}

// getMean counts prior as one sample, until there are enough without it.
func (a *movingAverage) getMean(prior float64) float64 {
	priorWeight := 1 - a.weight/maxSampleWeight
	return (a.sum + prior*priorWeight) / (a.weight + priorWeight)
}
