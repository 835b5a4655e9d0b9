package placer

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxAheadAge is far below the time for which a host keeps a reservation.
	maxAheadAge = 300 * time.Millisecond
	// maxRefillCount is the most reservations that one arrival makes ahead.
	maxRefillCount = 3
)

// aheadPool holds the reservations of one version that were made before their invocations arrived. A
// request that takes one needs no round trip, and finds its sandbox already restored.
type aheadPool struct {
	rate policy.RestoreRate
	// calls holds answered and unanswered calls, oldest first.
	calls []*call
}

// takeAheadLocked returns the oldest usable reservation that was made ahead for request, or nil.
func (p *Placer) takeAheadLocked(request *wire.PlaceRequest) *wire.Placement {
	pool := p.pools[string(request.Version.Manifest)]
	if pool == nil || len(request.ExcludedAddresses) > 0 {
		return nil
	}
	view := p.config.Members.View()
	index := slices.IndexFunc(pool.calls, func(c *call) bool {
		host := view.MemberByEpoch(c.placement.GetHostEpoch())
		return host != nil && !host.Draining && !slices.Contains(request.AvoidEpochs, host.Epoch) && time.Since(c.startedAt) < maxAheadAge
	})
	if index < 0 {
		return nil
	}
	placement := pool.calls[index].placement
	pool.calls = slices.Delete(pool.calls, index, index+1)
	p.aheadCount--
	p.takenAhead.Inc()
	return placement
}

// refillAheadLocked follows each placement of version, and reserves ahead as far as its rate justifies.
func (p *Placer) refillAheadLocked(version *wire.Version, placement *wire.Placement) {
	if !placement.Restores || p.config.Policy.DisableReserveAhead {
		return
	}
	pool := p.pools[string(version.Manifest)]
	if pool == nil {
		pool = &aheadPool{rate: policy.NewRestoreRate()}
		p.pools[string(version.Manifest)] = pool
	}
	now := time.Now()
	pool.rate.RecordRestore(now)
	count := min(maxRefillCount, pool.rate.GetAheadCount(now)-len(pool.calls))
	if count <= 0 {
		return
	}
	for range min(count, policy.GetAheadLimit(p.listEstimatesLocked(nil, nil))-p.aheadCount) {
		pool.calls = append(pool.calls, p.startCallLocked(&wire.PlaceRequest{Version: version, ReservationId: rand.Uint64() | 1}))
		p.aheadCount++
	}
}

// expireAhead cancels the reservations that no invocation has taken in time, until ctx ends.
func (p *Placer) expireAhead(ctx context.Context) {
	ticker := time.NewTicker(maxAheadAge / 2)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		p.mu.Lock()
		for manifest, pool := range p.pools {
			for len(pool.calls) > 0 && time.Since(pool.calls[0].startedAt) >= maxAheadAge {
				p.discardAheadLocked(pool.calls[0])
				pool.calls = pool.calls[1:]
			}
			if len(pool.calls) == 0 && pool.rate.GetAheadCount(time.Now()) == 0 {
				delete(p.pools, manifest)
			}
		}
		p.mu.Unlock()
	}
}

func (p *Placer) discardAheadLocked(c *call) {
	p.aheadCount--
	p.events.WithLabelValues("expired_ahead").Inc()
	if !c.finished {
		c.finishLocked(nil, context.DeadlineExceeded)
	} else if c.placement != nil {
		p.cancelLocked(c.placement, c.request.ReservationId)
	}
}
