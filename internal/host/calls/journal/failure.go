package journal

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// isSuperseded takes the time of the handler's failure. It reports whether the run has gone on without a success of
// call, so that no other run can make use of one.
func (j *Journal) isSuperseded(call *Call, now time.Time) bool {
	if call.isAnswered || call.isClosed() {
		return j.outputCount > call.outputCountAtEnd
	}
	// A timer that leaves the call open shows only in a later call, at whose answer the handler fails.
	last := j.lastCall
	return last.isAnswered && last.startedAt.Sub(call.startedAt) >= minTimeout && now.Sub(last.answeredAt) < maxReactionTime
}

// ListSupersededCalls returns the unanswered calls for which a rerun after the handler's failure need not wait.
func (j *Journal) ListSupersededCalls(now time.Time) []*Call {
	return slices.DeleteFunc(slices.Clone(j.unsettled), func(call *Call) bool { return call.isAnswered || !j.isSuperseded(call, now) })
}

// MayHaveCompensated reports whether this run has made a call, a write, and then only calls that succeeded or were superseded. If it
// fails then, a network request has probably failed, and the last calls have undone the first. Another run would repeat that request.
func (j *Journal) MayHaveCompensated(now time.Time) bool {
	return j.hasWrittenBetweenCalls && !j.endsWithWrite && !slices.ContainsFunc(j.unsettled, func(call *Call) bool { return !j.isSuperseded(call, now) })
}

// RecordFailure keeps the failure of a run that has ended, in case a later run diverges. A final one is always kept, so its body must be small.
func (j *Journal) RecordFailure(failure *wire.JournalFailure) {
	if len(j.entries) > 0 && !j.HasDiverged() && (failure.IsFinal || j.GetEarlierFailure() == nil && j.bodyBytes+len(failure.Body) <= maxBodyBytes) {
		j.addEntry(&wire.JournalEntry{Kind: &wire.JournalEntry_Failure{Failure: failure}})
	}
}

// GetEarlierFailure returns the failure of a run after which no run has had any effect, or nil.
func (j *Journal) GetEarlierFailure() *wire.JournalFailure {
	if len(j.entries) == 0 {
		return nil
	}
	return j.entries[len(j.entries)-1].GetFailure()
}

// FindFinalFailure returns the result of every later run, or nil. Earlier releases have added entries after it.
func (j *Journal) FindFinalFailure() *wire.JournalFailure {
	for _, entry := range j.entries {
		if entry.GetFailure().GetIsFinal() {
			return entry.GetFailure()
		}
	}
	return nil
}
