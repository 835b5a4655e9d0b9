// Package retry spaces the attempts of an operation that fails, with exponential backoff and jitter.
package retry

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/burst-runtime/burst/internal/clock"
)

// Backoff yields delays that double up to a maximum. Each deviates at random by up to half, so that the
// nodes that one failure has hit do not return together. It is not safe for concurrent use.
type Backoff struct{ backoff.ExponentialBackOff }

// NewBackoff returns a Backoff at initialDelay. Reset returns it there, and NextBackOff takes a delay
// without sleeping.
func NewBackoff(initialDelay, maxDelay time.Duration) *Backoff {
	return &Backoff{backoff.ExponentialBackOff{InitialInterval: initialDelay, MaxInterval: maxDelay, Multiplier: 2, RandomizationFactor: 0.5}}
}

// Sleep waits for the next delay. It returns false if ctx ends first.
func (b *Backoff) Sleep(ctx context.Context) bool { return clock.Sleep(ctx, b.NextBackOff()) }
