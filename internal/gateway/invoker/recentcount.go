package invoker

import (
	"sync"
	"time"
)

const (
	recentSlotDuration = 5 * time.Second
	recentSlotCount    = int64(time.Minute / recentSlotDuration)
)

// recentCount counts the events of the last minute, to within recentSlotDuration. Times are relative to any
// fixed earlier instant. The zero value is ready, and is safe for concurrent use.
type recentCount struct {
	mu    sync.Mutex
	slots [recentSlotCount]struct{ number, count int64 }
}

func (c *recentCount) addEvent(now time.Duration) {
	number := int64(now / recentSlotDuration)
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := &c.slots[number%recentSlotCount]
	if slot.number != number {
		slot.number, slot.count = number, 0
	}
	slot.count++
}

func (c *recentCount) countEvents(now time.Duration) (count int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, slot := range c.slots {
		if slot.number > int64(now/recentSlotDuration)-recentSlotCount {
			count += slot.count
		}
	}
	return count
}
