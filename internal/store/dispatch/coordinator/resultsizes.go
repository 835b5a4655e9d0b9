package coordinator

import (
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// resultSizes describes a function whose latest result in the shard was above wire.SmallPayloadBytes. A result
// cannot be refused, so the stores keep space for those of its unfinished invocations.
type resultSizes struct {
	latestBytes int
	// expectedBytes is the smaller of the last two results, so that one outlier refuses nothing. It is
	// zero after the first large one.
	expectedBytes int
}

func (c *Coordinator) noteResultSize(function string, byteCount int) {
	if byteCount <= wire.SmallPayloadBytes {
		delete(c.resultSizes, function)
		return
	}
	c.resultSizes[function] = resultSizes{latestBytes: byteCount, expectedBytes: min(byteCount, c.resultSizes[function].latestBytes)}
}

// EstimateResultBytes returns, by function, the size of the large results that accepted invocations are expected to report.
// It omits those that may wait for hours. A record of the backlog and a retry need SpaceForStart before they get a slot.
func (c *Coordinator) EstimateResultBytes() map[string]int64 {
	if len(c.resultSizes) == 0 {
		return nil
	}
	byteCounts := map[string]int64{}
	for key, inv := range c.invocations {
		isWaiting := inv.counter == counterDelayed || inv.state == stateSuspended || ledger.IsInBacklog(inv.record) && inv.state != statePromoting
		if byteCount := c.resultSizes[key.Function].expectedBytes; byteCount > 0 && inv.record != nil && !isWaiting {
			byteCounts[key.Function] += int64(byteCount)
		}
	}
	return byteCounts
}
