package invoker

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

// recentCount counts the events of a clock.Window. The zero value is ready, and is safe for concurrent use.
type recentCount struct {
	mu     sync.Mutex
	window clock.Window[int64]
}

func (c *recentCount) addEvent(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*c.window.GetCurrent(now)++
}

func (c *recentCount) countEvents(now time.Duration) (count int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for slotCount := range c.window.ListRecent(now) {
		count += *slotCount
	}
	return count
}
