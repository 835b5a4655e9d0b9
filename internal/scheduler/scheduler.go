// Package scheduler is the scheduler role: it connects packages policy and placement to hosts and stores.
//
// A scheduler keeps only soft state, for every cell whose hosts open a stream to it, and grants credits for
// any of them on request. Being active or the standby is the stores' convention, not a lock: hosts reject
// releases that do not fit, so two schedulers that both act cost a move at worst.
package scheduler

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler/relay"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// tickInterval is the resolution of timeouts and summaries. An idle scheduler does not tick.
	tickInterval    = 2 * time.Millisecond
	cleanupInterval = 2 * time.Second
)

// Config configures a Scheduler.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Members  *membership.Watcher
	Policy   policy.Options
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Scheduler serves wire.Scheduler and relays its hosts' lease renewals, releases and results.
type Scheduler struct {
	wire.UnimplementedSchedulerServer
	config     Config
	tickNeeded chan struct{}
	planning   *planning

	// mu guards the fields below and every Cell. It is taken before a stream's lock.
	mu      sync.Mutex
	planner *placement.Planner
	cells   map[string]*policy.Cell
	hosts   map[uint64]*hostStream // by epoch
	placers map[*transport.Stream]struct{}
	// reservedCounts holds the reserved concurrency of each function that has any.
	reservedCounts map[string]uint32
}

// New registers the scheduler's services. The caller keeps the role's membership.Lease.
func New(config Config) (*Scheduler, error) {
	if config.Endpoint == nil || config.Router == nil || config.Members == nil {
		return nil, errors.New("create scheduler: Endpoint, Router and Members are required")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Scheduler{
		config:     config,
		tickNeeded: make(chan struct{}, 1),
		planner:    placement.NewPlanner(config.Policy.Options),
		cells:      make(map[string]*policy.Cell),
		hosts:      make(map[uint64]*hostStream),
		placers:    make(map[*transport.Stream]struct{}),

		reservedCounts: make(map[string]uint32),
	}
	if config.Metrics != nil {
		if err := config.Metrics.Register(collector{s}); err != nil {
			return nil, err
		}
	}
	s.planning = newPlanning(s)
	wire.RegisterSchedulerServer(config.Endpoint, s)
	config.Endpoint.RegisterStream(wire.CreditsService, transport.StreamOptions{IsLossless: true}, s.servePlacer)
	config.Endpoint.RegisterStream(wire.HostReportsService, transport.StreamOptions{IsLossless: true, FlushInterval: policy.FlushInterval}, s.serveHost)
	membership.RegisterFenceRelay(config.Endpoint, config.Router)
	membership.RegisterRelay(membership.Config{Endpoint: config.Endpoint, Router: config.Router})
	relay.Register(relay.Config{Endpoint: config.Endpoint, Router: config.Router, Members: config.Members})
	return s, nil
}

// Run drives timeouts and summaries, and follows the member view, until ctx ends.
func (s *Scheduler) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.planning.run(ctx) })
	cleanup := time.NewTicker(cleanupInterval)
	defer cleanup.Stop()
	viewChanged := s.config.Members.Changed()
	for {
		select {
		case <-s.tickNeeded:
			time.Sleep(tickInterval)
			s.tick()
		case <-viewChanged:
			viewChanged = s.config.Members.Changed()
			s.update(func(time.Time) {
				for _, h := range s.hosts {
					s.applyViewLocked(h)
				}
				s.divideReservationsLocked()
			})
		case <-cleanup.C:
			s.update(func(now time.Time) {
				for _, cell := range s.cells {
					cell.RemoveInactive(now)
				}
			})
		case <-ctx.Done():
			return nil
		}
	}
}

// update runs change under mu and schedules a tick for whatever it starts.
func (s *Scheduler) update(change func(now time.Time)) {
	s.mu.Lock()
	change(time.Now())
	s.mu.Unlock()
	s.scheduleTick()
}

func (s *Scheduler) scheduleTick() {
	select {
	case s.tickNeeded <- struct{}{}:
	default:
	}
}

func (s *Scheduler) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	var summaries []*wire.CellSummary
	for _, cell := range s.cells {
		cell.Tick(now)
		if summary := cell.TakeSummary(now); summary != nil {
			summaries = append(summaries, summary)
		}
		if cell.NeedsTick() {
			s.scheduleTick()
		}
	}
	if len(summaries) == 0 {
		return
	}
	for placer := range s.placers {
		placer.Send(&wire.PlacerUpdate{Summaries: summaries})
	}
}

func (s *Scheduler) getCellLocked(name string) *policy.Cell {
	if s.cells[name] == nil {
		s.cells[name] = policy.NewCell(name, s.planner.GetCell(name), 1+rand.Uint64()/2)
		s.cells[name].SetReservations(s.reservedCounts, s.config.Members.View().Cells())
	}
	return s.cells[name]
}
