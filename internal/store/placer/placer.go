// Package placer gives a store's shard leaders their credits. It connects a policy.Fleet to the member view,
// a timer and one stream to every scheduler.
package placer

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Config configures a Placer.
type Config struct {
	Endpoint *transport.Endpoint
	Members  *membership.Watcher
	Policy   policy.Options
	Metrics  prometheus.Registerer
}

// Placer is shared by all shards of a store. It is safe for concurrent use, and no method blocks.
type Placer struct {
	config Config
	timer  *time.Timer

	// mu guards fleet. It is taken before a stream's lock.
	mu    sync.Mutex
	fleet *policy.Fleet
}

// New returns a placer that refuses everything until Run has received a cell summary.
func New(config Config) (*Placer, error) {
	if config.Endpoint == nil || config.Members == nil {
		return nil, errors.New("create placer: Endpoint and Members are required")
	}
	p := &Placer{config: config}
	p.fleet = policy.NewFleet(policy.FleetConfig{
		Options: config.Policy, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		ScheduleTick: func(at time.Time) { p.timer.Reset(time.Until(at)) },
	})
	p.timer = time.AfterFunc(time.Hour, func() { p.update(p.fleet.Tick) })
	counters := &p.fleet.Counters
	for event, counter := range map[string]*uint64{
		"pooled": &counters.Pooled, "awaited": &counters.Awaited, "refused": &counters.Refused, "failed_over": &counters.FailedOver,
	} {
		promauto.With(config.Metrics).NewCounterFunc(prometheus.CounterOpts{
			Name: "burst_placer_events_total", ConstLabels: prometheus.Labels{"event": event},
			Help: "Invocations whose credit was pooled, awaited or refused, and requests that failed_over to another scheduler.",
		}, func() (total float64) {
			p.update(func(time.Time) { total = float64(*counter) })
			return total
		})
	}
	return p, nil
}

func (p *Placer) update(change func(now time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(time.Now())
}

// Run keeps a stream to every scheduler until ctx ends.
func (p *Placer) Run(ctx context.Context) error {
	var workers membership.Workers[*policy.SchedulerLink]
	defer workers.Stop()
	p.config.Members.Follow(ctx, func(view *membership.View) {
		expected := make(map[*policy.SchedulerLink]func(context.Context))
		p.update(func(now time.Time) {
			for address, link := range p.fleet.SetView(view, now) {
				expected[link] = func(ctx context.Context) {
					p.config.Endpoint.KeepStream(ctx, address, wire.CreditsService, transport.StreamOptions{IsLossless: true, FlushInterval: policy.FlushInterval},
						func(stream *transport.Stream) { p.serveStream(link, stream) })
				}
			}
		})
		workers.Reconcile(ctx, expected)
	})
	return nil
}

func (p *Placer) serveStream(link *policy.SchedulerLink, stream *transport.Stream) {
	p.update(func(time.Time) { p.fleet.Connect(link, func(message *wire.PlacerMessage) { stream.Send(message) }) })
	_ = transport.ReceiveBatches(stream, func(update *wire.PlacerUpdate) { // KeepStream opens another.
		p.update(func(now time.Time) { p.fleet.ApplyUpdate(link, update, now) })
	})
	p.update(func(now time.Time) { p.fleet.Disconnect(link, now) })
}

// Place is policy.Fleet.Place. It calls done with the placer locked.
func (p *Placer) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	p.update(func(now time.Time) { p.fleet.Place(request, done, now) })
}

// Cancel returns a credit that will not be released.
func (p *Placer) Cancel(credit *wire.Credit) {
	p.update(func(time.Time) { p.fleet.ReturnCredit(credit) })
}

// CountFreeSlots is policy.Fleet.CountFreeSlots.
func (p *Placer) CountFreeSlots(version *wire.Version) (slotCount int) {
	p.update(func(time.Time) { slotCount = p.fleet.CountFreeSlots(version) })
	return slotCount
}
