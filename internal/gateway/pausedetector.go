package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// maxUnnoticedDelay is the longest that a change without an ID can wait in a gateway and still be ordered by its ID.
	maxUnnoticedDelay = 250 * time.Millisecond
	// backlogTime is how long after a pause a request may be one that has waited in a socket.
	backlogTime = 500 * time.Millisecond
)

// pauseDetector notices that the process has not run for a while.
type pauseDetector struct {
	mu                                  sync.Mutex
	lastHeartbeat, pauseStart, pauseEnd time.Time
}

func (d *pauseDetector) run(ctx context.Context) {
	for d.getEarliestArrival(time.Now()); clock.Sleep(ctx, heartbeatInterval); {
		d.getEarliestArrival(time.Now())
	}
}

// getEarliestArrival returns when a request that is read at now may have reached the machine. Each call is a heartbeat.
func (d *pauseDetector) getEarliestArrival(now time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.lastHeartbeat.IsZero() && now.Sub(d.lastHeartbeat) > maxUnnoticedDelay {
		if d.lastHeartbeat.Sub(d.pauseEnd) > backlogTime {
			d.pauseStart = d.lastHeartbeat
		}
		d.pauseEnd = now
	}
	if now.After(d.lastHeartbeat) {
		d.lastHeartbeat = now
	}
	if now.Sub(d.pauseEnd) <= backlogTime {
		return d.pauseStart
	}
	return now
}

func (d *pauseDetector) getPauseEnd() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.pauseEnd
}
