package placer

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

func (p *Placer) markLoadsChanged() {
	select {
	case p.loadsChanged <- struct{}{}:
	default:
	}
}

// reportDemand sends the fleet's demand to the schedulers when it changes or is due again, until ctx ends.
func (p *Placer) reportDemand(ctx context.Context) {
	refresh := time.NewTicker(policy.DemandRefreshInterval)
	defer refresh.Stop()
	for {
		select {
		case <-p.loadsChanged:
		case <-refresh.C:
		case <-ctx.Done():
			return
		}
		time.Sleep(p.sendDemand())
	}
}

// sendDemand returns the least delay before its next call.
func (p *Placer) sendDemand() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	demand, delay := p.fleet.TakeDemand(p.listEstimatesLocked(nil, nil), time.Now())
	if demand == nil {
		return delay
	}
	cells := make(map[*schedulerStream][]string)
	for index := range p.routes {
		if chosen := p.routes[index].chooseLink(nil); chosen != nil {
			cells[chosen.session] = append(cells[chosen.session], chosen.cell)
		}
	}
	for s, names := range cells {
		s.outbox.Add(func(pending *wire.PlacerMessage) {
			pending.Demand = &wire.FleetDemand{Cells: names, Slots: demand.Slots, Functions: demand.Functions}
		})
	}
	return delay
}
