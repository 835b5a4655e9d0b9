package imagefs

import (
	"sync"
	"time"
)

// maxRequestGap is the longest time between a reply and the next request that counts as stalled. The
// server cannot observe the time that a request and its reply spend in the kernel and in run queues.
const maxRequestGap = 20 * time.Millisecond

// stallClock measures the union of the times for which requests are being served, and of the short gaps
// between them. It overestimates, because an underestimate would save a timeout that is not the function's.
type stallClock struct {
	mutex              sync.Mutex
	waiterCount        int
	startedAt, endedAt time.Time
	total              time.Duration
}

func (c *stallClock) begin() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.waiterCount++; c.waiterCount == 1 {
		c.startedAt = now
		if gap := now.Sub(c.endedAt); gap <= maxRequestGap {
			c.total += gap
		}
	}
	return now
}

func (c *stallClock) end() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.waiterCount--; c.waiterCount == 0 {
		c.total, c.endedAt = c.total+now.Sub(c.startedAt), now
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
