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
	// slowOwnerDelay is fitted to the fills of journal/sale-with-searches.md, of which half took over 20 s.
	slowOwnerDelay = 1500 * time.Millisecond
	pacerInterval  = 50 * time.Millisecond
	// storeAheadTimePerByte is the background budget of 100 Mbit/s.
	storeAheadTimePerByte = 80 * time.Nanosecond
	// installCPUPerByte is a new page of the page cache. Installing runs at idle priority.
	installCPUPerByte = 5 * time.Nanosecond
	installStepTime   = 50 * time.Millisecond
	// A host reports a fill's progress at every fillReportSteps-th step.
	fillReportSteps = 5

	// The first sandbox of a large version on a host faults for this time before its handler, and this often on a host that lacks it.
	firstEntryLocalTime  = 80 * time.Millisecond
	firstEntryFaultCount = 26

	firstHandlerCPUTime  = 10 * time.Millisecond
	reusedHandlerCPUTime = time.Millisecond
	// remoteFaultTime is without queues, which add about 2 ms in a cold burst.
	remoteFaultTime = 4 * time.Millisecond
	// remoteFaultCPUTime covers both sides, because a host serves about as many faults as it sends.
	remoteFaultCPUTime = 800 * time.Microsecond
	localFaultCPUTime  = 150 * time.Microsecond
	// faultRoundCount is the number of times that an invocation with remote faults queues for a core.
	faultRoundCount = 4

	// A search reads searchChunkCount scattered chunks, in searchRoundCount rounds of the model.
	searchChunkCount, searchRoundCount = 3000, 60
	// A version is awaited once a handler's faults cost awaitedFaultCost: 1 for a local one, and 3 for each 4 ms of a remote one.
	awaitedFaultCost = 768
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
	waitTime := time.Duration(call.remoteFaultCount) * (remoteFaultTime + h.drawQueueDelay())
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

// drawOwner returns the host through which a chunk arrives.
func (h *host) drawOwner() *host {
	first := h.cellIndex * cellSize
	return h.hosts[first+h.random.IntN(min(cellSize, h.joinedCount-first))]
}

// drawQueueDelay returns the mean time that queues add to the next remote requests.
func (h *host) drawQueueDelay() time.Duration {
	return h.getMessageDelay() + (h.drawOwner().getMessageDelay()+h.drawOwner().getMessageDelay())/2
}

// runSearch is runFaults for a handler that reads chunks from all over its version, whatever their rank.
func (h *host) runSearch(call *invocation, cpuTime time.Duration, done func()) {
	held, faultCost := h.holdings[call.version], 0.0
	held.runCount++
	held.usage.RunCount++
	var runRound func(remainingCount int)
	runRound = func(remainingCount int) {
		if held.installedFraction == 1 || remainingCount == 0 {
			h.runSlices(cpuTime*time.Duration(remainingCount)/searchRoundCount, done)
			return
		}
		const chunkCount = searchChunkCount / searchRoundCount
		remoteCount, localCount := chunkCount*(1-held.storedFraction), chunkCount*(held.storedFraction-held.installedFraction)
		faultTime := remoteFaultTime + h.drawQueueDelay()
		waitTime := time.Duration(remoteCount * float64(faultTime))
		faultCPUTime := time.Duration(remoteCount*float64(remoteFaultCPUTime) + localCount*float64(localFaultCPUTime))
		call.remoteFaultCount += int(remoteCount)
		h.runThread(cpuTime/searchRoundCount+faultCPUTime, func() {
			h.schedule(waitTime, func() {
				held.usage.StallUs += uint64((faultCPUTime + waitTime).Microseconds())
				if faultCost += localCount + 3*remoteCount*min(4, faultTime.Seconds()/0.004); faultCost > awaitedFaultCost && !held.usage.IsAwaited && held.installedFraction < 1 {
					held.usage.IsAwaited, held.isFilled, h.awaited = true, true, append(h.awaited, call.version)
					h.startFills()
				}
				h.sendReport(call.version, &wire.HostReport{})
				runRound(remainingCount - 1)
			})
		})
	}
	runRound(searchRoundCount)
}

// runSlices shares the cores with other threads, as the kernel does.
func (h *host) runSlices(cpuTime time.Duration, done func()) {
	const sliceTime = 6 * time.Millisecond
	if cpuTime <= sliceTime {
		h.runThread(cpuTime, done)
		return
	}
	h.runThread(sliceTime, func() { h.runSlices(cpuTime-sliceTime, done) })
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
	}
	h.startFills()
}

func (h *host) startFills() {
	if !h.isFetching {
		h.fetchNext(1)
	}
	if !h.isInstalling {
		h.installNext()
	}
}

func (h *host) getLevel(version *wire.Version) wire.PlanLevel {
	if index := slices.IndexFunc(h.plan, func(entry *wire.PlanEntry) bool { return entry.Version == version }); index >= 0 {
		return h.plan[index].Level
	}
	return wire.PlanLevel_PLAN_LEVEL_NONE
}

// findNextFetch returns the awaited or planned version that is next to be stored, or nil. entry is nil for an awaited one.
func (h *host) findNextFetch() (version *wire.Version, entry *wire.PlanEntry) {
	for _, version := range h.awaited {
		if h.holdings[version].storedFraction < 1 {
			return version, nil
		}
	}
	for _, entry := range h.plan {
		if h.holdings[entry.Version].storedFraction < 1 {
			return entry.Version, entry
		}
	}
	return nil, nil
}

// fetchNext stores one more step of a version. The owner pays half of its CPU time. Before the world's storedUntil, storing takes no time.
func (h *host) fetchNext(step int) {
	for _, entry := range h.plan {
		if held := h.holdings[entry.Version]; h.elapsed < h.storedUntil && held.storedFraction < 1 {
			held.storedFraction = 1
			h.sendReport(entry.Version, &wire.HostReport{})
		}
	}
	version, entry := h.findNextFetch()
	if h.isFetching = version != nil && !h.isDead; !h.isFetching {
		return
	}
	isBackground := entry.GetLevel() == wire.PlanLevel_PLAN_LEVEL_STORED
	isUrgent := entry == nil || entry.IsAwaited && !entry.MayYield
	if !isUrgent && (!h.hasSpareCore() || isBackground && h.elapsed < h.pausedUntil) {
		h.schedule(pacerInterval, func() { h.fetchNext(step) })
		return
	}
	held, remainingCount := h.holdings[version], 3
	finishPart := func() {
		if remainingCount--; remainingCount > 0 {
			return
		}
		h.deliveredBytes += fetchStepBytes
		held.storedFraction = min(1, held.storedFraction+fetchStepBytes/float64(version.StoredBytes))
		if step%fillReportSteps == 0 && held.cached || held.storedFraction == 1 {
			h.sendReport(version, &wire.HostReport{})
		}
		if h.fetchNext(step + 1); !h.isInstalling {
			h.installNext()
		}
	}
	minTime := fetchStepBytes * storeAheadTimePerByte * time.Duration(countIf(isBackground && len(h.running) > 0))
	owner := h.drawOwner()
	if h.waitsForSlowOwners && owner.stolenShare >= minSlowShare {
		minTime += slowOwnerDelay
	}
	h.schedule(max(minTime, h.useLink(fetchStepBytes, 0)), finishPart)
	h.runNodeThread(fetchStepBytes*fetchCPUPerByte/2, finishPart)
	owner.runNodeThread(fetchStepBytes*fetchCPUPerByte/2, finishPart)
}

// findNextInstallation returns an awaited version, a resident one, or a large one that is stored, or nil.
func (h *host) findNextInstallation() *wire.Version {
	if len(h.awaited) > 0 {
		return h.awaited[0]
	}
	for _, entry := range h.plan {
		isAhead := h.installsAhead && entry.Version.StoredBytes > tailStoredBytes && h.elapsed >= h.pausedUntil
		if held := h.holdings[entry.Version]; held.storedFraction == 1 && held.installedFraction < 1 && (isAhead || entry.Level == wire.PlanLevel_PLAN_LEVEL_RESIDENT) {
			return entry.Version
		}
	}
	return nil
}

// installNext advances the page cache, up to what is stored. Unless the version is awaited, it takes only an idle core.
func (h *host) installNext() {
	version := h.findNextInstallation()
	if h.isInstalling = version != nil && !h.isDead; !h.isInstalling {
		return
	}
	h.load(version, func() {})
	held := h.holdings[version]
	finishStep := func() {
		stepFraction := float64(installStepTime/installCPUPerByte) / float64(version.SnapshotBytes)
		if held.installedFraction = min(held.storedFraction, held.installedFraction+stepFraction); held.installedFraction == 1 {
			held.usage.IsAwaited, h.awaited = false, slices.DeleteFunc(h.awaited, func(other *wire.Version) bool { return other == version })
		}
		h.sendReport(version, &wire.HostReport{})
		h.installNext()
	}
	switch {
	case held.installedFraction == held.storedFraction || !held.usage.IsAwaited && h.countIdleCores() == 0:
		h.schedule(installStepTime, h.installNext)
	case held.usage.IsAwaited:
		h.runNodeThread(installStepTime, finishStep)
	default:
		h.usedCPUTime += installStepTime
		h.schedule(time.Duration(float64(installStepTime)/(1-h.stolenShare)), finishStep)
	}
}
