package journal

import (
	"math"
	"slices"
	"time"
)

// An earlier run may have made an output beside an open call because a timer had expired. No host can tell that from concurrent
// work, so it does not try. A probe withholds the call's answer for as long as that run had waited, and the handler's own timers
// then decide as they did. Outputs pass meanwhile, because the recorded run has survived the same wait.
//
// That does not repeat a timer over several steps if this run is ahead (timeline.go). If such a run has not made the outputs, it
// restarts with paced answers. If it is still ahead, the probe is extended. An extension can outlast a timer that had never
// expired, so only recorded outputs leave the host during it:
//
//   - A run that closes the call after all such timers restarts without the extension.
//   - So does one that stays silent, if an earlier run has acted on the answer.
//   - After any other output the replay cannot tell, and the run diverges.
//
// A run that is behind must not shorten the wait. After an unrecorded output at the end of its probe, it restarts once, and may then be faster.
//
// See journal/repeating-the-wait.md.

const (
	// timerJitter is how much later than in the recorded run a timer may expire.
	timerJitter = 50 * time.Millisecond
	// maxIgnoredLead is the lead up to which a probe just waits that much longer.
	maxIgnoredLead = 100 * time.Millisecond
	// maxIgnoredLag covers the handshakes of a cold sandbox.
	maxIgnoredLag = 250 * time.Millisecond
)

// Forever is the delay of an answer in a run that must end.
const Forever time.Duration = math.MaxInt64

// probeLimits is what earlier runs on this host have found out about a call.
type probeLimits struct {
	// skipsExtension is set once no timer over several steps can have caused the missing outputs.
	skipsExtension bool
	// ignoresLag is set once a run that was behind has restarted. Handlers without any timer make unrecorded outputs too.
	ignoresLag bool
	// hasTightTimeout is set once the handler has closed the call during a probe. Its answer then waits for no margin, and is not paced.
	hasTightTimeout bool
}

// probeState describes a call in this run.
type probeState struct {
	// isProbed is set if a probe or pacing is the last reason for which the answer has waited.
	isProbed bool
	// timeoutAge is the call's age at a closure after that which no run has recorded. A retry resets it.
	timeoutAge time.Duration
	// isExtended is set during an extension, and hasHeldOutput by an output that may have reacted to it.
	isExtended, hasHeldOutput bool
	// hasRepeatedOutput is set by a recorded output during the extension. A timer may have caused it, so no restart may skip that.
	hasRepeatedOutput bool
	// isBehind is set once a slower run may have reached a timer that the recorded run had met.
	isBehind bool
}

// probe describes the outputs that earlier runs have made beside a call, in ages of that call.
type probe struct {
	// recordedAge is that of the last write or missing call, and endAge that by which a timer on the call itself has expired again.
	recordedAge, endAge time.Duration
	// missing holds the positions in Journal.entries of the outputs that this run has not made.
	missing []int
	// By requiredAge, any timer that has caused one of those has expired again. callLead is the part of it that pacing can remove.
	requiredAge, callLead time.Duration
	// hasOnlyEarlyCalls is set if those are calls at less than minTimeout, or calls of an earlier release.
	hasOnlyEarlyCalls bool
}

// wasGivenUp reports whether an earlier run may have closed call for good, and this run has not gone beyond that closure.
func (c *Call) wasGivenUp() bool {
	return !c.hasRecordedAnswer() && (c.retryCount < c.recordedClosureCount || !c.recordsClosures)
}

// findAwaitedOutput returns the last unrepeated output that was recorded while call was unanswered, and is not tentative.
func (j *Journal) findAwaitedOutput(call *Call) (index int, isFound bool) {
	position, _ := slices.BinarySearch(j.unrepeated, call.answerIndex)
	for _, index = range slices.Backward(j.unrepeated[:position]) {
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

// getAgeAtOutput returns the age of call at the output at index. That of the oldest call stands in if two runs have recorded them.
func (j *Journal) getAgeAtOutput(call *Call, index int) time.Duration {
	output, startMs := j.entries[index], j.entries[call.index].ElapsedMs
	if output.ElapsedMs < startMs {
		return toDuration(output.WaitMs)
	}
	return toDuration(min(output.WaitMs, output.ElapsedMs-startMs))
}

func (j *Journal) getProbe(call *Call) probe {
	p := probe{}
	addMissing := func(index int, age time.Duration) {
		lead, callLead := j.measureLead(call, index, age)
		p.missing, p.recordedAge = append(p.missing, index), max(p.recordedAge, age)
		p.requiredAge, p.callLead = max(p.requiredAge, age+lead), max(p.callLead, callLead)
		p.hasOnlyEarlyCalls = (p.hasOnlyEarlyCalls || len(p.missing) == 1) && j.entries[index].GetCall() != nil && (age < minTimeout || len(j.entries[index].StepMs) == 0)
	}
	for _, write := range slices.Concat(call.openWrites, call.unrepeatedWrites) {
		if age := toDuration(write.CallAgeMs); write.IsCallOpen || call.isTentative(write) {
			if p.recordedAge = max(p.recordedAge, age); !write.isHeld && !j.hasMadeWrite(call, write.JournalWrite) {
				addMissing(write.index, age)
			}
		}
	}
	if p.recordedAge > 0 {
		p.endAge = call.addMargin(p.recordedAge)
	}
	// The wait for a recorded answer is no longer than it was, because a timer may have been about to expire.
	if call.answerAge >= p.recordedAge {
		p.endAge = min(p.endAge, call.answerAge)
	}
	// A pool of workers that takes its tasks in another order needs each answer before its next call.
	if index, isFound := j.findAwaitedOutput(call); isFound && j.overtakenCount == 0 && !call.wasGivenUp() {
		if !j.isReordered || j.entries[index].GetCall().GetFunction() != call.Function {
			age := j.getAgeAtOutput(call, index)
			p.endAge = max(p.endAge, call.addMargin(age))
			addMissing(index, age)
		}
	}
	return p
}

// addMargin returns the age by which a timer has expired to which a recorded run has reacted at age.
func (c *Call) addMargin(age time.Duration) time.Duration {
	if c.hasTightTimeout {
		return age
	}
	return getCoveredAge(age) + timerJitter
}

// getSafeAge returns the age of call from which slower queries can make a timer over several steps expire, although an earlier
// run has got the answer in time.
func (j *Journal) getSafeAge(call *Call, p probe) time.Duration {
	if len(call.openWrites) > 0 && call.hasRecordedAnswer() && !call.ignoresLag {
		if lag := j.measureLag(call, call.openWrites[len(call.openWrites)-1].index); lag > maxIgnoredLag {
			return max(minTimeout, p.recordedAge-lag)
		}
	}
	return Forever
}

// getProbeDelay returns how long the probe of call goes on. It begins and ends its extension.
func (j *Journal) getProbeDelay(call *Call, age time.Duration) time.Duration {
	p := j.getProbe(call)
	if call.hasHeldOutput { // A held write may yet show that the missing ones were concurrent work.
		delay := p.requiredAge + replayMargin - age
		if j.restartIfExplained(); delay <= 0 {
			j.endProbedRun()
		}
		return delay
	}
	if safeAge := j.getSafeAge(call, p); age < safeAge && safeAge < p.endAge {
		return safeAge - age
	} else if safeAge <= age && age < p.endAge {
		call.isBehind = true
	}
	endAge, lead := p.endAge, max(0, p.requiredAge-p.recordedAge)
	switch {
	case len(p.missing) == 0 || call.skipsExtension || p.hasOnlyEarlyCalls && j.skipsEarlyCalls:
		call.isExtended = false
		return endAge - age
	case !call.isExtended && lead <= maxIgnoredLead && call.answerAge >= endAge: // Nothing is held, so the wait must not exceed the recorded one.
		return min(endAge+lead, call.answerAge) - age
	case !call.isExtended && (lead <= maxIgnoredLead || age >= endAge+lead): // The callee itself may have taken that long.
		return endAge + lead - age
	case age < endAge:
		return endAge - age
	case !call.isExtended && p.callLead > timerJitter && j.enablePacing():
		j.mustEnd, j.needsRestart = true, true
	case call.hasRepeatedOutput || !call.hasRecordedAnswer() || lead <= maxReactionTime: // A late reaction contradicts nothing, or is unlikely.
		call.isExtended = true
		return endAge + lead - age
	case age >= endAge+lead+withholdingMargin: // The reaction to a timer that has just expired may be yet to come.
		j.restartWithoutExtension(call, p)
	}
	call.isExtended = true
	return endAge + lead + withholdingMargin - age
}

// WithholdAnswer returns how long the available answer of call must wait, unless the journal changes.
//
// If an earlier run has given up on the call, this one must do the same. One with a longer timeout gets the answer after
// twice the recorded time, and its writes are then held.
func (j *Journal) WithholdAnswer(call *Call, now time.Time) time.Duration {
	var delay time.Duration
	age := now.Sub(call.startedAt)
	if !call.isAnswered && !j.mustEnd {
		if delay = max(0, j.getProbeDelay(call, age)); !call.hasTightTimeout {
			delay = max(delay, j.getPacingDelay(call, now))
		}
	}
	if j.mustEnd {
		return Forever
	} else if delay > 0 {
		call.isProbed = true
	} else if index, isFound := j.findAwaitedOutput(call); isFound && j.overtakenCount == 0 && call.wasGivenUp() {
		call.isProbed, delay = false, max(0, 2*toDuration(j.entries[index].WaitMs)+withholdingMargin-age)
	}
	return delay
}

// mayHaveReacted reports whether the handler may be reacting to a timer that only the replay has made expire.
func (c *Call) mayHaveReacted() bool { return !c.isAnswered && (c.hasHeldOutput || c.timeoutAge > 0) }

// restartIfExplained restarts the run if no call that the handler may have timed out on can have needed the rest of its probe.
func (j *Journal) restartIfExplained() {
	var timedOut []*Call
	for _, call := range j.unsettled {
		if !call.mayHaveReacted() {
			continue
		}
		p := j.getProbe(call)
		// If the restarted run omits a call it diverges, but nothing would show an omitted write.
		isRuledOut := len(p.missing) == 0 || p.hasOnlyEarlyCalls || call.skipsExtension || !call.hasHeldOutput && call.timeoutAge >= p.requiredAge
		wouldRecur := call.timeoutAge > 0 && call.hasTightTimeout
		if j.mustEnd || !isRuledOut || wouldRecur || call.hasRepeatedOutput && !p.hasOnlyEarlyCalls {
			return
		}
		timedOut = append(timedOut, call)
	}
	for _, call := range timedOut {
		call.hasTightTimeout = call.hasTightTimeout || call.timeoutAge > 0 && !call.isExtended
		j.restartWithoutExtension(call, j.getProbe(call))
	}
}

func (j *Journal) restartWithoutExtension(call *Call, p probe) {
	j.mustEnd, j.needsRestart, call.skipsExtension = true, true, true
	j.skipsEarlyCalls = j.skipsEarlyCalls || p.hasOnlyEarlyCalls
}

// endProbedRun makes the run diverge, unless it restarts.
func (j *Journal) endProbedRun() {
	j.mustEnd = true
	if index := slices.IndexFunc(j.unsettled, (*Call).mayHaveReacted); index >= 0 && !j.HasDiverged() {
		call := j.unsettled[index]
		j.unrepeated = append(j.getProbe(call).missing, call.index)[:1]
	}
}

// admitOutput returns false if the handler may be reacting to a probe. It calls isExplained for each call that allows only recorded outputs.
func (j *Journal) admitOutput(isExplained func(*Call) bool) bool {
	for _, call := range j.unsettled {
		if !call.isOpen() || call.hasHeldOutput || j.mustEnd {
			continue
		} else if call.isExtended && len(j.getProbe(call).missing) > 0 {
			call.hasHeldOutput = !isExplained(call)
			call.hasRepeatedOutput = call.hasRepeatedOutput || !call.hasHeldOutput
		} else if call.isBehind && !isExplained(call) {
			j.mustEnd, j.needsRestart, call.ignoresLag = true, true, true
		}
	}
	j.restartIfExplained()
	return !j.mustEnd && !slices.ContainsFunc(j.unsettled, (*Call).mayHaveReacted)
}

// isRecordedWrite reports whether an earlier run has made a write like write beside call, and for the same kind of cause.
func (c *Call) isRecordedWrite(write Write) bool {
	return slices.ContainsFunc(slices.Concat(c.openWrites, c.unrepeatedWrites), func(recorded recordedWrite) bool {
		return recorded.Fingerprint == 0 || recorded.Fingerprint == write.getFingerprint() && recorded.FollowsInput == write.followsInput()
	})
}

// AdmitWrite returns false while write must wait. MustEnd may then be true.
func (j *Journal) AdmitWrite(write Write, now time.Time) bool {
	mayReactToNewCall := j.mayReactToNewCall(write, now)
	write = j.countAnswerAsInput(write, now)
	isHarmless := write.ByteCount == 0 && !slices.ContainsFunc(j.unsettled, (*Call).mayHaveReacted)
	if isHarmless || j.admitOutput(func(call *Call) bool { return call.isRecordedWrite(write) }) {
		j.mustEnd = j.mustEnd || mayReactToNewCall
		return !j.mustEnd && (!j.hasAbandonedNewCall || !j.HasDiverged())
	}
	for _, call := range j.unsettled {
		for _, writes := range [][]recordedWrite{call.openWrites, call.unrepeatedWrites} {
			for position, recorded := range writes {
				writes[position].isHeld = recorded.isHeld || isRepeatedReply(recorded.JournalWrite, write)
			}
		}
	}
	j.restartIfExplained()
	return false
}

func (j *Journal) admitNewCall() bool { return j.admitOutput(func(*Call) bool { return false }) }

// admitRecordedCall keeps a call from ending a probe on which the handler may have timed out. An earlier release has not
// recorded closures, so one of its calls may be closed just as it was then.
func (j *Journal) admitRecordedCall() bool {
	mustWait := slices.ContainsFunc(j.unsettled, func(call *Call) bool {
		return (call.recordsClosures || call.hasHeldOutput) && call.mayHaveReacted()
	})
	return j.admitOutput(func(*Call) bool { return true }) || !mustWait && !j.mustEnd
}

// EndRun notes that the handler has ended, possibly because of a probe.
func (j *Journal) EndRun() {
	if !j.admitNewCall() {
		j.endProbedRun()
		return
	}
	// The handler has not acted on the answers that it never got.
	for _, call := range j.unsettled {
		j.markWritesRepeated(call, func(write recordedWrite) bool { return !call.isAnswered && call.isTentative(write) })
	}
}

// EndAtAmbiguousCall ends a run whose call may be the retry of an identical one, or a new call, as message explains. The earlier
// call is likely to be answered in time in another run, so the run restarts. See journal/bugs/prefix-reader-lost-a-call.md.
func (j *Journal) EndAtAmbiguousCall(message string) {
	if !j.mustEnd {
		j.ambiguityMessage, j.ambiguousRunCount = message, j.ambiguousRunCount+1
		j.mustEnd, j.needsRestart = true, j.ambiguousRunCount < maxAmbiguousRunCount
	}
}

// GetAmbiguityMessage returns the empty string unless EndAtAmbiguousCall has ended this run without a restart, or an earlier
// one whose restart has diverged. That restart may lack the outputs that have followed a timeout.
func (j *Journal) GetAmbiguityMessage() string {
	if j.ambiguousRunCount < maxAmbiguousRunCount && !j.HasDiverged() {
		return ""
	}
	return j.ambiguityMessage
}

// MustEnd reports whether the run gets no further answer, write or new call. Unless NeedsRestart, it has diverged or made an ambiguous call.
func (j *Journal) MustEnd() bool { return j.mustEnd }

// NeedsRestart reports whether the result of the run must be discarded.
func (j *Journal) NeedsRestart() bool { return j.needsRestart }

// Restart returns the state of the run that replaces this one. Each restart enables pacing, sets one of a call's probeLimits, or raises ambiguousRunCount.
func (j *Journal) Restart() *Journal {
	next := New(j.ListEntries())
	next.pacedTime, next.skipsEarlyCalls = j.pacedTime, j.skipsEarlyCalls
	next.ambiguityMessage, next.ambiguousRunCount = j.ambiguityMessage, j.ambiguousRunCount
	for index, call := range j.callsByIndex {
		next.callsByIndex[index].probeLimits = call.probeLimits
	}
	return next
}
