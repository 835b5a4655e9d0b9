package coordinator

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// An asynchronous invocation whose handler fails runs again, because no caller is there to repeat it.
//
// Invariants:
//   - Only the last run's result is saved, and until then the invocation is unfinished for every caller.
//   - The count and the due time are in the record, so a new leader continues both.
//   - A waiting invocation holds neither a slot nor a permit.
//   - Once it is due, it competes for a slot as a queued event does, so a failing function cannot fill the fleet.
//   - A retry uses up none of the attempts that failures of the platform are allowed.

// unknownRetryUnixNs is the due time of a retry whose leader had no cluster time. Each leader waits for its whole delay.
const unknownRetryUnixNs = 1

// buildRetry returns nil if the report's result is to be saved. The settings are the function's current ones, so that an
// operator can end the retries of accepted invocations. After its deletion they are the record's own.
func (c *Coordinator) buildRetry(record *wire.LedgerRecord, report *wire.CompleteRequest) *wire.LedgerCommand {
	result := report.Result
	if !record.IsAsync || result.GetFunctionError() == "" || report.IsFinal {
		return nil
	}
	config := c.getRetryConfig(record)
	if config == nil || record.RetryCount >= *cmp.Or(config.AsyncRetries, new(uint32(api.DefaultAsyncRetries))) {
		return nil
	}
	dueUnixNs := int64(unknownRetryUnixNs)
	if c.env.HasClusterTime() {
		dueUnixNs = c.env.GetClusterTime().Add(computeRetryDelay(config, record.RetryCount)).UnixNano()
	}
	move := &wire.LedgerCommand_Move{Run: c.buildRunID(record), Rerun: true, RetryUnixNs: dueUnixNs, StartedUnixNs: result.StartedUnixNs, CallIds: record.CallIds}
	return &wire.LedgerCommand{Kind: &wire.LedgerCommand_Move_{Move: move}}
}

func (c *Coordinator) getRetryConfig(record *wire.LedgerRecord) *wire.FunctionConfig {
	return cmp.Or(c.config.Ledger.GetVersion(record.Function), record.Version).GetConfig()
}

func computeRetryDelay(config *wire.FunctionConfig, earlierRetryCount uint32) time.Duration {
	firstDelay := cmp.Or(time.Duration(config.GetAsyncRetryDelayMs())*time.Millisecond, api.DefaultAsyncRetryDelay)
	return min(firstDelay<<earlierRetryCount, api.MaxAsyncRetryDelay)
}

// isWaitingRetry reports whether record waits for the first slot of a retry, or for another one after a pause.
func isWaitingRetry(record *wire.LedgerRecord) bool {
	return record.State == wire.RecordState_RECORD_STATE_QUEUED && record.RetryCount > 0
}

// postponeRetry follows a refused placement that began at startTime. Calls and arrivals may find a slot, so they then get permits first.
func (c *Coordinator) postponeRetry(inv *invocation, startTime time.Time) {
	record := inv.record
	c.setState(inv, stateQueued)
	c.leaveQueue(inv)
	c.schedulePoll(&c.eventSlotPolls, record.Function, minPlacementInterval-c.env.Now().Sub(startTime), func() {
		if inv.isInState(stateQueued, record) {
			c.enqueueRecord(inv, &wire.QueueRank{Class: classBacklogEvent, DueUnixNs: record.RetryUnixNs})
		}
	})
}

// hasExhaustedAttempts reports whether another failure of the platform ends the invocation.
func (c *Coordinator) hasExhaustedAttempts(record *wire.LedgerRecord) bool {
	return countLimitedAttempts(record) >= c.config.MaxAttempts
}

// countLimitedAttempts counts the attempts to which Config.MaxAttempts applies, including the current one.
func countLimitedAttempts(record *wire.LedgerRecord) uint32 {
	return record.Attempt - record.RetryCount - record.ExemptAttemptCount
}
