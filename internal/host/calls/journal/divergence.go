package journal

import (
	"slices"
	"time"
)

// HasDiverged reports whether the run, if it ended now, would have omitted a recorded output.
func (j *Journal) HasDiverged() bool { return len(j.unrepeated) > 0 }

// GetReplayTimeout returns the reading of the run's clock at which a run with a waiting output is ended, because it is taken never
// to make the next recorded one. It is zero if no such output can end the wait. See journal/wait-of-a-diverged-run.md.
func (j *Journal) GetReplayTimeout() time.Duration {
	awaited := j.unrepeated
	for _, call := range j.unsettled {
		if len(awaited) == 0 && call.mayHaveReacted() {
			awaited = j.getProbe(call).missing
		}
	}
	if j.mustEnd || len(awaited) == 0 {
		return 0
	}
	return 2*toDuration(j.entries[awaited[0]].ElapsedMs) + replayMargin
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
