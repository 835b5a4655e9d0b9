package replication

// A hold-down lasts minHoldDownTicks, and twice as long as the last one if that ended less than maxHoldDownTicks ago.
const minHoldDownTicks, maxHoldDownTicks = 250, 2000

// holdDown is the time for which a loaded store passes no group to a peer that has been silent or slower. The pauses of a machine come in
// bursts, and a store that leads nothing has fewer of them, so one that has just recovered would often lose its groups again.
type holdDown struct{ lengthTicks, endTick int }

// extend follows each tick in which the peer is silent or slower.
func (h *holdDown) extend(tick int) {
	switch {
	case h.lengthTicks == 0 || tick >= h.endTick+maxHoldDownTicks:
		h.lengthTicks = minHoldDownTicks
	case !h.isActive(tick):
		h.lengthTicks = min(2*h.lengthTicks, maxHoldDownTicks)
	}
	h.endTick = tick + h.lengthTicks
}

func (h *holdDown) isActive(tick int) bool { return tick < h.endTick }
