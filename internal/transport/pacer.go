package transport

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/transport/link"
)

// pacedShare is the part of the link that fault and bulk payloads may use. The rest is left for
// control traffic and framing.
const pacedShare = 0.95

// pacer holds payloads back in the sender, where they can be reordered, instead of in the link.
type pacer struct {
	limiter *rate.Limiter // nil when pacing is off
	// bulkTurn admits one bulk payload to the limiter at a time, so a fault waits behind at most one.
	bulkTurn *semaphore.Weighted
}

func newPacer(bitsPerSecond int64) *pacer {
	p := &pacer{bulkTurn: semaphore.NewWeighted(1)}
	if bitsPerSecond > 0 {
		p.limiter = link.NewLimiter(pacedShare * float64(bitsPerSecond) / 8)
	}
	return p
}

// Pacer keeps some of a node's traffic below a rate of its own.
type Pacer interface {
	WaitToSend(ctx context.Context, class Class, byteCount int) error
}

// NewPacer returns a Pacer for a link of bitsPerSecond. Zero turns pacing off.
func NewPacer(bitsPerSecond int64) Pacer { return newPacer(bitsPerSecond) }

// GetPaceBitsPerSecond returns Config.PaceBitsPerSecond.
func (e *Endpoint) GetPaceBitsPerSecond() int64 { return e.config.PaceBitsPerSecond }

// WaitToSend blocks until the link has room for byteCount bytes of a class.
func (p *pacer) WaitToSend(ctx context.Context, class Class, byteCount int) error {
	if p.limiter == nil || class == ClassControl {
		return nil
	}
	if class == ClassBulk {
		if err := p.bulkTurn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.bulkTurn.Release(1)
	}
	for ; byteCount > 0; byteCount -= link.SegmentSize {
		if err := p.limiter.WaitN(ctx, min(byteCount, link.SegmentSize)); err != nil {
			return err
		}
	}
	return nil
}
