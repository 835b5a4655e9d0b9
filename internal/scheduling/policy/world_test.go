package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	oneWayDelay  = 1250 * time.Microsecond
	commitDelay  = 4 * time.Millisecond
	tickInterval = 2 * time.Millisecond
	storeCount   = 3
)

// world runs three stores, two schedulers and modelled hosts in virtual time.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	events []event // the latest first

	view       *membership.View
	fleets     []*Fleet
	schedulers []*testScheduler
	hosts      []*testHost

	requestCount, reportCount, commandCount int
	restoreCount, rejectionCount            int
}

type event struct {
	at  time.Time
	run func()
}

type testScheduler struct {
	member  *wire.Member
	planner *placement.Planner
	cells   map[string]*Cell
	// isSilent drops the messages from and to it.
	isSilent bool
	links    []*SchedulerLink // by store
}

// testHost follows the contract of schedulerclient.Host, and reports every change after ReportDelay.
type testHost struct {
	*world
	member   *wire.Member
	sessions []*Host // by scheduler
	isSilent bool

	memoryBytes, cpuQueueLength, cpuQueueLimit int
	cpuLoad                                    float32
	startQueues                                []*wire.StartQueue
	runningCounts, idleCounts                  map[*wire.Version]int
	// usage is reported for every version.
	usage *wire.VersionUsage
	// usedBytes is what a run of each function uses. The host reports it as its estimate.
	usedBytes   map[string]int
	reservedIDs map[uint64]bool
	settledIDs  []uint64
	isReportDue bool
}

type testCommander struct{ *testHost }

func (c testCommander) Send(commands *wire.HostCommands) {
	if len(commands.Plan)+len(commands.Prefetches) > 0 || commands.PauseStoringMs > 0 {
		return
	}
	c.commandCount++
	c.schedule(oneWayDelay, func() {
		for _, reservation := range commands.Reservations {
			c.reservedIDs[reservation.Id] = true
			c.takeSandbox(reservation.Version, int(reservation.PromisedIdleCount))
		}
		c.scheduleReport()
	})
}

func newTestVersion(function string) *wire.Version {
	return &wire.Version{Function: function, Manifest: fmt.Appendf(nil, "%-32s", function), Config: &wire.FunctionConfig{MemoryMb: 1024}}
}

func newWorld(t *testing.T, cellCount, hostsPerCell int, slots uint32) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1e9, 0)}
	var members []*wire.Member
	addMember := func(member *wire.Member) *wire.Member {
		member.Epoch = uint64(len(members) + 1)
		member.Name = fmt.Sprint("node-", member.Epoch)
		member.Address, members = member.Name, append(members, member)
		return member
	}
	for index := range cellCount * hostsPerCell {
		w.hosts = append(w.hosts, &testHost{
			world: w, member: addMember(&wire.Member{Role: wire.Role_ROLE_HOST, Cell: fmt.Sprint("cell-", index/hostsPerCell), Slots: slots}),
			memoryBytes: 1 << 50, runningCounts: map[*wire.Version]int{}, idleCounts: map[*wire.Version]int{}, usedBytes: map[string]int{},
			reservedIDs: map[uint64]bool{},
		})
	}
	for range 2 {
		w.schedulers = append(w.schedulers, &testScheduler{member: addMember(&wire.Member{Role: wire.Role_ROLE_SCHEDULER}), cells: map[string]*Cell{}})
	}
	w.view = membership.NewView(members)
	for range storeCount {
		w.addStore()
	}
	for _, s := range w.schedulers {
		w.startScheduler(s)
	}
	w.reportAll()
	return w
}

func (w *world) addStore() {
	var fleet *Fleet
	fleet = NewFleet(FleetConfig{Random: w.random, ScheduleTick: func(at time.Time) {
		w.schedule(at.Sub(w.now), func() {
			if fleet.tickAt.Equal(at) {
				fleet.Tick(w.now)
			}
		})
	}})
	w.fleets = append(w.fleets, fleet)
	links := fleet.SetView(w.view, w.now)
	for _, s := range w.schedulers {
		link := links[s.member.Address]
		s.links = append(s.links, link)
		fleet.Connect(link, func(message *wire.PlacerMessage) {
			w.requestCount += len(message.Requests)
			w.sendMessage(s, func() {
				for _, returned := range message.Returns {
					s.cells[returned.Cell].ReturnCredit(returned.Id, w.now)
				}
				for _, request := range message.Requests {
					s.cells[request.Cell].RequestCredits(request, func(grant *wire.CreditGrant) {
						w.sendMessage(s, func() { fleet.ApplyUpdate(link, &wire.PlacerUpdate{Grants: []*wire.CreditGrant{grant}}, w.now) })
					}, w.now)
				}
			})
		})
	}
}

func (w *world) startScheduler(s *testScheduler) {
	s.planner = placement.NewPlanner(placement.Options{})
	for _, cell := range w.view.Cells() {
		s.cells[cell.Name] = NewCell(cell.Name, s.planner.GetCell(cell.Name), w.random.Uint64()/2)
	}
	for _, h := range w.hosts {
		h.sessions = append(h.sessions, s.cells[h.member.Cell].AddHost(h.member, testCommander{h}))
	}
	var tick func()
	tick = func() {
		for _, cell := range w.view.Cells() {
			s.cells[cell.Name].Tick(w.now)
			if summary := s.cells[cell.Name].TakeSummary(w.now); summary != nil {
				w.sendMessage(s, func() {
					for index, fleet := range w.fleets {
						fleet.ApplyUpdate(s.links[index], &wire.PlacerUpdate{Summaries: []*wire.CellSummary{summary}}, w.now)
					}
				})
			}
		}
		w.schedule(tickInterval, tick)
	}
	tick()
}

func (w *world) schedule(delay time.Duration, run func()) {
	at := w.now.Add(delay)
	w.events = slices.Insert(w.events, sort.Search(len(w.events), func(index int) bool { return !w.events[index].at.After(at) }), event{at, run})
}

func (w *world) sendMessage(s *testScheduler, deliver func()) {
	if !s.isSilent {
		w.schedule(oneWayDelay, deliver)
	}
}

func (w *world) advanceTime(duration time.Duration) {
	end := w.now.Add(duration)
	for !w.events[len(w.events)-1].at.After(end) {
		next := w.events[len(w.events)-1]
		w.events, w.now = w.events[:len(w.events)-1], next.at
		next.run()
	}
	w.now = end
}

// reportAll returns once the stores have a summary of the hosts' present state.
func (w *world) reportAll() {
	for _, h := range w.hosts {
		h.scheduleReport()
	}
	w.advanceTime(50 * time.Millisecond)
}

func (w *world) getActiveScheduler() *testScheduler {
	return w.schedulers[int(w.view.SchedulersFor("cell-0")[0].Epoch)-len(w.hosts)-1]
}

func (w *world) countRuns(version *wire.Version) (count int) {
	for _, h := range w.hosts {
		count += h.runningCounts[version]
	}
	return count
}

func (h *testHost) scheduleReport() {
	if !h.isReportDue {
		h.isReportDue = true
		h.schedule(ReportDelay, h.sendReport)
	}
}

func (h *testHost) sendReport() {
	report := &wire.HostReport{SettledCreditIds: h.settledIDs, Load: &wire.HostLoad{
		CoreCount: 2, CpuQueueLength: uint32(h.cpuQueueLength), CpuQueueLimit: uint32(h.cpuQueueLimit), StartQueues: h.startQueues, CpuLoad: h.cpuLoad,
	}}
	freeBytes := h.memoryBytes
	for version, count := range h.runningCounts {
		report.Load.BusyCount += uint32(count)
		freeBytes -= count * int(GetMemoryCharge(version, int64(h.usedBytes[version.Function])))
		report.Versions = append(report.Versions, &wire.VersionReport{
			Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, BusyCount: uint32(count), IdleCount: uint32(h.idleCounts[version]),
			MakesNoCalls: !isCaller(version), Usage: h.usage,
		})
	}
	report.Load.FreeMemoryBytes = uint64(max(0, freeBytes))
	for function, bytes := range h.usedBytes {
		report.MemoryEstimates = append(report.MemoryEstimates, &wire.MemoryEstimate{Function: function, Bytes: uint64(bytes)})
	}
	if h.settledIDs, h.isReportDue = nil, false; h.isSilent {
		return
	}
	h.reportCount++
	for index, s := range h.schedulers {
		h.sendMessage(s, func() { s.cells[h.member.Cell].ApplyReport(h.sessions[index], report, h.now) })
	}
}

func (h *testHost) takeSandbox(version *wire.Version, promisedIdleCount int) {
	if h.idleCounts[version] > promisedIdleCount {
		h.idleCounts[version]--
	} else {
		h.restoreCount++
	}
}

// release runs an invocation. A sandbox that becomes the only idle one is reported at once.
func (h *testHost) release(credit *wire.Credit, version *wire.Version, runTime time.Duration, done func()) {
	h.settledIDs = append(h.settledIDs, credit.ReservationId)
	h.scheduleReport()
	busyCount := 0
	for _, count := range h.runningCounts {
		busyCount += count
	}
	if busyCount == int(h.member.Slots) {
		h.rejectionCount++
		return
	}
	if h.runningCounts[version]++; !h.reservedIDs[credit.ReservationId] {
		h.takeSandbox(version, 0)
	}
	h.schedule(runTime, func() {
		h.runningCounts[version]--
		if h.idleCounts[version]++; h.idleCounts[version] == 1 {
			h.sendReport()
		}
		h.scheduleReport()
		done()
	})
}

// outcomes counts what became of a client's invocations.
type outcomes struct {
	acceptedCount, refusedCount, completedCount int
	// waitedCount counts the decisions that took any time.
	waitedCount    int
	longestWait    time.Duration
	lastReason     string
	lastRetryAfter time.Duration
	hostCounts     map[uint64]int
	onComplete     func()
}

func newOutcomes() *outcomes { return &outcomes{hostCounts: map[uint64]int{}, onComplete: func() {}} }

func (o *outcomes) getAcceptedShare() float64 {
	return float64(o.acceptedCount) / float64(o.acceptedCount+o.refusedCount)
}

// submit sends request to a random store.
func (w *world) submit(request *wire.PlaceRequest, runTime time.Duration, o *outcomes) {
	arrivedAt := w.now
	w.fleets[w.random.IntN(storeCount)].Place(request, func(response *wire.PlaceResponse) {
		if o.longestWait = max(o.longestWait, w.now.Sub(arrivedAt)); w.now.After(arrivedAt) {
			o.waitedCount++
		}
		credit := response.GetCredit()
		if credit == nil {
			o.refusedCount, o.lastReason = o.refusedCount+1, response.GetRefusalReason()
			o.lastRetryAfter = time.Duration(response.GetRetryAfterMs()) * time.Millisecond
			require.True(w.t, response == nil || response.RetryAfterMs > 0)
			return
		}
		o.acceptedCount++
		o.hostCounts[credit.HostEpoch]++
		w.schedule(commitDelay+oneWayDelay, func() {
			w.hosts[credit.HostEpoch-1].release(credit, request.Version, runTime, func() {
				o.completedCount++
				o.onComplete()
			})
		})
	}, w.now)
}

// submitAll returns once count simultaneous requests that run for an hour are decided and reported.
func (w *world) submitAll(request *wire.PlaceRequest, count int) *outcomes {
	o := newOutcomes()
	for range count {
		w.submit(request, time.Hour, o)
	}
	w.advanceTime(50 * time.Millisecond)
	return o
}

// startLoad offers Poisson arrivals with exponential run times for duration.
func (w *world) startLoad(version *wire.Version, rate float64, meanRunTime, duration time.Duration) *outcomes {
	o, end := newOutcomes(), w.now.Add(duration)
	var arrive func()
	arrive = func() {
		if w.now.Before(end) {
			w.submit(&wire.PlaceRequest{Version: version}, time.Duration(w.random.ExpFloat64()*float64(meanRunTime)), o)
			w.schedule(time.Duration(w.random.ExpFloat64()/rate*float64(time.Second)), arrive)
		}
	}
	arrive()
	return o
}
