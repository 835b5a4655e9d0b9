package imagefs

import (
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// One invocation justifies a fill with more than minRemoteFaultCount remote faults, which a lookup does not make, and
// more than one for every chunksPerRemoteFault of the version's chunks. The faults of several invocations do not add up,
// because a fill slows the faults of lookups by more than it saves. See journal/awaited-versions.md.
const (
	minRemoteFaultCount  = 256
	chunksPerRemoteFault = 128
	// remoteFaultCost is relative to a fault that the disk serves.
	remoteFaultCost = 3
	// A remote fault counts once for each defaultRemoteFaultTime that it takes, so that slow ones end within about a second. It
	// counts at most maxFaultWeight times, because a fill would not shorten an outage.
	defaultRemoteFaultTime, maxFaultWeight = 4 * time.Millisecond, 4
)

// getFaultCost must precede the fault. It returns zero unless that is the first on a range that has not been requested in bulk.
func (v *Volume) getFaultCost(page manifest.Page) int {
	if v.config.OnFillNeeded == nil || !v.manifest.HasPage(page) {
		return 0
	}
	v.mutex.Lock()
	state := v.ranges[v.manifest.GetRangeStart(page)]
	_, isPending := v.pendingPages[page]
	v.mutex.Unlock()
	switch {
	case isPending || state.isRequested || state.faultCount > 0:
		return 0
	case v.isLocal(page):
		return 1
	}
	return remoteFaultCost
}

// chargeFault adds a fault that has taken duration to the invocation of userID. cost is from getFaultCost.
func (v *Volume) chargeFault(userID uint32, cost int, duration time.Duration) {
	if cost == remoteFaultCost {
		cost = min(max(cost, int(remoteFaultCost*duration/v.fileSystem.remoteFaultTime)), maxFaultWeight*cost)
	}
	if cost > 0 && v.stalls.addFaultCost(userID, cost, remoteFaultCost*max(minRemoteFaultCount, v.manifest.DataChunkCount()/chunksPerRemoteFault)) {
		v.config.OnFillNeeded()
	}
}

// addFaultCost reports whether the meter of userID has exceeded maxCost, and then resets it.
func (a *stallAccounts) addFaultCost(userID uint32, cost, maxCost int) (isExceeded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	meter := a.byUserID[userID]
	if meter == nil {
		return false
	}
	meter.faultCost += cost
	if isExceeded = meter.faultCost > maxCost; isExceeded {
		meter.faultCost = 0
	}
	return isExceeded
}
