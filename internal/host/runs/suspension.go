package runs

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/host/runclock"
)

const (
	// TickInterval is the period at which pauses are sampled while a run is active.
	TickInterval = runclock.MinFaultLoss / 2
	// idleTickInterval is the period otherwise.
	idleTickInterval = time.Second
)

// suspensionClock measures the time for which sandboxes could not run, because the lease had lapsed
// or the node was paused. That time does not count against a handler's timeout.
type suspensionClock struct {
	mutex       sync.Mutex
	isSuspended bool
	// interval is the expected time between two calls of advance. A gap of twice that length is a pause.
	interval   time.Duration
	advancedAt time.Time
	total      time.Duration
}

// advance returns the total.
func (c *suspensionClock) advance() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if gap := now.Sub(c.advancedAt); !c.advancedAt.IsZero() && (c.isSuspended || gap >= 2*c.interval) {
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

func (c *suspensionClock) setInterval(interval time.Duration) {
	c.advance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interval = interval
}
