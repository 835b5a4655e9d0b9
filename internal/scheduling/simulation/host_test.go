package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	restoreTime       = 5 * time.Millisecond
	deliverySetupTime = 5 * time.Millisecond
	linkTimePerByte   = 8 * time.Nanosecond
	// openingRoundCount requests in series fetch a manifest and a working set.
	openingRoundCount = 6
	// workingSetCPUPerByte covers receiving a byte and the new page that holds it.
	workingSetCPUPerByte = 10 * time.Nanosecond
	cacheBytes           = 256 << 20
	residencyBytes       = 4 << 30
)

// host models one host. It implements placement.Commander, with the network delay.
type host struct {
	*world
	*machine
	cellIndex      int
	restoringCount int
	running        []*invocation
	reservations   map[uint64]*sandbox
	holdings       map[*wire.Version]*holding
	// idle holds one entry for each idle sandbox, and cached each working set, both oldest first.
	idle, cached             []*wire.Version
	cachedBytes              uint64
	plan                     []*wire.PlanEntry
	pausedUntil              time.Duration
	isFetching, isInstalling bool
	// awaited lists the versions that handlers wait for, in order.
	awaited []*wire.Version
	// reportedLoad is from the last report.
	reportedLoad float64
	isDead       bool
	// report and disconnect are nil when no scheduler listens.
	report     func(*wire.HostReport)
	disconnect func()
}

type holding struct {
	busyCount, idleCount, runCount int
	cached, isFilled               bool
	usage                          wire.VersionUsage
	// storedFraction and installedFraction are shares of the version's bytes.
	storedFraction, installedFraction float64
	storedBytes                       uint64
	// unfinishedCPUTime is that of the last run that has begun to sleep.
	unfinishedCPUTime time.Duration
	enterableAt       time.Duration
	waiters           []func()
}

// crash returns the invocations that were running.
func (h *host) crash() []*invocation {
	if h.isDead = true; h.disconnect != nil {
		h.disconnect()
	}
	return h.running
}

// Send starts the restore of each reservation. A cancelled one leaves an idle sandbox, unless its function is capped.
func (h *host) Send(commands *wire.HostCommands) {
	h.schedule(networkDelay, func() {
		for _, id := range commands.CancelledReservationIds {
			if reserved := h.reservations[id]; reserved != nil {
				delete(h.reservations, id)
				if reserved.isReused || reserved.version.Config.MaxConcurrency == 0 {
					h.addIdle(reserved.version)
				}
				h.sendReport(reserved.version, &wire.HostReport{})
			}
		}
		for _, eviction := range commands.Evictions {
			for _, version := range slices.Clone(h.idle) {
				if placement.KeyOf(version.Manifest) == eviction.VersionKey && h.holdings[version].idleCount > int(eviction.KeptIdleCount) {
					h.sendReport(h.removeIdle(slices.Index(h.idle, version)), &wire.HostReport{})
				}
			}
		}
		for _, reservation := range commands.Reservations {
			if !h.isDead && !h.isFull() {
				h.reservations[reservation.Id] = h.takeSandbox(reservation.Version)
				h.sendReport(reservation.Version, &wire.HostReport{})
			}
		}
		for _, entry := range commands.Plan {
			h.updatePlan(entry)
		}
		for _, prefetch := range commands.Prefetches {
			h.load(prefetch.Version, func() {
				h.sendReport(prefetch.Version, &wire.HostReport{PrefetchResults: []*wire.PrefetchResult{{Id: prefetch.Id, Succeeded: true}}})
			})
		}
		if commands.PauseStoringMs > 0 {
			h.pausedUntil = h.elapsed + time.Duration(commands.PauseStoringMs)*time.Millisecond
			h.schedule(h.pausedUntil-h.elapsed, h.startFills)
		}
		if commands.IsProbe {
			h.deliverReport(&wire.HostReport{Load: h.getLoad()})
		}
	})
}

func (h *host) getHolding(version *wire.Version) *holding {
	if h.holdings[version] == nil {
		h.holdings[version] = &holding{storedBytes: version.StoredBytes}
	}
	return h.holdings[version]
}

// sandbox is an idle, restoring or restored copy.
type sandbox struct {
	version                    *wire.Version
	isReused, isReady, wasCold bool
	onReady                    func()
}

func (h *host) isFull() bool { return len(h.running)+len(h.reservations) == h.slotsPerHost }

// start runs an invocation, or returns false if every slot is busy.
func (h *host) start(call *invocation, creditID uint64) bool {
	taken := h.reservations[creditID]
	delete(h.reservations, creditID)
	defer h.sendReport(call.version, &wire.HostReport{SettledCreditIds: []uint64{creditID}})
	if h.isDead || h.isFull() {
		h.rejectedCount++
		return false
	}
	if taken == nil {
		taken = h.takeSandbox(call.version)
	}
	h.running, call.wasCold = append(h.running, call), taken.wasCold
	h.getHolding(call.version).busyCount++
	switch {
	case taken.isReused:
		h.runHandler(call, reusedHandlerCPUTime)
	case taken.isReady:
		h.runHandler(call, firstHandlerCPUTime)
	default:
		taken.onReady = func() { h.runHandler(call, firstHandlerCPUTime) }
	}
	return true
}

func (h *host) takeSandbox(version *wire.Version) *sandbox {
	held := h.getHolding(version)
	if held.idleCount > 0 {
		h.removeIdle(slices.Index(h.idle, version))
		return &sandbox{version: version, isReused: true}
	}
	if len(h.running)+len(h.reservations)+len(h.idle) >= h.slotsPerHost {
		h.sendReport(h.removeIdle(0), &wire.HostReport{})
	}
	restored := &sandbox{version: version, wasCold: !held.cached, onReady: func() {}}
	h.restoringCount++
	h.onRestore()
	held.usage.RestoreCount++
	h.load(version, func() {
		h.runRestore(held, func() {
			h.restoringCount--
			held.usage.StartCount++
			held.usage.StartUs += uint64(restoreTime.Microseconds())
			h.sendReport(version, &wire.HostReport{})
			restored.isReady = true
			restored.onReady()
		})
	})
	return restored
}

// runRestore calls done at the handler's entry. Every sandbox waits for the pages that the host's first one faults on.
func (h *host) runRestore(held *holding, done func()) {
	if held.enterableAt == 0 {
		faultTime := float64(firstEntryLocalTime)*(1-weighByUse(held.installedFraction)) +
			float64(firstEntryFaultCount*(remoteFaultTime+h.drawQueueDelay()))*(1-weighByUse(held.storedFraction))
		held.enterableAt = h.elapsed + time.Duration(faultTime*min(1, float64(held.storedBytes)/largeStoredBytes))
	}
	h.schedule(max(0, held.enterableAt-h.elapsed), func() { h.runThread(restoreTime, done) })
}

func (h *host) addIdle(version *wire.Version) {
	h.getHolding(version).idleCount++
	h.idle = append(h.idle, version)
}

func (h *host) removeIdle(index int) *wire.Version {
	version := h.idle[index]
	h.idle = slices.Delete(h.idle, index, index+1)
	h.holdings[version].idleCount--
	return version
}

func (h *host) runHandler(call *invocation, cpuTime time.Duration) {
	call.latency = h.elapsed - call.arrivedAt
	call.host = h
	run, isFirstRun := h.runFaults, cpuTime == firstHandlerCPUTime
	if searchCPUTime := h.searchCPUTimes[call.version.Function]; searchCPUTime > 0 {
		run, call.cpuTime = h.runSearch, searchCPUTime
	}
	run(call, cpuTime+call.cpuTime, func() {
		h.holdings[call.version].unfinishedCPUTime = cpuTime + call.cpuTime
		call.overhead = h.elapsed - call.arrivedAt + h.drawPathTime(h.resultTime)
		h.schedule(call.duration, func() {
			index := slices.Index(h.running, call)
			h.running = slices.Delete(h.running, index, index+1)
			held := h.holdings[call.version]
			held.busyCount--
			held.usage.EndedCount++
			held.usage.CpuUs += uint64((cpuTime + call.cpuTime).Microseconds())
			held.usage.ShortRunCount += uint64(countIf(h.elapsed-call.arrivedAt < placement.MaxShortRunTime))
			if isFirstRun {
				held.usage.FirstRunCount++
				held.usage.FirstRunCpuUs += uint64((cpuTime + call.cpuTime).Microseconds())
			}
			if !call.version.Config.GetNoReuse() {
				h.addIdle(call.version)
			}
			if h.sendReport(call.version, &wire.HostReport{}); call.onEnd != nil {
				call.onEnd()
			}
		})
	})
}

// load calls done once version's working set is cached.
func (h *host) load(version *wire.Version, done func()) {
	held := h.getHolding(version)
	if held.cached {
		h.cached = append(slices.DeleteFunc(h.cached, func(other *wire.Version) bool { return other == version }), version)
		done()
		return
	}
	if held.waiters = append(held.waiters, done); len(held.waiters) > 1 {
		return
	}
	h.holders[version] = append(h.holders[version], h)
	arrivedAt := h.elapsed
	if held.storedFraction == 0 {
		h.deliveredBytes += version.WorkingSetBytes
		arrivedAt += h.useLink(version.WorkingSetBytes, deliverySetupTime) + openingRoundCount*h.drawQueueDelay()
	}
	finish := func() {
		h.addToCache(version)
		h.sendReport(version, &wire.HostReport{})
		waiters := held.waiters
		held.waiters = nil
		for _, waiter := range waiters {
			waiter()
		}
	}
	h.runThread(time.Duration(version.WorkingSetBytes)*workingSetCPUPerByte, func() { h.schedule(max(0, arrivedAt-h.elapsed), finish) })
}

// addToCache evicts the least recently restored working sets that are neither running nor filled.
func (h *host) addToCache(version *wire.Version) {
	h.cachedBytes += version.WorkingSetBytes
	h.cached = slices.DeleteFunc(h.cached, func(old *wire.Version) bool {
		if h.cachedBytes <= cacheBytes || h.holdings[old].busyCount > 0 || h.getLevel(old) == wire.PlanLevel_PLAN_LEVEL_RESIDENT {
			return false
		}
		h.cachedBytes -= old.WorkingSetBytes
		h.holdings[old].cached = false
		h.holders[old] = slices.DeleteFunc(h.holders[old], func(other *host) bool { return other == h })
		h.sendReport(old, &wire.HostReport{})
		return true
	})
	h.cached = append(h.cached, version)
	h.holdings[version].cached = true
}

func (h *host) getLoad() *wire.HostLoad {
	h.reportedLoad = h.sampleCPULoad()
	return &wire.HostLoad{
		BusyCount: uint32(len(h.running)), RestoringCount: uint32(h.restoringCount), CoreCount: uint32(len(h.coreFreeAt)),
		MachineCoreCount: uint32(len(h.coreFreeAt)), StolenShare: float32(h.measureStolenShare()),
		CpuLoad: float32(h.reportedLoad), ResidencyBytes: residencyBytes, PlanBytes: h.planBytes, FreeMemoryBytes: 1 << 40,
	}
}

// reportLoadChange is a host's periodic check, which covers the times without other reports.
func (h *host) reportLoadChange() {
	if !h.isDead && (h.reportedLoad > 0 || h.sampleCPULoad() > 0) {
		h.report(&wire.HostReport{Load: h.getLoad()})
	}
	h.schedule(250*time.Millisecond, h.reportLoadChange)
}

// sendReport adds the load and the state of version to report.
func (h *host) sendReport(version *wire.Version, report *wire.HostReport) {
	if h.report == nil {
		return
	}
	held := h.getHolding(version)
	report.Load = h.getLoad()
	state := wire.VersionState_VERSION_STATE_ABSENT
	switch {
	case held.cached:
		state = wire.VersionState_VERSION_STATE_OPEN
	case len(held.waiters) > 0:
		state = wire.VersionState_VERSION_STATE_LOADING
	case held.storedFraction > 0:
		state = wire.VersionState_VERSION_STATE_STORED
	}
	report.Versions = []*wire.VersionReport{{
		Key: placement.KeyOf(version.Manifest), BusyCount: uint32(held.busyCount), IdleCount: uint32(held.idleCount),
		State: state, Usage: proto.CloneOf(&held.usage), UnfinishedRunCpuUs: uint64(held.unfinishedCPUTime.Microseconds()) * uint64(countIf(held.busyCount > 0)),

		StoredPermille:    uint32(1000 * weighByUse(held.storedFraction)),
		InstalledPermille: uint32(1000 * weighByUse(held.installedFraction)),
	}}
	h.deliverReport(report)
}

func (h *host) deliverReport(report *wire.HostReport) {
	h.schedule(networkDelay, func() {
		if !h.isDead {
			h.report(report)
		}
	})
}
