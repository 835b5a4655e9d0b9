package imagefs

import (
	"sync"
	"time"
)

// stallClock measures the union of overlapping intervals.
type stallClock struct {
	mutex       sync.Mutex
	waiterCount int
	startedAt   time.Time
	total       time.Duration
}

func (c *stallClock) begin() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.waiterCount++; c.waiterCount == 1 {
		c.startedAt = now
	}
	return now
}

func (c *stallClock) end() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.waiterCount--; c.waiterCount == 0 {
		c.total += now.Sub(c.startedAt)
	}
	return now
}

func (c *stallClock) getTotal() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waiterCount > 0 {
		return c.total + time.Since(c.startedAt)
	}
	return c.total
}
