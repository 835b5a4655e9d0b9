package clock

import (
	"context"
	"time"
)

// Sleep waits for duration of monotonic time. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
