package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	cellSize         = 64
	placerCount      = 8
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
	cells   map[string]*policy.Cell
	placers []*placer
}

type placer struct {
	fleet     *policy.Fleet
	estimates []*policy.CellEstimate
	// nextDemandAt is the earliest time of the next report, which isDemandPending says is scheduled.
	nextDemandAt    time.Duration
	isDemandPending bool
}

func newProductionStrategy(options policy.Options) strategy {
	return func(w *world) func(*invocation) {
		p := &production{world: w, cells: make(map[string]*policy.Cell)}
		for range placerCount {
			p.placers = append(p.placers, &placer{fleet: policy.NewFleet(options, w.random)})
		}
		for hosts := range slices.Chunk(w.hosts, cellSize) {
			p.addCell(hosts, options)
		}
		var refresh func()
		refresh = func() {
			for _, each := range p.placers {
				p.scheduleDemand(each)
			}
			p.schedule(policy.DemandRefreshInterval, refresh)
		}
		refresh()
		w.preseed = p.preseedHomeCell
		return func(call *invocation) { p.place(call, p.placers[w.random.IntN(placerCount)], nil) }
	}
}

func (p *production) addCell(hosts []*host, options policy.Options) {
	index := len(p.cells)
	name := fmt.Sprintf("cell-%d", index)
	cell := policy.NewCell(name, options)
	p.cells[name] = cell
	for _, h := range hosts {
		session := cell.AddHost(&wire.Member{Slots: uint32(p.slotsPerHost)}, h)
		h.report = func(report *wire.HostReport) { cell.ApplyReport(session, report, p.getTime()) }
		h.disconnect = func() { cell.RemoveHost(session, p.getTime()) }
		h.report(&wire.HostReport{})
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
					each.estimates[index].ApplySummary(summary, p.getTime())
					if len(summary.Loads) > 0 {
						p.scheduleDemand(each)
					}
				}
			})
		}
		p.schedule(tickInterval, tick)
	}
	tick()
}

func (p *production) preseedHomeCell(version *wire.Version) {
	names := slices.Sorted(maps.Keys(p.cells))
	home := policy.FindHomeCell(version.Function, len(names), func(index int) (string, int) {
		return names[index], len(p.cells[names[index]].DescribeHosts(nil, p.getTime()))
	})
	p.cells[names[home]].Preseed(&wire.PreseedRequest{Version: version}, true, func() {}, p.getTime())
}

func (p *production) scheduleDemand(from *placer) {
	if from.isDemandPending {
		return
	}
	from.isDemandPending = true
	p.schedule(max(0, from.nextDemandAt-p.elapsed), func() {
		demand, delay := from.fleet.TakeDemand(from.estimates, p.getTime())
		from.isDemandPending, from.nextDemandAt = false, p.elapsed+delay
		if demand == nil {
			return
		}
		p.demandReportCount++
		p.schedule(networkDelay, func() {
			for _, cell := range p.cells {
				cell.ApplyDemand(demand, p.getTime())
			}
		})
	})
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
