package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	cellSize         = 64
	placerCount      = 8
	schedulerCount   = 2
	tickInterval     = 2 * time.Millisecond
	cleanupInterval  = 2 * time.Second
	maxProbes        = 3
	staleViewRefresh = 100 * time.Millisecond
)

// strategy installs itself in a world, and returns the function that places one invocation.
type strategy func(*world) (place func(*invocation))

// production is the two-level policy, driven as packages placer and scheduler drive it.
type production struct {
	*world
	cells    map[string]*policy.Cell
	placers  []*placer
	planners []*placement.Planner
}

type placer struct {
	fleet     *policy.Fleet
	estimates []*policy.CellEstimate
}

func newProductionStrategy(options placement.Options) strategy {
	return func(w *world) func(*invocation) {
		p := &production{world: w, cells: make(map[string]*policy.Cell)}
		for range placerCount {
			p.placers = append(p.placers, &placer{fleet: policy.NewFleet(policy.Options{Options: options}, w.random)})
		}
		for index := range schedulerCount {
			p.addPlanner(index, options)
		}
		for hosts := range slices.Chunk(w.hosts, cellSize) {
			p.addCell(hosts)
		}
		w.deploy = func(states []*wire.FunctionState) {
			for _, planner := range p.planners {
				planner.UpdateFunctions(&wire.FunctionUpdate{IsComplete: true, Functions: states})
			}
		}
		return func(call *invocation) { p.place(call, p.placers[w.random.IntN(placerCount)], nil) }
	}
}

// addPlanner adds the planner of a scheduler that is active for every schedulerCount-th cell.
func (p *production) addPlanner(index int, options placement.Options) {
	planner := placement.NewPlanner(options)
	p.planners = append(p.planners, planner)
	var fleet []placement.CellSize
	for hosts := range slices.Chunk(p.hosts, cellSize) {
		fleet = append(fleet, placement.CellSize{Name: fmt.Sprint("cell-", len(fleet)), HostCount: len(hosts), IsActive: len(fleet)%schedulerCount == index})
	}
	planner.SetFleet(fleet)
	var step func()
	step = func() {
		planner.Step(p.getTime())
		if report := planner.TakeDemandReport(p.getTime()); report != nil {
			report.Scheduler = fmt.Sprint(index)
			p.demandReportCount++
			for _, peer := range p.planners {
				if peer != planner {
					p.schedule(networkDelay, func() { peer.ApplyDemandReport(report) })
				}
			}
		}
		p.schedule(placement.StepInterval, step)
	}
	step()
}

func (p *production) addCell(hosts []*host) {
	index := len(p.cells)
	name := fmt.Sprintf("cell-%d", index)
	cell := policy.NewCell(name, p.planners[index%schedulerCount])
	p.cells[name] = cell
	for offset, h := range hosts {
		session := cell.AddHost(&wire.Member{Name: fmt.Sprint(name, "/", offset), Slots: uint32(p.slotsPerHost)}, h)
		h.report = func(report *wire.HostReport) { cell.ApplyReport(session, report, p.getTime()) }
		h.disconnect = func() { cell.RemoveHost(session, p.getTime()) }
		h.report(&wire.HostReport{Load: h.getLoad()})
		h.reportLoadChange()
	}
	for i := range p.placers {
		p.placers[i].estimates = append(p.placers[i].estimates, new(policy.CellEstimate))
	}
	var tick func()
	tick = func() {
		if p.elapsed%cleanupInterval == 0 {
			cell.RemoveInactive(p.getTime())
		}
		cell.Tick(p.getTime())
		if summary := cell.TakeSummary(p.getTime()); summary != nil {
			p.schedule(networkDelay, func() {
				for _, each := range p.placers {
					each.estimates[index].ApplySummary(summary)
				}
			})
		}
		p.schedule(tickInterval, tick)
	}
	tick()
}

func (p *production) place(call *invocation, from *placer, refused []*policy.CellEstimate) {
	estimates := from.estimates
	if len(refused) > 0 {
		estimates = slices.DeleteFunc(slices.Clone(estimates), func(e *policy.CellEstimate) bool { return slices.Contains(refused, e) })
	}
	request := &wire.PlaceRequest{Version: call.version, ReservationId: call.id, Accepted: call.isRerun}
	choice := from.fleet.ChooseCell(estimates, request, p.getTime())
	if choice.Cell == nil || len(refused) == maxProbes {
		return
	}
	choice.Cell.RecordRequest()
	reply := func(response *wire.PlaceResponse) {
		if response.Queued {
			return
		}
		p.schedule(networkDelay, func() {
			choice.Cell.RecordResponse(response)
			if response.Placement == nil {
				p.place(call, from, append(refused, choice.Cell))
			}
		})
	}
	p.schedule(networkDelay, func() { p.cells[choice.Cell.Name()].Place(request, reply, p.getTime()) })
}

// newGreedyStrategy sends each version to its least loaded holder with a free slot, in a view that all
// placers share and that is refreshed every staleViewRefresh. A full host costs a retry at a random one.
func newGreedyStrategy(w *world) func(*invocation) {
	best := make(map[*wire.Version]*host)
	var refresh func()
	refresh = func() {
		clear(best)
		w.schedule(staleViewRefresh, refresh)
	}
	refresh()
	drawHost := func() *host { return w.hosts[w.random.IntN(len(w.hosts))] }
	var probe func(call *invocation, target *host, probeCount int)
	probe = func(call *invocation, target *host, probeCount int) {
		w.schedule(2*networkDelay, func() {
			if !target.start(call) && probeCount < maxProbes {
				probe(call, drawHost(), probeCount+1)
			}
		})
	}
	return func(call *invocation) {
		if holders := w.holders[call.version]; best[call.version] == nil && len(holders) > 0 {
			best[call.version] = slices.MinFunc(holders, func(a, b *host) int { return len(a.running) - len(b.running) })
		}
		target := best[call.version]
		if target == nil {
			target = drawHost()
		}
		probe(call, target, 1)
	}
}
