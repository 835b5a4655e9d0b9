package clock

import (
	"iter"
	"time"
)

// A Window covers the last minute, to within WindowSlotDuration.
const (
	WindowSlotDuration = 5 * time.Second
	windowSlotCount    = int64(time.Minute / WindowSlotDuration)
)

// Window holds one T for each slot of the last minute. Times are relative to any fixed earlier instant. The
// zero value is ready, and is not safe for concurrent use.
type Window[T any] struct {
	slots [windowSlotCount]struct {
		start time.Duration
		value T
	}
}

// GetWindowStart returns the start of the oldest slot that a Window covers at now.
func GetWindowStart(now time.Duration) time.Duration {
	return max(0, now.Truncate(WindowSlotDuration)+WindowSlotDuration-time.Minute)
}

// GetCurrent returns the value of now's slot, which is zero at its first use.
func (w *Window[T]) GetCurrent(now time.Duration) *T {
	slot := &w.slots[int64(now/WindowSlotDuration)%windowSlotCount]
	if start := now.Truncate(WindowSlotDuration); slot.start != start {
		var zero T
		slot.start, slot.value = start, zero
	}
	return &slot.value
}

// ListRecent yields the values of the slots that the window covers at now.
func (w *Window[T]) ListRecent(now time.Duration) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := range w.slots {
			if slot := &w.slots[index]; slot.start >= GetWindowStart(now) && !yield(&slot.value) {
				return
			}
		}
	}
}

// GetAt returns the value of the slot that holds instant, or the zero value if the window has none for it.
func (w *Window[T]) GetAt(instant time.Duration) (value T) {
	if slot := &w.slots[int64(instant/WindowSlotDuration)%windowSlotCount]; slot.start == instant.Truncate(WindowSlotDuration) {
		return slot.value
	}
	return value
}
