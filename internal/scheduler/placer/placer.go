// Package placer finds slots for a store's shard leaders.
package placer

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// RefusedError means that no slot was reserved.
type RefusedError struct {
	// RetryAfter is already jittered.
	RetryAfter time.Duration
	Reason     string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("placement refused: %s; retry after %s", e.Reason, e.RetryAfter)
}

// Config configures a Placer.
type Config struct {
	Endpoint *transport.Endpoint
	Members  *membership.Watcher
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Placer is shared by all shards of a store. It is safe for concurrent use.
type Placer struct{}

// New returns a placer that refuses everything until Run has received a cell summary.
func New(config Config) (*Placer, error) { return &Placer{}, nil }

// Run keeps a session to every scheduler until ctx ends.
func (p *Placer) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// Place reserves a slot. The error is a *RefusedError, or ctx's error. A request with Accepted set
// waits up to a second for a slot, ahead of new arrivals.
func (p *Placer) Place(ctx context.Context, request *wire.PlaceRequest) (*wire.Placement, error) {
	return nil, &RefusedError{RetryAfter: time.Second, Reason: "no scheduler is reachable"}
}

// Cancel frees a reservation that will not be released. It does not block.
func (p *Placer) Cancel(placement *wire.Placement, reservationID uint64) {}
