// Package decay holds the exponentially weighted sums from which schedulers measure rates.
package decay

import (
	"math"
	"time"
)

// Sum sums values with a weight that falls by a factor of e every window. All calls on one Sum pass the same
// window. The zero value is ready.
type Sum struct {
	sum       float64
	updatedAt time.Time
}

// Add adds value, and returns by how much the sum has decayed since the previous call.
func (s *Sum) Add(value float64, window time.Duration, now time.Time) (decayed float64) {
	remaining := s.GetSum(window, now)
	decayed, s.sum, s.updatedAt = s.sum-remaining, remaining+value, now
	return decayed
}

// GetSum returns the sum at the time now.
func (s *Sum) GetSum(window time.Duration, now time.Time) float64 {
	if s.sum == 0 {
		return 0
	}
	return s.sum * math.Exp(-float64(now.Sub(s.updatedAt))/float64(window))
}

// GetRate returns the values added per second.
func (s *Sum) GetRate(window time.Duration, now time.Time) float64 {
	return s.GetSum(window, now) / window.Seconds()
}
