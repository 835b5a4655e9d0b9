package coordinator

import "github.com/burst-runtime/burst/internal/wire"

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

// EstimateResultBytes returns the size of the large results that accepted invocations are expected to report.
func (c *Coordinator) EstimateResultBytes() (byteCount int64) {
	if len(c.resultSizes) == 0 {
		return 0
	}
	for key, inv := range c.invocations {
		if inv.record != nil {
			byteCount += int64(c.resultSizes[key.Function].expectedBytes)
		}
	}
	return byteCount
}
