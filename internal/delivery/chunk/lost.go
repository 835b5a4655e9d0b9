package chunk

import (
	"context"
	"errors"
	"sync"
	"time"
)

// LossLifetime is how long a source of NewLossCache repeats ErrNotFound. A rerun that follows it sooner would fail without a fetch.
const LossLifetime = time.Second

type lossCache struct {
	source Source
	// losses maps a Hash to its error.
	losses sync.Map
}

// NewLossCache returns a source that remembers ErrNotFound. The kernel lets the waiters for one page read it in turn, and
// each of them would otherwise keep its slot while all earlier ones ask every store.
func NewLossCache(source Source) Source { return &lossCache{source: source} }

func (c *lossCache) Get(ctx context.Context, hash Hash) ([]byte, error) {
	if loss, isLost := c.losses.Load(hash); isLost {
		return nil, loss.(error)
	}
	stored, err := c.source.Get(ctx, hash)
	if errors.Is(err, ErrNotFound) {
		if _, isKnown := c.losses.LoadOrStore(hash, err); !isKnown {
			time.AfterFunc(LossLifetime, func() { c.losses.Delete(hash) })
		}
	}
	return stored, err
}
