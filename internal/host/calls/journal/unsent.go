package journal

import "slices"

// A cold SDK can time out before it has sent its request. If the recorded run has timed out on that call too, both have seen the
// same, so the call may be omitted. A later recorded call shows that the run has gone on as the recorded one did.

// skipUnsentCalls takes the outputs of the calls that were closed before repeated was recorded out of Journal.unrepeated.
func (j *Journal) skipUnsentCalls(repeated *Call) {
	// A cache fill is recorded out of order, and a new call may stand for an omitted one.
	mayFillCache := slices.Contains(j.entries[0].GetHistory().GetRequestHashes(), shortenHash(j.entries[repeated.index].GetCall()))
	if mayFillCache || !j.newCallAt.IsZero() {
		return
	}
	position, _ := slices.BinarySearch(j.unrepeated, repeated.index)
	for _, index := range slices.Clone(j.unrepeated[:position]) {
		call := j.callsByIndex[uint32(index)]
		if call == nil || call.hasRecordedAnswer() || call.closureIndex == 0 || call.closureIndex > repeated.index {
			continue
		}
		j.unsentCalls = append(j.unsentCalls, call)
		for _, skipped := range call.listOutputs() {
			j.markRepeated(skipped)
		}
	}
}

// requireUnsentCalls undoes skipUnsentCalls for those of function, because the run is about to make such a call after all.
func (j *Journal) requireUnsentCalls(function string) {
	j.unsentCalls = slices.DeleteFunc(j.unsentCalls, func(call *Call) bool {
		if call.Function == function {
			j.unrepeated = append(j.unrepeated, call.listOutputs()...)
			slices.Sort(j.unrepeated)
		}
		return call.Function == function
	})
}

// listOutputs returns the positions of the call's entry and of its unrepeated writes.
func (c *Call) listOutputs() []int {
	indexes := []int{c.index}
	for _, write := range c.unrepeatedWrites {
		indexes = append(indexes, write.index)
	}
	return indexes
}
