// Package journal holds the rules by which a run of a caller follows and extends the record of its earlier runs. It
// performs no I/O. journal/call-journal.md compares the rules with their alternatives.
//
// An output is a call, or a network write that may react to a missing or failed answer. The invariants are:
//
//   - An output leaves the host only after its entry, and every answer that the run had got before it, have committed.
//   - A recorded call has one invocation at a time, and keeps its recorded answer in every later run.
//   - A new call waits until the run has repeated every recorded output, unless it fills a cache (history.go).
//   - A run that has not repeated every recorded output has diverged, and its result is not saved.
//
// An output beside an open call is concurrent work or the reaction to a timer, so a rerun repeats that wait (probe.go).
//
// Answers after the last output are never recorded, because nothing depends on them. A retry can therefore repeat
// the calls that failed last.
package journal

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// MaxCallCount bounds the calls of an invocation, over all of its runs.
	MaxCallCount = 10_000
	// maxBodyBytes bounds the sum of the recorded bodies.
	maxBodyBytes = 1 << 20
	// maxClosureCount bounds the closures of a call that are told apart.
	maxClosureCount = 32
	// maxAmbiguousRunCount bounds the runs of one attempt that end at an ambiguous call.
	maxAmbiguousRunCount = 5
	// minTimeout is the age of an open call below which a write counts as concurrent work, and not as the reaction to a timer.
	minTimeout = 100 * time.Millisecond
	// withholdingMargin is added to the time that the recorded run took for a missing output.
	withholdingMargin = time.Second
	// Writes are held once a new call has waited for minCallTimeout, because they may react to the handler's own timer.
	minCallTimeout = 500 * time.Millisecond
	// replayMargin covers what a fresh sandbox does and the recorded, warm one did not, such as imports and handshakes.
	replayMargin = 10 * time.Second
)

// ErrFull is the error of a call beyond MaxCallCount.
var ErrFull = fmt.Errorf("an invocation can make at most %d calls", MaxCallCount)

type callKey struct {
	requestHash string
	occurrence  uint32
}

// Call is a recorded call.
type Call struct {
	// Function, FirstTryID and TryIndex name the invocation that answers the call.
	Function, FirstTryID string
	TryIndex             int
	// SuccessCount is the number of identical calls that succeeded before this one.
	SuccessCount int
	// Answer is nil until a run has got one.
	Answer *wire.JournalAnswer

	// index and answerIndex are positions in Journal.entries. The latter is math.MaxInt without such an entry.
	index, answerIndex int
	// unrepeatedWrites holds the call's write entries after a closure or failure that this run has yet to repeat.
	unrepeatedWrites []recordedWrite
	// openWrites holds the write entries that earlier runs have added while the call was open. No run has to repeat them.
	openWrites []recordedWrite
	// answerAge is the call's age at its first recorded answer, or zero.
	answerAge time.Duration
	// recordedClosureCount is math.MaxInt if an earlier release has recorded that there were closures.
	recordedClosureCount int
	recordsClosures      bool
	probeLimits

	// The fields below describe this run.
	startedAt, answeredAt time.Time
	// startSteps is Journal.steps at startedAt.
	startSteps stepTimes
	isAnswered bool
	// requestCount is the number of open requests, and retryCount that of the closures which a request has followed.
	requestCount, closureCount, retryCount int
	// lastWriteAge is the call's age at the last write while it was open.
	lastWriteAge time.Duration
	// hasWrittenAfterEnd is set by the first write after the call's answer or last closure.
	hasWrittenAfterEnd bool
	// outputCountAtEnd is Journal.outputCount at the call's answer or last closure.
	outputCountAtEnd int
	probeState

	// coveredAge and fingerprints describe the writes that any run has recorded while the call was open.
	coveredAge   time.Duration
	fingerprints []uint32
}

func (c *Call) isOpen() bool { return !c.isAnswered && c.requestCount > 0 }

func (c *Call) isClosed() bool { return !c.isAnswered && c.requestCount == 0 }

func (c *Call) hasRecordedAnswer() bool { return c.answerIndex != math.MaxInt }

// MayHaveTimeout reports whether the call has been unanswered for long enough to meet a handler's timer.
func (c *Call) MayHaveTimeout(now time.Time) bool {
	return !c.isAnswered && now.Sub(c.startedAt) >= minTimeout
}

// HasFailed reports whether the call has an answer other than a success or an acceptance.
func (c *Call) HasFailed() bool {
	status := wire.InvocationStatus(c.Answer.GetStatus())
	isAccepted := status == wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED || status == wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
	return c.Answer != nil && (c.Answer.FunctionError != "" || !isAccepted)
}

// Journal is the state of one run. It is not safe for concurrent use.
type Journal struct {
	// StartedAt is when the run's handler has got its sandbox.
	StartedAt time.Time
	// MayRecordV8 allows the entries and fields of cluster version 8.
	MayRecordV8 bool

	entries []*wire.JournalEntry
	// pendingEntries are answers and closures, which are recorded with the next output.
	pendingEntries []*wire.JournalEntry
	bodyBytes      int
	calls          map[callKey]*Call
	callsByIndex   map[uint32]*Call
	// unrepeated holds the indexes of the recorded outputs that this run has yet to make, in order.
	unrepeated []int
	// unsettled holds this run's calls that are unanswered, or that have failed without a write since.
	unsettled []*Call
	// overtakenCount is zero until the run departs from the record, for example by an answer before an output that had
	// preceded it. Then writes wait for the outputs among the first overtakenCount entries.
	overtakenCount int
	// These two are zero until a new call has waited.
	newCallAt, holdsWritesAt time.Time
	hasAbandonedNewCall      bool
	// lastCalls holds this run's latest call of each function.
	lastCalls map[string]*wire.JournalCall
	// These two describe this run.
	endsWithWrite, hasWrittenBetweenCalls bool
	// writeEntryCount is the number of entries up to the last write that this run has added.
	writeEntryCount int
	// writeCounts counts this run's writes by their fingerprint.
	writeCounts               map[uint32]writeTally
	lastWriteAt, lastAnswerAt time.Time
	// outputCount counts this run's calls and writes, and lastCall is its latest call.
	outputCount int
	lastCall    *Call
	// isReordered is set once the run has made calls of one function in another order than the recorded run.
	isReordered bool
	// openWriteCount is the number of write entries for open calls, and hasPendingRace is set while the answer to such a call is pending.
	openWriteCount int
	hasPendingRace bool
	timeline
	// skipsEarlyCalls is set once an extension for a call at less than minTimeout has ended in a restart.
	skipsEarlyCalls       bool
	mustEnd, needsRestart bool
	// ambiguityMessage is the last argument of EndAtAmbiguousCall, and ambiguousRunCount the number of runs that this has ended.
	ambiguityMessage  string
	ambiguousRunCount int
}

// New returns the state of a run that follows entries.
func New(entries []*wire.JournalEntry) *Journal {
	j := &Journal{calls: map[callKey]*Call{}, callsByIndex: map[uint32]*Call{}, lastCalls: map[string]*wire.JournalCall{}, writeCounts: map[uint32]writeTally{}}
	for index, entry := range entries {
		j.addEntry(entry)
		j.bodyBytes += len(entry.GetAnswer().GetBody()) + len(entry.GetFailure().GetBody())
		if entry.GetCall() != nil || entry.GetWrite() != nil && !entry.GetWrite().IsCallOpen {
			j.unrepeated = append(j.unrepeated, index)
		}
		if call := j.callsByIndex[entry.CallIndex]; entry.GetWrite() != nil {
			call.addRecordedWrite(index, entry.GetWrite())
		} else if entry.GetClosure() != nil && call.recordedClosureCount < maxClosureCount {
			call.recordedClosureCount++
		}
	}
	return j
}

func (j *Journal) addEntry(entry *wire.JournalEntry) {
	index, call := len(j.entries), j.callsByIndex[entry.CallIndex]
	j.entries = append(j.entries, entry)
	switch kind := entry.Kind.(type) {
	case *wire.JournalEntry_Call:
		recorded := kind.Call
		call = &Call{
			Function: recorded.Function, FirstTryID: recorded.FirstTryId, TryIndex: int(recorded.TryIndex),
			SuccessCount: j.CountSuccesses(recorded.RequestHash, recorded.Occurrence), index: index, answerIndex: math.MaxInt,
			recordsClosures: recorded.RecordsClosures,
		}
		j.calls[callKey{string(recorded.RequestHash), recorded.Occurrence}], j.callsByIndex[uint32(index)] = call, call
	case *wire.JournalEntry_Answer:
		if !call.hasRecordedAnswer() {
			call.answerIndex, call.answerAge = index, toDuration(entry.WaitMs)
		}
		call.Answer = kind.Answer
	case *wire.JournalEntry_Write:
		if kind.Write.IsCallOpen {
			j.coverWrite(call, kind.Write)
		}
	case *wire.JournalEntry_NextTry:
		call.TryIndex++
	}
}

func (j *Journal) addPendingEntries() {
	for _, pending := range j.pendingEntries {
		j.addEntry(pending)
	}
	j.pendingEntries, j.hasPendingRace = nil, false
}

// addOutput takes the value of the entry's StepMs.
func (j *Journal) addOutput(entry *wire.JournalEntry, steps stepTimes, now time.Time) {
	j.addPendingEntries()
	entry.ElapsedMs = toMilliseconds(now.Sub(j.StartedAt))
	if oldest := slices.IndexFunc(j.unsettled, func(call *Call) bool { return !call.isAnswered }); oldest >= 0 {
		if entry.WaitMs = toMilliseconds(now.Sub(j.unsettled[oldest].startedAt)); j.MayRecordV8 {
			entry.StepMs = steps.encode()
		}
	}
	j.addEntry(entry)
}

func (j *Journal) markRepeated(index int) {
	if position, isFound := slices.BinarySearch(j.unrepeated, index); isFound && !j.mustEnd {
		j.unrepeated = slices.Delete(j.unrepeated, position, position+1)
	}
}

// ListEntries returns the entries of New, followed by those that the run has added. No entry ever changes.
func (j *Journal) ListEntries() []*wire.JournalEntry { return slices.Clip(j.entries) }

// FindCall returns nil unless the call is recorded.
func (j *Journal) FindCall(requestHash []byte, occurrence uint32) *Call {
	return j.calls[callKey{string(requestHash), occurrence}]
}

// CountSuccesses returns the Call.SuccessCount of a call whose earlier occurrences have been answered.
func (j *Journal) CountSuccesses(requestHash []byte, occurrence uint32) int {
	if occurrence == 0 {
		return 0
	}
	previous := j.FindCall(requestHash, occurrence-1)
	if previous.HasFailed() {
		return previous.SuccessCount
	}
	return previous.SuccessCount + 1
}

// BeginCall returns the recorded call with the hash and occurrence of draft, or records draft. The call may be
// submitted once all entries have committed. It is nil, without an error, while it must wait for other outputs.
//
// history, which may be nil, belongs to the run's sandbox. RecordAnswer or AbandonCall must follow each returned call.
func (j *Journal) BeginCall(draft *wire.JournalCall, history *History, now time.Time) (call *Call, err error) {
	if j.advanceSteps(now); len(j.lastCalls) == 0 && history.isEmpty() {
		j.steps[coldStep] = j.steps[localStep]
	}
	if j.mustEnd {
		return nil, nil
	} else if call = j.FindCall(draft.RequestHash, draft.Occurrence); call == nil {
		if len(j.calls) >= MaxCallCount {
			return nil, ErrFull
		} else if !j.admitNewCall() {
			return nil, nil
		} else if j.HasDiverged() && !j.isCacheFill(draft) {
			j.scheduleWriteHold(draft, now)
			return nil, nil
		}
		j.addHistory(history)
		draft.RecordsClosures = j.MayRecordV8
		j.addOutput(&wire.JournalEntry{Kind: &wire.JournalEntry_Call{Call: draft}}, j.steps, now)
		call = j.FindCall(draft.RequestHash, draft.Occurrence)
	} else if call.startedAt.IsZero() && !j.admitRecordedCall() {
		return nil, nil
	}
	if call.startedAt.IsZero() {
		call.startedAt, call.startSteps, j.unsettled = now, j.steps, append(j.unsettled, call)
		j.stepIndex = localStep
		j.markRepeated(call.index)
		j.detectReordering(call)
		j.outputCount, j.lastCall = j.outputCount+1, call
		history.addCall(draft, j.lastCalls[draft.Function])
		j.hasWrittenBetweenCalls = j.hasWrittenBetweenCalls || j.endsWithWrite && len(j.lastCalls) > 0
		j.lastCalls[draft.Function], j.endsWithWrite = draft, false
	}
	call.timeoutAge = 0
	call.requestCount, call.retryCount = call.requestCount+1, call.closureCount
	return call, nil
}

// scheduleWriteHold leaves another thread the recorded time to reach its call, unless draft may take the place of that call.
func (j *Journal) scheduleWriteHold(draft *wire.JournalCall, now time.Time) {
	holdsWritesAt := now.Add(minCallTimeout)
	if !j.hasUnrepeatedCall(draft.Function) {
		holdsWritesAt = holdsWritesAt.Add(withholdingMargin + toDuration(j.entries[j.unrepeated[len(j.unrepeated)-1]].ElapsedMs))
	}
	if j.newCallAt.IsZero() {
		j.newCallAt = now
	}
	if j.holdsWritesAt.IsZero() || holdsWritesAt.Before(j.holdsWritesAt) {
		j.holdsWritesAt = holdsWritesAt
	}
}

// mayReactToNewCall reports whether write may follow a timer on a new call, which has waited for a recorded one that is overdue.
func (j *Journal) mayReactToNewCall(write Write, now time.Time) bool {
	if j.newCallAt.IsZero() || !j.HasDiverged() || !j.interruptsRequest(write, now) || now.Sub(j.newCallAt) < minCallTimeout {
		return false
	}
	last := j.entries[j.unrepeated[len(j.unrepeated)-1]]
	return last.GetCall() != nil && now.Sub(j.StartedAt) > toDuration(last.ElapsedMs)+minCallTimeout
}

func (j *Journal) hasUnrepeatedCall(function string) bool {
	return slices.ContainsFunc(j.unrepeated, func(index int) bool { return j.entries[index].GetCall().GetFunction() == function })
}

// AbandonCall notes that the handler has closed a request of call.
func (j *Journal) AbandonCall(call *Call, now time.Time) {
	j.advanceSteps(now)
	if call.requestCount--; call.isAnswered {
		return
	}
	call.outputCountAtEnd = j.outputCount
	if call.closureCount < maxClosureCount {
		if call.closureCount++; j.MayRecordV8 && call.recordsClosures && call.closureCount > call.recordedClosureCount {
			j.pendingEntries = append(j.pendingEntries, &wire.JournalEntry{Kind: &wire.JournalEntry_Closure{Closure: &wire.Empty{}}, CallIndex: uint32(call.index)})
		}
	}
	if !call.isClosed() { // The retry has overtaken the end of this request.
		call.retryCount = call.closureCount
		return
	}
	call.hasWrittenAfterEnd = false
	if call.closureCount > call.recordedClosureCount && (call.isProbed || call.hasRecordedAnswer() && call.recordsClosures) {
		call.timeoutAge = now.Sub(call.startedAt)
	}
	// The recorded run has ended here too, and no answer will end the tentative writes.
	if !call.hasRecordedAnswer() && !call.hasHeldOutput && call.closureCount == call.recordedClosureCount {
		call.isExtended = false
		j.markWritesRepeated(call, func(write recordedWrite) bool { return j.hasMadeWrite(call, write.JournalWrite) })
	}
}

// SkipTry makes call go on to the try after tryIndex, which may be submitted once all entries have committed.
func (j *Journal) SkipTry(call *Call, tryIndex int) {
	if call.TryIndex == tryIndex {
		j.addEntry(&wire.JournalEntry{Kind: &wire.JournalEntry_NextTry{NextTry: &wire.Empty{}}, CallIndex: uint32(call.index)})
	}
}

// RecordAnswer must follow WithholdAnswer, and precede the first byte that the handler gets. It takes over answer.
func (j *Journal) RecordAnswer(call *Call, answer *wire.JournalAnswer, now time.Time) {
	if call.isAnswered {
		return
	}
	j.advanceSteps(now)
	j.markWritesRepeated(call, call.isTentative)
	if index, isFound := j.findAwaitedOutput(call); isFound && call.wasGivenUp() {
		j.overtakenCount = max(j.overtakenCount, index+1)
	}
	call.answeredAt, call.outputCountAtEnd, j.stepIndex, j.lastAnswerAt = now, j.outputCount, localStep, now
	// A success whose body was omitted runs again once its result has expired, and can then fail.
	if call.Answer == nil || call.Answer.FunctionError != answer.FunctionError {
		if j.bodyBytes+len(answer.Body) > maxBodyBytes {
			answer.Body, answer.IsBodyOmitted = nil, true
		}
		call.Answer, j.bodyBytes = answer, j.bodyBytes+len(answer.Body)
		j.pendingEntries = append(j.pendingEntries, &wire.JournalEntry{
			Kind: &wire.JournalEntry_Answer{Answer: answer}, CallIndex: uint32(call.index), WaitMs: toMilliseconds(now.Sub(call.startedAt)),
		})
		j.hasPendingRace = j.hasPendingRace || call.coveredAge > 0 && !call.HasFailed()
	}
	if call.isAnswered, call.hasWrittenAfterEnd = true, false; !call.HasFailed() {
		j.unsettled = slices.DeleteFunc(j.unsettled, func(other *Call) bool { return other == call })
	}
}

// MayTakeBackAnswer reports whether call has just got a success, for which it has waited long enough to meet a handler's timer.
func (j *Journal) MayTakeBackAnswer(call *Call) bool {
	return call.isAnswered && !call.HasFailed() && call.requestCount == 1 && call.outputCountAtEnd == j.outputCount &&
		call.answeredAt.Sub(call.startedAt) >= minTimeout
}

// TakeBackAnswer notes that the handler has given up on the answer without reading it. It requires MayTakeBackAnswer, and AbandonCall must follow.
func (j *Journal) TakeBackAnswer(call *Call) {
	if !call.hasRecordedAnswer() {
		j.pendingEntries = slices.DeleteFunc(j.pendingEntries, func(entry *wire.JournalEntry) bool { return entry.GetAnswer() == call.Answer })
		call.Answer = nil
	}
	position, _ := slices.BinarySearchFunc(j.unsettled, call.startedAt, func(other *Call, startedAt time.Time) int { return other.startedAt.Compare(startedAt) })
	call.isAnswered, j.unsettled = false, slices.Insert(j.unsettled, position, call)
}
