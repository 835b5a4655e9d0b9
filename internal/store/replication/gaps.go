package replication

const (
	// maxLearnedGapTicks separates a slow peer from an outage: longer gaps teach nothing.
	maxLearnedGapTicks = 50
	// gapRepeatTicks is the longest time between two gaps that count as a pattern.
	gapRepeatTicks = 75
	// gapDecayTicks is the period at which the learned gap shrinks by one tick.
	gapDecayTicks = 10
)

// gapHistory learns how long a peer tends to be silent without having failed. One gap is an incident
// and must not delay the next failover; gaps in close succession are a starved machine.
type gapHistory struct {
	learnedTicks  int
	lastGapTicks  int
	ticksSinceGap int
}

// observe records a silence that has ended.
func (h *gapHistory) observe(gapTicks int) {
	if gapTicks > maxLearnedGapTicks {
		return
	}
	if h.ticksSinceGap-gapTicks <= gapRepeatTicks {
		h.learnedTicks = max(h.learnedTicks, min(gapTicks, h.lastGapTicks))
	}
	h.lastGapTicks, h.ticksSinceGap = gapTicks, 0
}

func (h *gapHistory) tick() {
	if h.ticksSinceGap++; h.ticksSinceGap%gapDecayTicks == 0 && h.learnedTicks > 0 {
		h.learnedTicks--
	}
}
