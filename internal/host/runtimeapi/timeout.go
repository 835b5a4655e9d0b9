package runtimeapi

import (
	"context"
	"sync"
	"time"
)

// A stall time may be sampled, so it is read stallSampleCount times in each timeout, but at most once in minStallInterval.
const (
	stallSampleCount = 100
	minStallInterval = 10 * time.Millisecond
	// maxFirstSampleDelay applies to a long timeout, because the invocation's caller may have a short one.
	maxFirstSampleDelay = 50 * time.Millisecond
)

// GetSampleInterval returns the time between two periodic calls of Invocation.StallTime.
func GetSampleInterval(timeout time.Duration) time.Duration {
	return max(timeout/stallSampleCount, minStallInterval)
}

// GetFirstSampleDelay returns the time from the start of timeout to the first periodic call of Invocation.StallTime.
func GetFirstSampleDelay(timeout time.Duration) time.Duration {
	return min(timeout, GetSampleInterval(timeout), maxFirstSampleDelay)
}

// WithTimeoutCause is context.WithTimeoutCause with a timeout that the growth of stallTime extends.
func WithTimeoutCause(parent context.Context, timeout time.Duration, stallTime func() time.Duration, cause error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stopTimeout := startTimeout(timeout, stallTime, nil, func() { cancel(cause) })
	return ctx, func() {
		stopTimeout()
		cancel(nil)
	}
}

// startTimeout calls expire once timeout has passed, not counting the growth
// of stallTime and callLoss (which may be nil), unless stop is called first.
func startTimeout(timeout time.Duration, stallTime, callLoss func() time.Duration, expire func()) (stop func()) {
	getLoss := func() (loss time.Duration) {
		if stallTime != nil {
			loss = stallTime()
		}
		if callLoss != nil {
			loss += callLoss()
		}
		return loss
	}
	startedAt, initialLoss := time.Now(), getLoss()
	interval := GetSampleInterval(timeout)

	var mu sync.Mutex // guards timer, which is nil once stopped
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(GetFirstSampleDelay(timeout), func() {
		remaining := timeout - time.Since(startedAt) + getLoss() - initialLoss
		mu.Lock()
		defer mu.Unlock()
		switch {
		case timer == nil:
		case remaining > 0:
			timer.Reset(min(max(remaining, minStallInterval), interval))
		default:
			expire()
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}
