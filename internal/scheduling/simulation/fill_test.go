package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// Costs on a two-core virtual machine; see journal/measured-placement.md.
const (
	// fetchCPUPerByte covers receiving a stored byte, sending it on, hashing it and writing it to disk.
	fetchCPUPerByte = 19 * time.Nanosecond
	fetchStepBytes  = 1 << 20
	// storeAheadTimePerByte is the background budget of 100 Mbit/s.
	storeAheadTimePerByte = 80 * time.Nanosecond
	// installCPUPerByte is a new page of the page cache. Installing runs at idle priority.
	installCPUPerByte = 5 * time.Nanosecond
	installStepTime   = 50 * time.Millisecond
	// A host reports a fill's progress at every fillReportSteps-th step.
	fillReportSteps = 5

	// The first sandbox of a large version on a host faults for these times before its handler.
	firstEntryLocalTime  = 80 * time.Millisecond
	firstEntryRemoteTime = 170 * time.Millisecond

	firstHandlerCPUTime  = 10 * time.Millisecond
	reusedHandlerCPUTime = time.Millisecond
	remoteFaultTime      = 4500 * time.Microsecond
	// remoteFaultCPUTime covers both sides, because a host serves about as many faults as it sends.
	remoteFaultCPUTime = 800 * time.Microsecond
	localFaultCPUTime  = 150 * time.Microsecond
	// faultRoundCount is the number of times that an invocation with remote faults queues for a core.
	faultRoundCount = 4
	// fillInterference is how much longer a remote fault takes while every host fills.
	fillInterference = 0.6
)

// weighByUse returns the share of faults that the first fraction of a version's ranked bytes serves.
func weighByUse(fraction float64) float64 { return 1 - (1-fraction)*(1-fraction) }

// countFaults returns the faults of one invocation outside the working set, on a host that has run the
// version runCount times: 90 at first for 110 MB, and 26 on average over 100 runs.
func countFaults(version *wire.Version, runCount int) float64 {
	storedMB := float64(version.StoredBytes >> 20)
	return 8.6 * math.Sqrt(storedMB) / (1 + float64(runCount)*7/storedMB)
}

// runFaults calls done when the handler has used cpuTime and waited for its pages.
func (h *host) runFaults(call *invocation, cpuTime time.Duration, done func()) {
	held := h.holdings[call.version]
	faultCount := countFaults(call.version, held.runCount)
	held.runCount++
	call.remoteFaultCount = int(math.Round(faultCount * (1 - weighByUse(held.storedFraction))))
	faultCPUTime := time.Duration(faultCount*(1-weighByUse(held.installedFraction)))*localFaultCPUTime + time.Duration(call.remoteFaultCount)*remoteFaultCPUTime
	waitTime := time.Duration(float64(call.remoteFaultCount) * float64(remoteFaultTime) * (1 + fillInterference*float64(h.fillingCount)/float64(len(h.hosts))))
	held.usage.RunCount++
	held.usage.StallUs += uint64((faultCPUTime + waitTime).Microseconds())
	cpuTime += faultCPUTime
	roundCount := time.Duration(min(max(call.remoteFaultCount, 1), faultRoundCount))
	var runRound func(remainingCount time.Duration)
	runRound = func(remainingCount time.Duration) {
		if remainingCount == 0 {
			done()
			return
		}
		h.runThread(cpuTime/roundCount, func() {
			h.schedule(waitTime/roundCount, func() { runRound(remainingCount - 1) })
		})
	}
	runRound(roundCount)
}

func (h *host) updatePlan(entry *wire.PlanEntry) {
	h.plan = slices.DeleteFunc(h.plan, func(old *wire.PlanEntry) bool { return entry.Version == nil || old.Version == entry.Version })
	if entry.GetLevel() == wire.PlanLevel_PLAN_LEVEL_NONE {
		return
	}
	index, _ := slices.BinarySearchFunc(h.plan, entry, func(a, b *wire.PlanEntry) int { return cmp.Compare(b.Priority, a.Priority) })
	h.plan = slices.Insert(h.plan, index, entry)
	if held := h.getHolding(entry.Version); entry.Level == wire.PlanLevel_PLAN_LEVEL_RESIDENT {
		held.isFilled = true
		h.load(entry.Version, func() {})
		if !h.isInstalling {
			h.installNext()
		}
	}
	if !h.isFetching {
		h.fetchNext(1)
	}
}

func (h *host) getLevel(version *wire.Version) wire.PlanLevel {
	if index := slices.IndexFunc(h.plan, func(entry *wire.PlanEntry) bool { return entry.Version == version }); index >= 0 {
		return h.plan[index].Level
	}
	return wire.PlanLevel_PLAN_LEVEL_NONE
}

func (h *host) hasIdleCore() bool { return slices.Min(h.coreFreeAt) <= h.elapsed }

// fetchNext advances the first version of the plan that is not on disk, while a core is idle. It uses one core at
// most, which is slower than the link. Before the world's storedUntil, it takes no time.
func (h *host) fetchNext(step int) {
	for _, entry := range h.plan {
		if held := h.holdings[entry.Version]; h.elapsed < h.storedUntil && held.storedFraction < 1 {
			held.storedFraction = 1
			h.sendReport(entry.Version, &wire.HostReport{})
		}
	}
	index := slices.IndexFunc(h.plan, func(entry *wire.PlanEntry) bool { return h.holdings[entry.Version].storedFraction < 1 })
	if h.isFetching = index >= 0; !h.isFetching {
		return
	}
	if !h.hasIdleCore() || h.elapsed < h.pausedUntil && h.plan[index].Level != wire.PlanLevel_PLAN_LEVEL_RESIDENT {
		h.schedule(installStepTime, func() { h.fetchNext(step) })
		return
	}
	version, isUrgent := h.plan[index].Version, h.plan[index].Level == wire.PlanLevel_PLAN_LEVEL_RESIDENT
	held := h.holdings[version]
	timePerByte := max(h.sharedLinkTimePerByte, time.Duration(countIf(!isUrgent))*storeAheadTimePerByte)
	h.fillingCount += countIf(isUrgent)
	h.useCPU(fetchStepBytes*fetchCPUPerByte, func() {
		h.fillingCount -= countIf(isUrgent)
		h.deliveredBytes += fetchStepBytes
		held.storedFraction = min(1, held.storedFraction+fetchStepBytes/float64(version.StoredBytes))
		if step%fillReportSteps == 0 || held.storedFraction == 1 {
			h.sendReport(version, &wire.HostReport{})
		}
		h.schedule(fetchStepBytes*max(0, timePerByte-fetchCPUPerByte), func() { h.fetchNext(step + 1) })
	})
}

// installNext advances the page cache of a resident version, up to what is stored, whenever a core is idle.
func (h *host) installNext() {
	index := slices.IndexFunc(h.plan, func(entry *wire.PlanEntry) bool {
		return entry.Level == wire.PlanLevel_PLAN_LEVEL_RESIDENT && h.holdings[entry.Version].installedFraction < 1
	})
	if h.isInstalling = index >= 0; !h.isInstalling {
		return
	}
	version := h.plan[index].Version
	h.schedule(installStepTime, func() {
		if held := h.holdings[version]; h.hasIdleCore() {
			stepFraction := float64(installStepTime/installCPUPerByte) / float64(version.SnapshotBytes)
			held.installedFraction = min(held.storedFraction, held.installedFraction+stepFraction)
			h.sendReport(version, &wire.HostReport{})
		}
		h.installNext()
	})
}
