package network

import (
	"sync"
	"time"
)

// setupClock measures the changes of a namespace for which a sandbox's socket or bind call waits. They take machine-wide
// locks, so they can last long while the host's other threads are on time. A sandbox has a bounded number of them.
type setupClock struct {
	mu        sync.Mutex
	startedAt time.Time // zero between two changes
	total     time.Duration
}

// measure calls change. Calls must not overlap.
func (c *setupClock) measure(change func() error) error {
	c.mu.Lock()
	c.startedAt = time.Now()
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.total, c.startedAt = c.total+time.Since(c.startedAt), time.Time{}
	}()
	return change()
}

// GetSetupTime returns the total time for which the sandbox has waited for the setup of its network, including a current wait.
func (n *Network) GetSetupTime() time.Duration {
	c := &n.setupClock
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.startedAt.IsZero() {
		return c.total
	}
	return c.total + time.Since(c.startedAt)
}
