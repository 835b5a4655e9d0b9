package imagefs

import "github.com/burst-runtime/burst/internal/delivery/manifest"

// One invocation justifies a fill with more than minRemoteFaultCount remote faults, which a lookup does not make, and
// more than one for every chunksPerRemoteFault of the version's chunks. The faults of several invocations do not add up,
// because a fill slows the faults of lookups by more than it saves. See journal/awaited-versions.md.
const (
	minRemoteFaultCount  = 256
	chunksPerRemoteFault = 128
	// remoteFaultCost is relative to a fault that the disk serves.
	remoteFaultCost = 3
)

// chargeFault adds the first fault on a range to the invocation of userID, unless the range has been requested in bulk.
func (v *Volume) chargeFault(userID uint32, page manifest.Page) {
	if v.config.OnFillNeeded == nil || !v.manifest.HasPage(page) {
		return
	}
	v.mutex.Lock()
	state := v.ranges[v.manifest.GetRangeStart(page)]
	_, isPending := v.pendingPages[page]
	v.mutex.Unlock()
	if isPending || state.isRequested || state.faultCount > 0 {
		return
	}
	cost := remoteFaultCost
	if v.isLocal(page) {
		cost = 1
	}
	if v.stalls.addFaultCost(userID, cost, remoteFaultCost*max(minRemoteFaultCount, v.manifest.DataChunkCount()/chunksPerRemoteFault)) {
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
