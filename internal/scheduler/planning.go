package scheduler

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Credits wait while a step holds the lock, so restFactor times its duration follows it, up to maxRestTime.
const restFactor, maxRestTime = 9, 100 * time.Millisecond

// planning connects the scheduler's placement.Planner to the member view, the catalog and the other schedulers.
type planning struct {
	wire.UnimplementedDemandExchangeServer
	scheduler  *Scheduler
	stepNeeded chan struct{}
	// calls holds the goroutines. A call that fails is not repeated, because the next refresh replaces it.
	calls sync.WaitGroup
}

func newPlanning(s *Scheduler) *planning {
	p := &planning{scheduler: s, stepNeeded: make(chan struct{}, 1)}
	s.planner.OnChange = p.scheduleStep
	wire.RegisterDemandExchangeServer(s.config.Endpoint, p)
	return p
}

func (p *planning) scheduleStep() {
	select {
	case p.stepNeeded <- struct{}{}:
	default:
	}
}

// run returns when ctx ends.
func (p *planning) run(ctx context.Context) {
	s := p.scheduler
	defer p.calls.Wait()
	p.calls.Go(func() { s.config.Members.Follow(ctx, p.applyView) })
	p.calls.Go(func() {
		for ok := true; ok; ok = clock.Sleep(ctx, placement.DemandRefreshInterval) {
			_ = s.config.Router.Call(ctx, router.CatalogGroup, p.watchFunctions) // The plans stay as they are meanwhile.
		}
	})
	refresh := time.NewTicker(placement.DemandRefreshInterval)
	defer refresh.Stop()
	for stepTime := time.Duration(0); clock.Sleep(ctx, max(placement.StepInterval, min(restFactor*stepTime, maxRestTime))); {
		select {
		case <-p.stepNeeded:
		case <-refresh.C:
			p.recordHistory(ctx)
		case <-ctx.Done():
		}
		stepTime = p.step(ctx)
	}
}

// step returns the time for which it has held the lock.
func (p *planning) step(ctx context.Context) (lockTime time.Duration) {
	s := p.scheduler
	s.mu.Lock()
	now := time.Now()
	if s.planner.Step(now) {
		p.scheduleStep()
	}
	report := s.planner.TakeDemandReport(now)
	lockTime = time.Since(now)
	s.mu.Unlock()
	if report == nil {
		return lockTime
	}
	report.Scheduler = s.config.Endpoint.Name()
	for _, peer := range s.config.Members.View().Schedulers() {
		if peer.Name != report.Scheduler {
			p.startCall(ctx, func(ctx context.Context) {
				_, _ = wire.NewDemandExchangeClient(s.config.Endpoint.Conn(peer.Address, transport.ClassControl)).ReportDemand(ctx, report)
			})
		}
	}
	return lockTime
}

func (p *planning) recordHistory(ctx context.Context) {
	s := p.scheduler
	s.mu.Lock()
	records := &wire.DemandRecords{Functions: s.planner.ListHistory(time.Now())}
	s.mu.Unlock()
	if len(records.Functions) > 0 {
		p.startCall(ctx, func(ctx context.Context) {
			_, _ = router.CallMethod(ctx, s.config.Router, router.CatalogGroup, wire.NewFunctionsClient, wire.FunctionsClient.RecordDemand, records)
		})
	}
}

func (p *planning) startCall(ctx context.Context, call func(context.Context)) {
	p.calls.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, placement.DemandRefreshInterval)
		defer cancel()
		call(ctx)
	})
}

// ReportDemand implements wire.DemandExchangeServer.
func (p *planning) ReportDemand(_ context.Context, report *wire.DemandReport) (*wire.Empty, error) {
	p.scheduler.mu.Lock()
	defer p.scheduler.mu.Unlock()
	p.scheduler.planner.ApplyDemandReport(report)
	return &wire.Empty{}, nil
}

func (p *planning) watchFunctions(ctx context.Context, conn grpc.ClientConnInterface) error {
	stream, err := wire.NewFunctionsClient(conn).WatchFunctions(ctx, &wire.Empty{})
	for err == nil {
		var update *wire.FunctionUpdate
		if update, err = stream.Recv(); err == nil {
			p.scheduler.update(func(time.Time) {
				p.scheduler.planner.UpdateFunctions(update)
				p.scheduler.updateReservationsLocked(update)
			})
		}
	}
	return err
}

func (p *planning) applyView(view *membership.View) {
	s := p.scheduler
	var fleet []placement.CellSize
	for _, cell := range view.Cells() {
		schedulers := view.SchedulersFor(cell.Name)
		isActive := len(schedulers) > 0 && schedulers[0].Name == s.config.Endpoint.Name()
		fleet = append(fleet, placement.CellSize{Name: cell.Name, Zone: cell.Zone, HostCount: len(cell.Hosts), IsActive: isActive})
	}
	var peers []string
	for _, peer := range view.Schedulers() {
		peers = append(peers, peer.Name)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planner.SetHosts(view.Hosts())
	s.planner.SetFleet(fleet)
	s.planner.RetainPeers(peers)
}
