// Package placer finds slots for a store's shard leaders.
//
// It keeps one session to every scheduler, picks a cell from the pushed summaries, and asks that
// cell's active scheduler. A request that stays unanswered is hedged to the standby, and a scheduler
// that loses a hedge is passed over until it is heard from again, so a silent scheduler delays only
// the requests of its first few milliseconds. While a version is in a burst, the placer also reserves
// a few slots ahead of its arrivals.
package placer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduler/policy"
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
	Policy   policy.Options
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Placer is shared by all shards of a store. It is safe for concurrent use.
type Placer struct {
	config     Config
	events     *prometheus.CounterVec
	takenAhead prometheus.Counter

	// mu guards the fields below, and every session and call. It is taken before an outbox's lock.
	mu       sync.Mutex
	sessions map[string]*schedulerStream // by scheduler address
	routes   []route
	fleet    *policy.Fleet
	hedger   policy.Hedger
	pools    map[string]*aheadPool // by manifest hash
	// aheadCount is the number of calls in pools.
	aheadCount int
	// estimates is scratch space for listEstimatesLocked.
	estimates []*policy.CellEstimate
}

// route is one cell and its links, the active scheduler's first.
type route struct {
	cell  string
	links []*link
}

// New returns a placer that refuses everything until Run has received a cell summary.
func New(config Config) (*Placer, error) {
	if config.Endpoint == nil || config.Members == nil {
		return nil, errors.New("create placer: Endpoint and Members are required")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	p := &Placer{
		config:   config,
		hedger:   policy.NewHedger(minHedgeDelay),
		sessions: make(map[string]*schedulerStream),
		pools:    make(map[string]*aheadPool),
		fleet:    policy.NewFleet(config.Policy, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "burst_placer_events_total",
			Help: "Placement events: taken_ahead, expired_ahead, hedged, failed_over and refused.",
		}, []string{"event"}),
	}
	p.takenAhead = p.events.WithLabelValues("taken_ahead")
	if config.Metrics != nil {
		if err := config.Metrics.Register(p.events); err != nil {
			return nil, fmt.Errorf("register placer metrics: %w", err)
		}
	}
	return p, nil
}

// Run keeps a session to every scheduler until ctx ends.
func (p *Placer) Run(ctx context.Context) error {
	var workers membership.Workers[*schedulerStream]
	defer workers.Stop()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { p.expireAhead(ctx) })
	p.config.Members.Follow(ctx, func(view *membership.View) {
		expected := make(map[*schedulerStream]func(context.Context))
		for _, s := range p.applyView(view) {
			expected[s] = s.run
		}
		workers.Reconcile(ctx, expected)
	})
	return nil
}

// applyView rebuilds the routes and returns the sessions that they use.
func (p *Placer) applyView(view *membership.View) map[string]*schedulerStream {
	p.mu.Lock()
	defer p.mu.Unlock()
	sessions := make(map[string]*schedulerStream)
	for _, scheduler := range view.Schedulers() {
		sessions[scheduler.Address] = p.sessions[scheduler.Address]
		if sessions[scheduler.Address] == nil {
			sessions[scheduler.Address] = newSchedulerStream(p, scheduler.Address)
		}
	}
	p.sessions, p.routes = sessions, nil
	for _, cell := range view.Cells() {
		next := route{cell: cell.Name}
		for _, scheduler := range view.SchedulersFor(cell.Name) {
			next.links = append(next.links, sessions[scheduler.Address].getLinkLocked(cell.Name))
		}
		p.routes = append(p.routes, next)
	}
	return sessions
}

// chooseLink returns the link to use for the cell, other than those in excluded, or nil. The standby
// takes over while the active scheduler is silent, or lacks many of the cell's hosts.
func (r *route) chooseLink(excluded []*link) *link {
	var best *link
	for _, candidate := range r.links {
		switch {
		case candidate.estimate.HostCount() == 0 || slices.Contains(excluded, candidate):
		case best == nil,
			best.session.silent && !candidate.session.silent,
			!candidate.session.silent && best.estimate.HostCount()*4 < candidate.estimate.HostCount()*3:
			best = candidate
		}
	}
	return best
}

func (p *Placer) findRouteLocked(cell string) *route {
	index, found := slices.BinarySearchFunc(p.routes, cell, func(r route, cell string) int { return cmp.Compare(r.cell, cell) })
	if !found {
		return &route{}
	}
	return &p.routes[index]
}

// listEstimatesLocked returns the estimate of each reachable cell that is not in excludedCells.
func (p *Placer) listEstimatesLocked(excludedCells []string, excludedLinks []*link) []*policy.CellEstimate {
	p.estimates = p.estimates[:0]
	for index := range p.routes {
		if r := &p.routes[index]; !slices.Contains(excludedCells, r.cell) {
			if chosen := r.chooseLink(excludedLinks); chosen != nil {
				p.estimates = append(p.estimates, &chosen.estimate)
			}
		}
	}
	return p.estimates
}

// Cancel frees a reservation that will not be released. It does not block.
func (p *Placer) Cancel(placement *wire.Placement, reservationID uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cancelLocked(placement, reservationID)
}

func (p *Placer) cancelLocked(placement *wire.Placement, reservationID uint64) {
	if s := p.sessions[placement.Scheduler]; s != nil {
		s.cancelLocked(placement, reservationID)
	}
}
