package runs

import (
	"sync"
	"time"
)

const (
	// TickInterval is the period at which Table.Tick must be called.
	TickInterval = 100 * time.Millisecond
	// pauseThreshold is the gap between two calls of advance that shows that the process was not running.
	pauseThreshold = TickInterval * 3 / 2
)

// suspensionClock measures the time for which sandboxes could not run, because the lease had lapsed
// or the node was paused. That time does not count against a handler's timeout.
type suspensionClock struct {
	mutex       sync.Mutex
	isSuspended bool
	advancedAt  time.Time
	total       time.Duration
}

// advance returns the total.
func (c *suspensionClock) advance() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if gap := now.Sub(c.advancedAt); !c.advancedAt.IsZero() && (c.isSuspended || gap > pauseThreshold) {
		c.total += gap
	}
	c.advancedAt = now
	return c.total
}

func (c *suspensionClock) setSuspended(isSuspended bool) {
	c.advance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSuspended = isSuspended
}
