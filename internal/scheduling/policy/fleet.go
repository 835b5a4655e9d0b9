package policy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// FlushInterval is the least time between two writes of requests or of commands on one stream.
	FlushInterval = time.Millisecond
	// minFailoverDelay is the least silence after which a store turns to a cell's other scheduler.
	minFailoverDelay = 14 * time.Millisecond
	// requestTimeout ends the wait for a silent scheduler that has no replacement.
	requestTimeout = 4 * QueueTimeout
)

// Options tunes schedulers and stores. The zero value is the production setting.
type Options struct {
	placement.Options
	// DisableReserveAhead asks for a credit only when an invocation has arrived. It saves the restores that are
	// left over when a burst ends, and adds a round trip to each start; see journal/credits.md. Set it only to
	// measure that difference.
	DisableReserveAhead bool
}

// FleetConfig configures a Fleet.
type FleetConfig struct {
	Options
	Random *rand.Rand
	// ScheduleTick replaces the time of the next call of Tick with an earlier one. It must not call back.
	ScheduleTick func(at time.Time)
}

// FleetCounters are a Fleet's totals since it was created.
type FleetCounters struct {
	// Pooled and Awaited count the invocations that got a credit at once and after a request.
	Pooled, Awaited, Refused, FailedOver uint64
}

// Fleet is one store's credits, and its view of the schedulers and cells.
type Fleet struct {
	Counters FleetCounters

	config     FleetConfig
	view       *membership.View
	schedulers map[string]*SchedulerLink // by address
	// choices lists the estimates of each cell, the active scheduler's first, and routes the one in use.
	choices [][]*cellEstimate
	routes  []*cellEstimate

	pools         map[poolKey]*pool
	lastRequestID uint64
	// tickAt is zero unless a Tick is scheduled.
	tickAt time.Time
	// candidates is scratch space for chooseCell.
	candidates []candidate
}

// SchedulerLink is a Fleet's state of one scheduler, across reconnections.
type SchedulerLink struct {
	address string
	// send is nil while the stream is down.
	send     func(*wire.PlacerMessage)
	cells    map[string]*cellEstimate
	requests map[uint64]*request
	// unacknowledgedCount counts the requests without any answer.
	unacknowledgedCount int
	health              peerhealth.Detector
	// isSilent is set from a timeout until the scheduler's next message.
	isSilent bool
}

// request is an unanswered CreditRequest.
type request struct {
	message *wire.CreditRequest
	cell    *cellEstimate
	pool    *pool
	sentAt  time.Time
	// isAbandoned is set once the round has gone on without the answer.
	isQueued, isAbandoned bool
}

func (r *request) getCount() int { return int(r.message.NeededCount + r.message.SpareCount) }

// NewFleet returns a fleet that refuses everything until a scheduler has sent a summary.
func NewFleet(config FleetConfig) *Fleet {
	return &Fleet{config: config, view: membership.NewView(nil), schedulers: map[string]*SchedulerLink{}, pools: map[poolKey]*pool{}}
}

// SetView returns the links to view's schedulers, by address. The caller must not keep the map.
func (f *Fleet) SetView(view *membership.View, now time.Time) map[string]*SchedulerLink {
	previous := f.schedulers
	f.view, f.schedulers, f.choices = view, map[string]*SchedulerLink{}, nil
	for _, member := range view.Schedulers() {
		link := previous[member.Address]
		if delete(previous, member.Address); link == nil {
			link = &SchedulerLink{address: member.Address, cells: map[string]*cellEstimate{}, requests: map[uint64]*request{}}
		}
		f.schedulers[member.Address] = link
	}
	for _, cell := range view.Cells() {
		var estimates []*cellEstimate
		for _, member := range view.SchedulersFor(cell.Name) {
			estimate := f.schedulers[member.Address].getCell(cell.Name)
			estimate.zone, estimates = cell.Zone, append(estimates, estimate)
		}
		f.choices = append(f.choices, estimates)
	}
	f.updateRoutes()
	for _, link := range previous {
		f.Disconnect(link, now)
	}
	return f.schedulers
}

func (l *SchedulerLink) getCell(name string) *cellEstimate {
	if l.cells[name] == nil {
		l.cells[name] = &cellEstimate{name: name, scheduler: l, warmth: map[placement.VersionKey]wire.Warmth{}, sandboxCounts: map[string]uint32{}}
	}
	return l.cells[name]
}

// updateRoutes uses a cell's standby while the active scheduler is silent, or lacks many of the cell's hosts.
func (f *Fleet) updateRoutes() {
	f.routes = f.routes[:0]
	for _, estimates := range f.choices {
		var best *cellEstimate
		for _, next := range estimates {
			switch {
			case next.summary.GetHostCount() == 0:
			case best == nil,
				best.scheduler.isSilent && !next.scheduler.isSilent,
				!next.scheduler.isSilent && best.summary.HostCount*4 < next.summary.HostCount*3:
				best = next
			}
		}
		if best != nil {
			f.routes = append(f.routes, best)
		}
	}
}

// Connect starts a stream. send must not call back into the Fleet.
func (f *Fleet) Connect(link *SchedulerLink, send func(*wire.PlacerMessage)) {
	link.send, link.isSilent = send, false
	link.health = peerhealth.Detector{MinTimeout: minFailoverDelay, MaxTimeout: maxSilence}
}

// Disconnect forgets what the stream said, and moves its unanswered requests elsewhere. Its credits stay valid.
func (f *Fleet) Disconnect(link *SchedulerLink, now time.Time) {
	requests := link.listRequests()
	link.send, link.unacknowledgedCount = nil, 0
	clear(link.requests)
	for _, cell := range link.cells {
		cell.summary, cell.requestedCount = nil, 0
		clear(cell.warmth)
		clear(cell.sandboxCounts)
		cell.unusedReservations, cell.waitingFunctions = functionCounts{}, functionCounts{}
	}
	f.updateRoutes()
	for _, r := range requests {
		f.failOver(r, now)
	}
}

// listRequests returns them in the order in which they were sent.
func (l *SchedulerLink) listRequests() (requests []*request) {
	for _, id := range slices.Sorted(maps.Keys(l.requests)) {
		requests = append(requests, l.requests[id])
	}
	return requests
}

// ApplyUpdate takes in a batch of the stream.
func (f *Fleet) ApplyUpdate(link *SchedulerLink, update *wire.PlacerUpdate, now time.Time) {
	if link.send == nil {
		return
	}
	link.health.ObserveMessage(now)
	areRoutesStale := link.isSilent
	link.isSilent = false
	var filledCells []*cellEstimate
	for _, summary := range update.Summaries {
		cell := link.getCell(summary.Cell)
		if summary.IsNearlyFull && !cell.summary.GetIsNearlyFull() || summary.IsSilent && !cell.summary.GetIsSilent() {
			filledCells = append(filledCells, cell)
		}
		areRoutesStale = areRoutesStale || summary.HostCount != cell.summary.GetHostCount()
		cell.applySummary(summary)
	}
	if areRoutesStale {
		f.updateRoutes()
	}
	for _, answer := range update.Grants {
		f.applyGrant(link, answer, now)
	}
	// Spare credits in a cell that fills up would be slots that other stores lack, and those of a silent cell would start nothing.
	for _, cell := range filledCells {
		for _, p := range f.pools {
			f.returnPooled(p, func(pooled pooledCredit) bool { return pooled.Cell == cell.name })
		}
	}
	if link.unacknowledgedCount > 0 {
		f.expectAnswer(link, now)
	}
}

func (f *Fleet) applyGrant(link *SchedulerLink, answer *wire.CreditGrant, now time.Time) {
	r := link.requests[answer.RequestId]
	if r == nil {
		return
	}
	if !r.isQueued {
		link.unacknowledgedCount--
	}
	if r.isQueued = answer.IsQueued; r.isQueued {
		return
	}
	delete(link.requests, answer.RequestId)
	r.cell.requestedCount, r.cell.grantedCount = r.cell.requestedCount-r.getCount(), r.cell.grantedCount+len(answer.Credits)
	for _, granted := range answer.Credits {
		granted.Cell, granted.Scheduler = r.cell.name, link.address
	}
	f.applyAnswer(r, answer, now)
}

func (f *Fleet) sendRequest(r *request, now time.Time) {
	link := r.cell.scheduler
	f.lastRequestID++
	r.message.Id, r.message.Cell, r.sentAt = f.lastRequestID, r.cell.name, now
	link.requests[f.lastRequestID] = r
	link.unacknowledgedCount++
	link.send(&wire.PlacerMessage{Requests: []*wire.CreditRequest{r.message}})
	f.expectAnswer(link, now)
}

func (f *Fleet) expectAnswer(link *SchedulerLink, now time.Time) {
	link.health.ExpectMessage(now)
	if !link.isSilent {
		f.scheduleTick(now.Add(link.health.GetTimeout(now) - link.health.GetSilence(now)))
	}
}

// failOver makes r's pool ask again. A late answer still serves its waiters.
func (f *Fleet) failOver(r *request, now time.Time) {
	if !r.isAbandoned {
		f.Counters.FailedOver++
		r.isAbandoned, r.pool.isRoundVoid = true, true
		f.endRequest(r.pool, now)
	}
}

// ReturnCredit gives back a credit that will not be claimed. That of an unreachable scheduler expires.
func (f *Fleet) ReturnCredit(returned *wire.Credit) {
	if link := f.schedulers[returned.Scheduler]; link != nil && link.send != nil {
		link.send(&wire.PlacerMessage{Returns: []*wire.CreditReturn{{Cell: returned.Cell, Id: returned.ReservationId}}})
	}
}

func (f *Fleet) scheduleTick(at time.Time) {
	if f.tickAt.IsZero() || at.Before(f.tickAt) {
		f.tickAt = at
		f.config.ScheduleTick(at)
	}
}

// Tick passes over silent schedulers, and expires requests, credits and pools.
func (f *Fleet) Tick(now time.Time) {
	f.tickAt = time.Time{}
	for _, address := range slices.Sorted(maps.Keys(f.schedulers)) {
		link := f.schedulers[address]
		if link.unacknowledgedCount > 0 && !link.isSilent {
			if link.isSilent = link.health.IsSuspected(now); link.isSilent {
				f.updateRoutes()
			}
			f.expectAnswer(link, now)
		}
		for _, r := range link.listRequests() {
			isReplaced := link.isSilent && slices.ContainsFunc(f.routes, func(cell *cellEstimate) bool {
				return cell.name == r.cell.name && !cell.scheduler.isSilent
			})
			if isReplaced {
				f.failOver(r, now)
			} else if !r.isAbandoned && now.Sub(r.sentAt) >= requestTimeout {
				r.isAbandoned = true
				r.pool.answerWaiters(len(r.pool.waiters), func() *wire.PlaceResponse { return nil })
				f.endRequest(r.pool, now)
			}
		}
	}
	f.expirePools(now)
}
