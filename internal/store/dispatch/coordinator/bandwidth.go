package coordinator

import (
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// A function's arrivals are refused while the shard has more of its results uncommitted than both
// maxPendingResultBytes and 1.5 times its latest result.
const maxPendingResultBytes = 512 << 10

// resultSizes describes a function whose latest result in the shard was above SmallPayloadBytes. A result
// cannot be refused, so later arrivals are charged for it in advance.
type resultSizes struct {
	latestBytes int
	// expectedBytes is the smaller of the last two results, so that one outlier refuses nothing. It is
	// zero after the first large one.
	expectedBytes int
}

// reserveBytes charges an arrival's event and expected result to the store's byte budget, and reports
// whether they fit. A payload up to SmallPayloadBytes is free.
func (c *Coordinator) reserveBytes(inv *invocation) bool {
	state, function := inv.admission, inv.key.Function
	eventBytes, results := state.eventBytes, c.resultSizes[function]
	if eventBytes <= SmallPayloadBytes {
		eventBytes = 0
	}
	if eventBytes+results.expectedBytes == 0 {
		return true
	}
	if c.pendingResultBytes[function] > max(results.latestBytes*3/2, maxPendingResultBytes) {
		return false
	}
	state.releaseBytes = c.env.ReserveBytes(function, eventBytes, results.expectedBytes)
	return state.releaseBytes != nil
}

// EstimateResultBytes returns the size of the large results that accepted invocations have reported, or
// are expected to report, and that have not committed.
func (c *Coordinator) EstimateResultBytes() (byteCount int64) {
	for _, pendingBytes := range c.pendingResultBytes {
		byteCount += int64(pendingBytes)
	}
	if len(c.resultSizes) == 0 {
		return byteCount
	}
	for key, inv := range c.invocations {
		if inv.record != nil && c.largeResultReports[inv.record] == nil {
			byteCount += int64(c.resultSizes[key.Function].expectedBytes)
		}
	}
	return byteCount
}

// endReservation releases the bytes of reserveBytes, if there are any. They were used if the event
// was proposed.
func (state *admission) endReservation() {
	if state.releaseBytes != nil {
		state.releaseBytes(state.stage == stageProposal)
		state.releaseBytes = nil
	}
}

// commitLargeResult proposes a run's result once. A host repeats a report that is slow to commit, and
// proposing every copy would add to the queue that has delayed it.
func (c *Coordinator) commitLargeResult(inv *invocation, request *wire.CompleteRequest, done func()) {
	record, byteCount := inv.record, len(request.Result.Body)
	if reports, isProposed := c.largeResultReports[record]; isProposed {
		c.largeResultReports[record] = append(reports, done)
		return
	}
	c.largeResultReports[record] = []func(){done}
	c.resultSizes[record.Function] = resultSizes{latestBytes: byteCount, expectedBytes: min(byteCount, c.resultSizes[record.Function].latestBytes)}
	c.pendingResultBytes[record.Function] += byteCount
	c.env.Propose(buildComplete(request.Run, request.Result), func(outcome ledger.Outcome) {
		reports := c.largeResultReports[record]
		delete(c.largeResultReports, record)
		if c.pendingResultBytes[record.Function] -= byteCount; c.pendingResultBytes[record.Function] == 0 {
			delete(c.pendingResultBytes, record.Function)
		}
		c.observeOutcome(inv, outcome)
		for _, acknowledge := range reports {
			acknowledge()
		}
	})
}
