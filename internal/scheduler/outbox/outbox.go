// Package outbox batches the items that many goroutines send on one stream.
//
// Writers add to a pending message and never block on the network. One sender takes the whole
// message at a time, so an item leaves at once on an idle stream and batches grow with the load.
package outbox

import (
	"context"
	"sync"
)

// Outbox holds the pending message, of type M, of one stream. It is safe for concurrent use.
type Outbox[M any] struct {
	ready chan struct{}

	mu      sync.Mutex
	pending *M
}

// New returns an empty outbox.
func New[M any]() *Outbox[M] {
	return &Outbox[M]{ready: make(chan struct{}, 1)}
}

// Add lets fill add to the pending message, and wakes the sender.
func (o *Outbox[M]) Add(fill func(pending *M)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pending == nil {
		o.pending = new(M)
		o.ready <- struct{}{}
	}
	fill(o.pending)
}

// Drain passes each pending message to send, until send fails or ctx ends. Only one goroutine may
// call it.
func (o *Outbox[M]) Drain(ctx context.Context, send func(*M) error) error {
	for {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		o.mu.Lock()
		message := o.pending
		o.pending = nil
		o.mu.Unlock()
		if err := send(message); err != nil {
			return err
		}
	}
}
