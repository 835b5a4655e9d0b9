package journal

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// An earlier run may have made an output beside an open call because a timer had expired. A probe withholds the call's
// answer until the output is repeated, or until any such timer would have expired again.
//
// A probe can outlast a timer that had never expired, and the handler's reaction to that must have no effect. So an
// output that the record does not explain waits. If the probe has shown by then that no timer caused the recorded
// output, the run restarts without it. Otherwise the replay cannot tell, and the run diverges.

// maxTimerJitter is how much later than in the recorded run the first output after a timer may come.
const maxTimerJitter = 500 * time.Millisecond

// Forever is the delay of an answer in a run that must end.
const Forever time.Duration = math.MaxInt64

// probe is an unrepeated output of an earlier run. A timer that has caused it expires between two ages of the call: the
// recorded one if it began with the call, and the recorded run's own age if it began with the run.
type probe struct {
	minAge, maxAge time.Duration
	// index is the position of the output in Journal.entries.
	index int
	// write is nil for a call.
	write *wire.JournalWrite
	// isMade is set if this run has made the write without that timer. A cold sandbox's further writes can look the same.
	isMade bool
	// isShort is set for an output in Call.shortProbes.
	isShort bool
}

func (p probe) getEndAge() time.Duration {
	if p.isMade {
		return p.minAge + minTimeout
	} else if p.isShort {
		return p.maxAge + minTimeout
	}
	return p.maxAge + withholdingMargin
}

// isRuledOut reports whether the output is known not to depend on a timer, once the call has been open for age.
func (p probe) isRuledOut(age time.Duration) bool {
	if p.write == nil { // A mistake about a call still ends in a divergence.
		return age > p.maxAge+maxReactionTime
	}
	return p.isMade || age > p.maxAge+maxTimerJitter
}

func (p probe) isLate(age time.Duration) bool { return age > p.minAge+maxReactionTime }

// wasGivenUp reports whether an earlier run may have closed call for good, and this run has not gone beyond that closure.
func (c *Call) wasGivenUp() bool {
	return !c.hasRecordedAnswer() && (c.retryCount < c.recordedClosureCount || !c.recordsClosures)
}

// findAwaitedOutput returns the last unrepeated output that was recorded while call was unanswered, and is not tentative.
func (j *Journal) findAwaitedOutput(call *Call) (index int, isFound bool) {
	return j.findAwaitedOutputExcept(call, nil)
}

func (j *Journal) findAwaitedOutputExcept(call *Call, skippedIndexes map[int]bool) (index int, isFound bool) {
	position, _ := slices.BinarySearch(j.unrepeated, call.answerIndex)
	for _, index = range slices.Backward(j.unrepeated[:position]) {
		if skippedIndexes[index] {
			continue
		}
		owner := j.callsByIndex[j.entries[index].CallIndex]
		if j.entries[index].GetWrite() == nil || slices.ContainsFunc(owner.unrepeatedWrites, func(write recordedWrite) bool { return write.index == index && !owner.isTentative(write) }) {
			return index, index > call.index && !call.isAnswered
		}
	}
	return 0, false
}

// detectReordering looks for a call that the recorded run had made only after the answer to one that is still unrepeated.
func (j *Journal) detectReordering(call *Call) {
	if j.HasDiverged() {
		first := j.callsByIndex[uint32(j.unrepeated[0])]
		j.isReordered = j.isReordered || first != nil && first.Function == call.Function && first.answerIndex < call.index
	}
}

// listProbes returns the probes for writes first.
func (j *Journal) listProbes(call *Call) (probes []probe) {
	if call.isAnswered {
		return nil
	}
	for _, write := range call.unrepeatedWrites {
		if call.isTentative(write) && !call.unprobedOutputs[write.index] {
			probes = append(probes, probe{
				minAge: toDuration(write.CallAgeMs), maxAge: toDuration(j.entries[write.index].ElapsedMs), index: write.index, write: write.JournalWrite,
				isMade: write.isHeld || j.hasMadeWrite(call, write.JournalWrite), isShort: slices.Contains(call.shortProbes, write.index),
			})
		}
	}
	// A pool of workers that takes its tasks in another order needs each answer before its next call.
	if index, isFound := j.findAwaitedOutputExcept(call, call.unprobedOutputs); isFound && j.overtakenCount == 0 && !call.wasGivenUp() {
		if entry := j.entries[index]; !j.isReordered || entry.GetCall().GetFunction() != call.Function {
			probes = append(probes, probe{minAge: toDuration(entry.WaitMs), maxAge: toDuration(entry.ElapsedMs), index: index, isShort: slices.Contains(call.shortProbes, index)})
		}
	}
	return probes
}

// WithholdAnswer returns how long the available answer of call must wait, unless the journal changes.
//
// If an earlier run has given up on the call, this one must do the same. One with a longer timeout gets the answer after
// twice the recorded time, and its writes are then held.
func (j *Journal) WithholdAnswer(call *Call, now time.Time) time.Duration {
	var delay time.Duration
	age := now.Sub(call.startedAt)
	for _, p := range j.listProbes(call) {
		delay = max(delay, p.getEndAge()-age)
	}
	if call.hasLateWrite && j.HasDiverged() {
		// Until then a held write may show that the recorded one was concurrent work.
		delay = max(0, delay, j.GetReplayTimeout()-age)
		j.mustEnd = j.mustEnd || delay == 0
	} else if call.hasLateCall && delay == 0 && len(j.listProbes(call)) > 0 {
		j.restartWithoutProbe(call)
	}
	call.isProbed = call.isProbed || delay > 0
	if j.mustEnd {
		return Forever
	} else if index, isFound := j.findAwaitedOutput(call); isFound && j.overtakenCount == 0 && call.wasGivenUp() {
		return max(delay, 2*toDuration(j.entries[index].WaitMs)+withholdingMargin-age)
	}
	return delay
}

// mayHaveTimedOut reports whether the handler may be reacting to the probe of call. A retry ends that for a closure.
func (j *Journal) mayHaveTimedOut(call *Call) bool {
	return call.hasLateWrite || call.isClosed() && call.closureCount > call.recordedClosureCount && len(j.listProbes(call)) > 0
}

func areRuledOut(probes []probe, age time.Duration) bool {
	return !slices.ContainsFunc(probes, func(p probe) bool { return !p.isRuledOut(age) })
}

// admitOutput returns false if the handler may be reacting to a probe. It calls checkOpenCall for each probed call that is still open.
func (j *Journal) admitOutput(now time.Time, checkOpenCall func(call *Call, probes []probe, age time.Duration)) bool {
	canRestart := !j.mustEnd
	var timedOut []*Call
	for _, call := range j.unsettled {
		if !call.isProbed || call.isAnswered {
			continue
		}
		probes := j.listProbes(call)
		if len(probes) > 0 && !call.isClosed() && !call.hasLateWrite {
			checkOpenCall(call, probes, now.Sub(call.startedAt))
		}
		if !j.mayHaveTimedOut(call) {
			continue
		}
		// A handler without any timer can be late too. If the restarted run omits a call it diverges, but nothing would show an omitted write.
		if call.hasLateWrite {
			probes = slices.DeleteFunc(probes, func(p probe) bool { return p.write == nil })
		}
		canRestart, timedOut = canRestart && areRuledOut(probes, call.timedOutAt.Sub(call.startedAt)), append(timedOut, call)
	}
	if canRestart {
		for _, call := range timedOut {
			j.restartWithoutProbe(call)
		}
	}
	return len(timedOut) == 0 && !j.mustEnd
}

// AdmitWrite returns false while write must wait. MustEnd may then be true.
func (j *Journal) AdmitWrite(write Write, now time.Time) bool {
	checkOpenCall := func(call *Call, probes []probe, age time.Duration) {
		// A write is explained if it may be the recorded output, or concurrent work that leads to it.
		isExplained := slices.ContainsFunc(probes, func(p probe) bool {
			isSame := p.write != nil && !p.isMade && (p.write.Fingerprint == 0 || p.write.Fingerprint == write.getFingerprint())
			if isSame && (!p.write.FollowsInput || !j.interruptsRequest(write, now)) {
				return !call.hasLateCall || !isRepeatedReply(p.write, write)
			}
			return !p.isLate(age) || !p.isRuledOut(age) && !j.interruptsRequest(write, now)
		})
		if write.ByteCount > 0 && !isExplained {
			call.hasLateWrite, call.timedOutAt = true, now
		}
	}
	if j.admitOutput(now, checkOpenCall) {
		j.mustEnd = j.mayReactToNewCall(write, now)
		return !j.mustEnd
	}
	for _, call := range j.unsettled {
		for position, recorded := range call.unrepeatedWrites {
			if isRepeatedReply(recorded.JournalWrite, write) {
				call.unrepeatedWrites[position].isHeld = true
			}
		}
	}
	j.admitOutput(now, checkOpenCall)
	return false
}

// admitNewCall lets the probe for a write go on, because the call waits until that is repeated.
func (j *Journal) admitNewCall(now time.Time) bool {
	return j.admitOutput(now, func(call *Call, probes []probe, age time.Duration) {
		if !slices.ContainsFunc(probes, func(p probe) bool { return !p.isLate(age) }) {
			if call.hasLateCall = true; probes[0].write == nil {
				j.restartWithoutProbe(call)
			}
		}
	})
}

// admitRecordedCall keeps a call from ending a probe on which the handler may have timed out. An earlier release has not
// recorded closures, so one of its calls may be closed just as it was then.
func (j *Journal) admitRecordedCall(now time.Time) bool {
	mustWait := slices.ContainsFunc(j.unsettled, func(call *Call) bool {
		return call.isProbed && (call.recordsClosures || call.hasLateWrite) && j.mayHaveTimedOut(call)
	})
	return !mustWait || j.admitOutput(now, func(*Call, []probe, time.Duration) {})
}

// EndRun notes that the handler has ended, possibly because of a probe.
func (j *Journal) EndRun(now time.Time) {
	for _, call := range j.unsettled {
		if call.isAnswered {
			continue
		}
		j.markWritesRepeated(call, func(write recordedWrite) bool {
			// A timer over several steps expires at a lower age of the call if those were slower. A restart would skip that timer.
			mayFollowTimer := !write.FollowsInput && !call.isClosed() && !call.hasLateWrite
			isEarly := (mayFollowTimer || !call.isProbed) && j.hasMadeWrite(call, write.JournalWrite)
			return call.isTentative(write) && (isEarly || call.unprobedOutputs[write.index])
		})
	}
	j.admitOutput(now, func(call *Call, _ []probe, _ time.Duration) { call.hasLateWrite, call.timedOutAt = true, now })
	j.mustEnd = j.mustEnd || slices.ContainsFunc(j.unsettled, func(call *Call) bool { return call.isProbed && j.mayHaveTimedOut(call) })
}

// restartWithoutProbe keeps the probes for the outputs that this run has repeated, because a timer may have caused those.
// It only shortens a probe that the time of a late write has ruled out, because a cold sandbox reacts to a timer slowly.
func (j *Journal) restartWithoutProbe(call *Call) {
	j.mustEnd = true
	for _, p := range j.listProbes(call) {
		j.needsRestart = true
		if call.hasLateWrite && !p.isMade && !p.isShort && p.isRuledOut(call.timedOutAt.Sub(call.startedAt)) {
			call.nextShortProbes = append(call.nextShortProbes, p.index)
			continue
		}
		call.skipProbe(p.index)
		for _, index := range j.unrepeated {
			// The probe for a call also covers the earlier outputs beside call, except its own writes.
			if entry := j.entries[index]; p.write == nil && index > call.index && index < p.index && (entry.GetWrite() == nil || int(entry.CallIndex) != call.index) {
				call.skipProbe(index)
			}
		}
	}
}

func (c *Call) skipProbe(index int) {
	if c.unprobedOutputs == nil {
		c.unprobedOutputs = map[int]bool{}
	}
	c.unprobedOutputs[index] = true
}

// MustEnd reports whether the run gets no further answer, write or new call. It has diverged unless NeedsRestart.
func (j *Journal) MustEnd() bool { return j.mustEnd }

// NeedsRestart reports whether the result of the run must be discarded.
func (j *Journal) NeedsRestart() bool { return j.needsRestart }

// Restart returns the state of the run that replaces this one. Each restart shortens at least one probe, or ends it for good.
func (j *Journal) Restart() *Journal {
	next := New(j.ListEntries())
	for index, call := range j.callsByIndex {
		nextCall := next.callsByIndex[index]
		nextCall.unprobedOutputs, nextCall.shortProbes = maps.Clone(call.unprobedOutputs), slices.Concat(call.shortProbes, call.nextShortProbes)
	}
	return next
}
