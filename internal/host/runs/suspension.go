package runs

import (
	"sync"
	"time"
)

const (
	// TickInterval is the period at which pauses are sampled while a run is active.
	TickInterval = 10 * time.Millisecond
	// idleTickInterval is the period otherwise.
	idleTickInterval = time.Second
	// minLongPause is the length from which a pause may have made one of a handler's own timers expire.
	minLongPause = 250 * time.Millisecond
)

// suspensionClock measures the time for which sandboxes could not run, because the lease had lapsed
// or the node was paused. That time does not count against a handler's timeout.
type suspensionClock struct {
	mutex       sync.Mutex
	isSuspended bool
	// interval is the expected time between two calls of advance. A gap half as long again is a pause.
	interval   time.Duration
	advancedAt time.Time
	total      time.Duration
	// longTotal leaves out the pauses under minLongPause, which a busy machine has all the time.
	longTotal time.Duration
}

// advance returns the total.
func (c *suspensionClock) advance() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if gap := now.Sub(c.advancedAt); !c.advancedAt.IsZero() && (c.isSuspended || gap > c.interval*3/2) {
		c.total += gap
		if c.isSuspended || gap >= minLongPause {
			c.longTotal += gap
		}
	}
	c.advancedAt = now
	return c.total
}

func (c *suspensionClock) getLongTotal() time.Duration {
	c.advance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.longTotal
}

func (c *suspensionClock) setSuspended(isSuspended bool) {
	c.advance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSuspended = isSuspended
}

func (c *suspensionClock) setInterval(interval time.Duration) {
	c.advance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interval = interval
}
