package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// Costs on a two-core virtual machine; see journal/replica-sets.md.
const (
	// fetchCPUPerByte covers receiving a stored byte, sending it on, hashing it and writing it to disk.
	fetchCPUPerByte = 19 * time.Nanosecond
	fetchStepBytes  = 1 << 20
	// installCPUPerByte is a new page of the page cache. Installing runs at idle priority.
	installCPUPerByte = 5 * time.Nanosecond
	installStepTime   = 50 * time.Millisecond
	// A host reports a fill's progress at every fillReportSteps-th step.
	fillReportSteps = 5

	firstHandlerCPUTime  = 5 * time.Millisecond
	reusedHandlerCPUTime = time.Millisecond
	remoteFaultTime      = 2500 * time.Microsecond
	// remoteFaultCPUTime covers both sides, because a host serves about as many faults as it sends.
	remoteFaultCPUTime = 800 * time.Microsecond
	localFaultCPUTime  = 150 * time.Microsecond
	// faultRoundCount is the number of times that an invocation with remote faults queues for a core.
	faultRoundCount = 4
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
	cpuTime += time.Duration(faultCount*(1-weighByUse(held.installedFraction)))*localFaultCPUTime + time.Duration(call.remoteFaultCount)*remoteFaultCPUTime
	roundCount := time.Duration(min(max(call.remoteFaultCount, 1), faultRoundCount))
	var runRound func(remainingCount time.Duration)
	runRound = func(remainingCount time.Duration) {
		if remainingCount == 0 {
			done()
			return
		}
		h.useCPU(cpuTime/roundCount, func() {
			h.schedule(time.Duration(call.remoteFaultCount)*remoteFaultTime/roundCount, func() { runRound(remainingCount - 1) })
		})
	}
	runRound(roundCount)
}

func (h *host) fill(version *wire.Version) {
	if h.holdings[version].isFilled {
		return
	}
	h.holdings[version].isFilled = true
	if h.fetching = append(h.fetching, version); len(h.fetching) == 1 {
		h.fetchNext(1)
	}
	if h.installing = append(h.installing, version); len(h.installing) == 1 {
		h.installNext()
	}
}

// fetchNext advances the fills in turn. They use one core at most, which is slower than the link.
func (h *host) fetchNext(step int) {
	version := h.fetching[0]
	held := h.holdings[version]
	h.useCPU(fetchStepBytes*fetchCPUPerByte, func() {
		h.deliveredBytes += fetchStepBytes
		held.storedFraction = min(1, held.storedFraction+fetchStepBytes/float64(version.StoredBytes))
		if h.fetching = h.fetching[1:]; held.storedFraction < 1 {
			h.fetching = append(h.fetching, version)
		}
		if step%fillReportSteps == 0 || held.storedFraction == 1 {
			h.sendReport(version, &wire.HostReport{})
		}
		if len(h.fetching) > 0 {
			h.fetchNext(step + 1)
		}
	})
}

// installNext advances the oldest fill's page cache, up to what is stored, whenever a core is idle.
func (h *host) installNext() {
	h.schedule(installStepTime, func() {
		version := h.installing[0]
		held := h.holdings[version]
		if slices.Min(h.coreFreeAt[:]) <= h.elapsed {
			stepFraction := float64(installStepTime/installCPUPerByte) / float64(version.SnapshotBytes)
			held.installedFraction = min(held.storedFraction, held.installedFraction+stepFraction)
			h.sendReport(version, &wire.HostReport{})
		}
		if held.installedFraction == 1 {
			h.installing = h.installing[1:]
		}
		if len(h.installing) > 0 {
			h.installNext()
		}
	})
}
