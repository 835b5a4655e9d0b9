package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	cellSize          = 64
	placerCount       = 8
	hostsPerScheduler = 500
	tickInterval      = 2 * time.Millisecond
	cleanupInterval   = 2 * time.Second
	maxProbes         = 3
	staleViewRefresh  = 100 * time.Millisecond
)

var schedulerMember = &wire.Member{Role: wire.Role_ROLE_SCHEDULER, Epoch: 1 << 32}

// strategy installs itself in a world, and returns the function that places one invocation.
type strategy func(*world) (place func(*invocation))

// production is the two-level policy, driven as packages placer and scheduler drive it.
type production struct {
	*world
	cells          map[string]*policy.Cell
	placers        []*placer
	planners       []*placement.Planner
	schedulerCount int
}

// placer is a store. One link stands for its streams to all schedulers.
type placer struct {
	fleet *policy.Fleet
	link  *policy.SchedulerLink
}

func newProductionStrategy(options placement.Options) strategy {
	return func(w *world) func(*invocation) {
		p := &production{world: w, cells: make(map[string]*policy.Cell), schedulerCount: max(2, len(w.hosts)/hostsPerScheduler)}
		for index := range p.schedulerCount {
			p.addPlanner(index, options)
		}
		for range placerCount {
			p.addPlacer(options)
		}
		p.addHosts(0)
		w.addLateHosts = func() {
			first := w.joinedCount
			w.joinedCount = len(w.hosts)
			p.addHosts(first)
		}
		w.publish = func(update *wire.FunctionUpdate) {
			for _, planner := range p.planners {
				planner.UpdateFunctions(update)
			}
		}
		w.preseed = func(version *wire.Version, done func()) {
			remainingCount := 0
			for _, planner := range p.planners {
				remainingCount += planner.Preseed(version, func() {
					if remainingCount--; remainingCount == 0 {
						done()
					}
				}, p.getTime())
			}
		}
		return p.place
	}
}

func (p *production) addPlacer(options placement.Options) {
	added, timerCount := new(placer), 0
	added.fleet = policy.NewFleet(policy.FleetConfig{Options: policy.Options{Options: options}, Random: p.random, ScheduleTick: func(at time.Time) {
		timerCount++
		timerIndex := timerCount
		p.schedule(at.Sub(p.getTime()), func() {
			if timerIndex == timerCount {
				added.fleet.Tick(p.getTime())
			}
		})
	}})
	added.link = added.fleet.SetView(membership.NewView([]*wire.Member{schedulerMember}), p.getTime())[""]
	reply := func(grant *wire.CreditGrant) {
		p.schedule(networkDelay, func() {
			added.fleet.ApplyUpdate(added.link, &wire.PlacerUpdate{Grants: []*wire.CreditGrant{grant}}, p.getTime())
		})
	}
	added.fleet.Connect(added.link, func(message *wire.PlacerMessage) {
		p.schedule(networkDelay, func() {
			for _, returned := range message.Returns {
				p.cells[returned.Cell].ReturnCredit(returned.Id, p.getTime())
			}
			for _, request := range message.Requests {
				p.cells[request.Cell].RequestCredits(request, reply, p.getTime())
			}
		})
	})
	p.placers = append(p.placers, added)
}

// addPlanner adds the planner of a scheduler that is active for every schedulerCount-th cell.
func (p *production) addPlanner(index int, options placement.Options) {
	planner := placement.NewPlanner(options)
	p.planners = append(p.planners, planner)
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

// addHosts has the hosts from the index first to the world's joinedCount join.
func (p *production) addHosts(first int) {
	var members []*wire.Member
	for index, h := range p.hosts[:p.joinedCount] {
		members = append(members, &wire.Member{
			Name: fmt.Sprintf("cell-%d/%d", h.cellIndex, index%cellSize), Role: wire.Role_ROLE_HOST, Epoch: uint64(index + 1),
			Cell: fmt.Sprint("cell-", h.cellIndex), Slots: uint32(p.slotsPerHost), Address: fmt.Sprintf("machine-%d:%d", h.index, index),
		})
	}
	view := membership.NewView(append(slices.Clone(members), schedulerMember))
	for _, each := range p.placers {
		each.fleet.SetView(view, p.getTime())
	}
	for index, planner := range p.planners {
		var fleet []placement.CellSize
		for cellMembers := range slices.Chunk(members, cellSize) {
			fleet = append(fleet, placement.CellSize{Name: cellMembers[0].Cell, HostCount: len(cellMembers), IsActive: len(fleet)%p.schedulerCount == index})
		}
		planner.SetHosts(members)
		planner.SetFleet(fleet)
	}
	for _, member := range members[first:] {
		if p.cells[member.Cell] == nil {
			p.addCell(member.Cell)
		}
		h, cell := p.hosts[member.Epoch-1], p.cells[member.Cell]
		session := cell.AddHost(member, h)
		h.reservations = make(map[uint64]*sandbox)
		h.report = func(report *wire.HostReport) { cell.ApplyReport(session, report, p.getTime()) }
		h.disconnect = func() { cell.RemoveHost(session) }
		h.report(&wire.HostReport{Load: h.getLoad()})
		h.reportLoadChange()
	}
}

func (p *production) addCell(name string) {
	cell := policy.NewCell(name, p.planners[len(p.cells)%p.schedulerCount].GetCell(name), 1)
	p.cells[name] = cell
	var tick func()
	tick = func() {
		if p.elapsed%cleanupInterval == 0 {
			cell.RemoveInactive(p.getTime())
		}
		cell.Tick(p.getTime())
		if summary := cell.TakeSummary(p.getTime()); summary != nil {
			p.schedule(networkDelay, func() {
				for _, each := range p.placers {
					each.fleet.ApplyUpdate(each.link, &wire.PlacerUpdate{Summaries: []*wire.CellSummary{summary}}, p.getTime())
				}
			})
		}
		p.schedule(tickInterval, tick)
	}
	tick()
}

func (p *production) place(call *invocation) {
	p.placeRequest(call, &wire.PlaceRequest{Version: call.version, Accepted: call.isRerun})
}

// placeRequest moves an invocation that its host rejects, as a coordinator does.
func (p *production) placeRequest(call *invocation, request *wire.PlaceRequest) {
	p.placers[p.random.IntN(placerCount)].fleet.Place(request, func(response *wire.PlaceResponse) {
		if credit := response.GetCredit(); credit != nil {
			p.schedule(networkDelay+p.drawPathTime(p.releaseTime), func() {
				if !p.hosts[credit.HostEpoch-1].start(call, credit.ReservationId) {
					p.placeRequest(call, &wire.PlaceRequest{Version: call.version, Accepted: true})
				}
			})
		}
	}, p.getTime())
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
			if !target.start(call, 0) && probeCount < maxProbes {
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
