package journal

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// HasDiverged reports whether the run, if it ended now, would have omitted a recorded output.
func (j *Journal) HasDiverged() bool { return len(j.unrepeated) > 0 }

// GetReplayTimeout requires HasDiverged. It returns the reading of the run's clock at which a run with a waiting output is
// ended, because it is taken never to make the next recorded one. See journal/wait-of-a-diverged-run.md.
func (j *Journal) GetReplayTimeout() time.Duration {
	return 2*time.Duration(j.entries[j.unrepeated[0]].ElapsedMs)*time.Millisecond + replayMargin
}

// RecordFailure keeps the failure of a run that has ended, in case a later run diverges.
func (j *Journal) RecordFailure(failure *wire.JournalFailure) {
	if len(j.entries) > 0 && !j.HasDiverged() && j.GetEarlierFailure() == nil && j.bodyBytes+len(failure.Body) <= maxBodyBytes {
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

// ListCalls returns the recorded calls in order.
func (j *Journal) ListCalls() (calls []*Call) {
	for index := range j.entries {
		if call := j.callsByIndex[uint32(index)]; call != nil {
			calls = append(calls, call)
		}
	}
	return calls
}

// IsRepeated reports whether this run has made call.
func (j *Journal) IsRepeated(call *Call) bool {
	_, isUnrepeated := slices.BinarySearch(j.unrepeated, call.index)
	return !isUnrepeated
}

// GetFirstOmission requires HasDiverged. It returns the omitted call, or the call that the omitted write has followed.
func (j *Journal) GetFirstOmission() (call *Call, isWrite bool) {
	if entry := j.entries[j.unrepeated[0]]; entry.GetWrite() != nil {
		return j.callsByIndex[entry.CallIndex], true
	}
	return j.callsByIndex[uint32(j.unrepeated[0])], false
}
