package coordinator

import (
	"slices"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// Cancel saves CancelledError for the invocations that request covers. Those of the backlog that it does not name get theirs after
// the reply. It passes over an ID under admission, which no caller knows to be accepted.
func (c *Coordinator) Cancel(request *wire.CancelRequest, reply func(*wire.CancelResponse)) {
	response, pendingCount := &wire.CancelResponse{}, 1
	finish := func(cancelledCount int64) {
		response.CancelledCount += cancelledCount
		if pendingCount--; pendingCount == 0 {
			c.env.ConfirmLeader(func() { reply(response) })
		}
	}
	if request.InvocationId != "" {
		if inv := c.findInvocation(ledger.Key{Function: request.Function, InvocationID: request.InvocationId}); inv != nil {
			c.cancelInvocation(inv, true, finish)
		} else {
			finish(0)
		}
		return
	}
	cancel := &wire.LedgerCommand_CancelBacklog{Function: request.Function, ChangeId: request.ChangeId, NowUnixNs: c.env.GetClusterTime().UnixNano()}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_CancelBacklog_{CancelBacklog: cancel}}, func(outcome ledger.Outcome) {
		c.ObserveFunction(request.Function)
		// The ledger, unlike the table, shows the promotions that precede the command whatever the order of the callbacks.
		records := slices.DeleteFunc(c.config.Ledger.ListRecords(), func(record *wire.LedgerRecord) bool {
			return record.Function != request.Function ||
				outcome.IsRepeat && record.ArrivalUnixNs > c.config.Ledger.GetBacklogAccount(request.Function).GetCancellationUnixNs()
		})
		slices.SortFunc(records, compareArrival)
		for _, record := range records {
			if inv := c.invocations[ledger.GetRecordKey(record)]; inv != nil {
				pendingCount++
				c.cancelInvocation(inv, request.IncludesRunning, finish)
			}
		}
		finish(outcome.CancelledCount)
	})
}

// cancelInvocation leaves the state of inv alone, and repeats its command if another has preceded it in the log.
func (c *Coordinator) cancelInvocation(inv *invocation, includesRunning bool, done func(cancelledCount int64)) {
	record := inv.record
	if record == nil || record.Slot != nil && !includesRunning {
		done(0)
		return
	}
	message := "the invocation was cancelled, and has not run"
	if record.Slot != nil || record.Attempt > 1 {
		message = "the invocation was cancelled, and its handler may have run"
	}
	inv.pinCount++
	c.env.Propose(c.buildFinalError(record, CancelledError, message), func(outcome ledger.Outcome) {
		inv.pinCount--
		if c.observeOutcome(inv, outcome); !outcome.IsNewResult {
			c.cancelInvocation(inv, includesRunning, done)
			return
		}
		if record.Slot != nil {
			c.env.CancelRun(record.Slot, c.buildRunID(record))
		}
		done(1)
	})
}
