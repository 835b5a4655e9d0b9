package coordinator

import (
	"slices"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// Cancel saves CancelledError for the invocation that request names. It passes over an ID under admission, which no caller knows
// to be accepted. Up to cluster version 7 it also serves a request without an ID, whose records in the backlog get their errors after the reply.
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
	inv.pinCount++
	c.env.Propose(c.buildFinalError(record, CancelledError, ledger.DescribeCancellation(record)), func(outcome ledger.Outcome) {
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

// SetFunction commits an entry of the function table, follows the cancellations that it includes, and then calls done.
func (c *Coordinator) SetFunction(entry *wire.SetFunctionRequest, done func()) {
	c.prepareScheduleChange(entry, func(entry *wire.SetFunctionRequest) { c.proposeFunction(entry, done) })
}

func (c *Coordinator) proposeFunction(entry *wire.SetFunctionRequest, done func()) {
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: entry}}, func(outcome ledger.Outcome) {
		for _, cancelled := range outcome.CancelledRecords {
			if cancelled.Record.Slot != nil {
				c.env.CancelRun(cancelled.Record.Slot, c.buildRunID(cancelled.Record))
			}
			if inv := c.invocations[ledger.GetRecordKey(cancelled.Record)]; inv != nil {
				c.observeCancellation(inv, cancelled)
			}
		}
		c.ObserveFunction(entry.Version.GetFunction())
		done()
	})
}

// observeCancellation waits for the callback of an acceptance that preceded the cancellation in the log.
func (c *Coordinator) observeCancellation(inv *invocation, cancelled ledger.CancelledRecord) {
	switch {
	case inv.state == stateAdmitting:
		c.env.StartTimer(minRetryDelay, func() { c.observeCancellation(inv, cancelled) })
	case inv.record.GetArrivalUnixNs() == cancelled.Record.ArrivalUnixNs: // Otherwise the ID has been used again.
		c.observeOutcome(inv, ledger.Outcome{Result: cancelled.Result})
	}
}

// IsCurrentRun reports whether a run that the host with hostEpoch has listed is the current assignment of an unfinished invocation.
// A run that is not will never be, because only a committed assignment is released.
func (c *Coordinator) IsCurrentRun(hostEpoch uint64, run *wire.ReleaseRequest) bool {
	inv := c.invocations[ledger.GetRunKey(run.Run)]
	return inv != nil && isCurrentRun(inv.record, &wire.CompleteRequest{Run: run.Run, HostEpoch: hostEpoch, ReservationId: run.ReservationId})
}
