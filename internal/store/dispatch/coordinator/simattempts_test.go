package coordinator

import (
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// attemptHistory is the simulator's own account of an invocation's attempts. It follows from the faults that were injected
// and the messages that were delivered, and reads none of the record's counters.
type attemptHistory struct {
	// current is the last committed record.
	current *wire.LedgerRecord
	// lostCount counts the assignments that may use an attempt: the host died, the run met a platform error, or it gave up on
	// calls that proved to be answered.
	lostCount uint32
	// waitCount counts the runs that were suspended. hasWaited is set once a poll of the last suspension has found a call pending.
	waitCount uint32
	hasWaited bool
	// restoreCount counts the restores, each of which reruns an invocation even in its last attempt.
	restoreCount uint32
}

// findCurrentRun returns nil unless the current assignment has started.
func (past *history) findCurrentRun() *simRun {
	index := slices.IndexFunc(past.runs, func(run *simRun) bool { return run.assignment == past.current.Assignment })
	if index < 0 {
		return nil
	}
	return past.runs[index]
}

// countLostAssignment returns 1 if a fault has ended the current assignment, and otherwise 0.
func (c *checker) countLostAssignment(past *history) uint32 {
	run := past.findCurrentRun()
	_, isEpochEnded := c.world.epochEndTimes[past.current.Slot.GetHostEpoch()]
	if past.current.Slot != nil && isEpochEnded || run != nil && run.hasPlatformError {
		return 1
	}
	return 0
}

// followMove accounts for the assignment that a committed move has superseded.
func (c *checker) followMove(past *history, move *wire.LedgerCommand_Move, record *wire.LedgerRecord) {
	switch run := past.findCurrentRun(); {
	case len(past.current.AwaitedCalls) > 0 && !past.hasWaited:
		past.lostCount++
	case len(move.AwaitedCalls) > 0 && run != nil:
		past.waitCount++
	default:
		past.lostCount += c.countLostAssignment(past)
	}
	past.current, past.hasWaited = record, false
}

// noteAwaitedCalls takes a record of a leader's own ledger, whose polls send these very messages.
func (c *checker) noteAwaitedCalls(record *wire.LedgerRecord) {
	for _, call := range record.GetAwaitedCalls() {
		c.awaiters[call] = record
	}
}

// noteCallStatus takes nil for a check that got no answer.
func (c *checker) noteCallStatus(call *wire.AwaitedCall, status *wire.CallStatus) {
	if record := c.awaiters[call]; record != nil && (status == nil || status.IsPending) {
		past := c.getHistory(ledger.GetRecordKey(record))
		past.hasWaited = past.hasWaited || past.current.Assignment == record.Assignment
	}
}

// checkAttemptOfStart fails if a host is told of more used attempts than the faults explain.
func (c *checker) checkAttemptOfStart(past *history, release *wire.ReleaseRequest) {
	if usedCount := release.Attempt - 1 - release.RetryCount - release.ExemptAttemptCount; usedCount > past.lostCount {
		c.world.failf("%v has used %d attempts after %d lost runs and %d waits", release, usedCount, past.lostCount, past.waitCount)
	}
}

// checkAttemptsOfResult fails if an invocation has run too often, or has been given up too early.
func (c *checker) checkAttemptsOfResult(past *history, result *wire.Result) {
	maxAttempts := c.world.config.maxAttempts
	exemptCount := past.retryCount + past.outageCount
	if result.Attempt < uint32(len(past.runs)) || result.Attempt > maxAttempts+exemptCount+past.waitCount+past.restoreCount {
		c.world.failf("%v completed as attempt %d after %d runs and %d waits", past.record, result.Attempt, len(past.runs), past.waitCount)
	}
	if result.FunctionError != api.ErrorAttemptsExhausted {
		return
	}
	if lostCount := past.lostCount + c.countLostAssignment(past); lostCount < maxAttempts || result.Attempt < maxAttempts+exemptCount {
		c.world.failf("%v gave up at attempt %d, after %d lost runs, %d waits and %d retries", past.record, result.Attempt, lostCount, past.waitCount, past.retryCount)
	}
}
