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
// A write beside an open call is tentative: a run that gets the time to repeat it, and does not, shows that it was
// concurrent work.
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
	// minTimeout is the age of an open call below which a write counts as concurrent work, and not as the reaction to a timer.
	minTimeout = 100 * time.Millisecond
	// A further write is an output once the call's age has grown by outputAgeFactor, so that concurrent work does not hide that reaction.
	outputAgeFactor = 3
	// An answer is withheld for twice the time that the recorded run took for the missing output, plus withholdingMargin.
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
	// unrepeatedWrites holds the indexes of the call's write entries that this run has yet to repeat.
	unrepeatedWrites []int

	// The fields below describe this run.
	startedAt               time.Time
	isAnswered, isAbandoned bool
	// outputAge is the age of the call from which the next write is an output.
	outputAge time.Duration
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

	entries []*wire.JournalEntry
	// pendingAnswers become entries with the next output.
	pendingAnswers []*wire.JournalEntry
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
	// holdsWritesAt is zero until a new call has waited.
	holdsWritesAt time.Time
	// lastCalls holds this run's latest call of each function.
	lastCalls map[string]*wire.JournalCall
	// These two describe this run.
	endsWithWrite, hasWrittenBetweenCalls bool
	// writeEntryCount is the number of entries up to the last write that this run has added.
	writeEntryCount int
}

// New returns the state of a run that follows entries.
func New(entries []*wire.JournalEntry) *Journal {
	j := &Journal{calls: map[callKey]*Call{}, callsByIndex: map[uint32]*Call{}, lastCalls: map[string]*wire.JournalCall{}}
	for index, entry := range entries {
		j.addEntry(entry)
		j.bodyBytes += len(entry.GetAnswer().GetBody()) + len(entry.GetFailure().GetBody())
		if entry.GetCall() != nil || entry.GetWrite() != nil {
			j.unrepeated = append(j.unrepeated, index)
		}
		if entry.GetWrite() != nil {
			call := j.callsByIndex[entry.CallIndex]
			call.unrepeatedWrites = append(call.unrepeatedWrites, index)
		}
	}
	if j.GetEarlierFailure().GetIsFinal() {
		j.HoldWrites()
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
		}
		j.calls[callKey{string(recorded.RequestHash), recorded.Occurrence}], j.callsByIndex[uint32(index)] = call, call
	case *wire.JournalEntry_Answer:
		call.Answer, call.answerIndex = kind.Answer, min(call.answerIndex, index)
	case *wire.JournalEntry_NextTry:
		call.TryIndex++
	}
}

func (j *Journal) addOutput(entry *wire.JournalEntry, now time.Time) {
	for _, answer := range j.pendingAnswers {
		j.addEntry(answer)
	}
	j.pendingAnswers, entry.ElapsedMs = nil, uint32(now.Sub(j.StartedAt).Milliseconds())
	if oldest := slices.IndexFunc(j.unsettled, func(call *Call) bool { return !call.isAnswered }); oldest >= 0 {
		entry.WaitMs = uint32(now.Sub(j.unsettled[oldest].startedAt).Milliseconds())
	}
	j.addEntry(entry)
}

func (j *Journal) markRepeated(index int) {
	if position, isFound := slices.BinarySearch(j.unrepeated, index); isFound {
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
// history, which may be nil, belongs to the run's sandbox.
func (j *Journal) BeginCall(draft *wire.JournalCall, history *History, now time.Time) (call *Call, err error) {
	if call = j.FindCall(draft.RequestHash, draft.Occurrence); call == nil {
		if len(j.calls) >= MaxCallCount {
			return nil, ErrFull
		} else if j.HasDiverged() && !j.isCacheFill(draft) {
			j.scheduleWriteHold(draft, now)
			return nil, nil
		}
		j.addHistory(history)
		j.addOutput(&wire.JournalEntry{Kind: &wire.JournalEntry_Call{Call: draft}}, now)
		call = j.FindCall(draft.RequestHash, draft.Occurrence)
	}
	if call.startedAt.IsZero() {
		call.startedAt, call.outputAge, j.unsettled = now, minTimeout, append(j.unsettled, call)
		j.markRepeated(call.index)
		history.addCall(draft, j.lastCalls[draft.Function])
		j.hasWrittenBetweenCalls = j.hasWrittenBetweenCalls || j.endsWithWrite && len(j.lastCalls) > 0
		j.lastCalls[draft.Function], j.endsWithWrite = draft, false
	}
	return call, nil
}

// scheduleWriteHold leaves another thread the recorded time to reach its call, unless draft may take the place of that call.
func (j *Journal) scheduleWriteHold(draft *wire.JournalCall, now time.Time) {
	holdsWritesAt := now.Add(minCallTimeout)
	if !j.hasUnrepeatedCall(draft.Function) {
		holdsWritesAt = holdsWritesAt.Add(withholdingMargin + time.Duration(j.entries[j.unrepeated[len(j.unrepeated)-1]].ElapsedMs)*time.Millisecond)
	}
	if j.holdsWritesAt.IsZero() || holdsWritesAt.Before(j.holdsWritesAt) {
		j.holdsWritesAt = holdsWritesAt
	}
}

func (j *Journal) hasUnrepeatedCall(function string) bool {
	return slices.ContainsFunc(j.unrepeated, func(index int) bool { return j.entries[index].GetCall().GetFunction() == function })
}

// AbandonCall notes that the handler has closed a request of call.
func (j *Journal) AbandonCall(call *Call) {
	if !call.isAnswered && !call.isAbandoned {
		call.isAbandoned, call.outputAge = true, 0
	}
}

// findAwaitedOutput returns the last unrepeated output that was recorded while call was unanswered, and is not tentative.
func (j *Journal) findAwaitedOutput(call *Call) (index int, isFound bool) {
	position, _ := slices.BinarySearch(j.unrepeated, call.answerIndex)
	for _, index = range slices.Backward(j.unrepeated[:position]) {
		if !j.isTentative(index) {
			return index, index > call.index && !call.isAnswered
		}
	}
	return 0, false
}

func (j *Journal) isTentative(index int) bool { return j.entries[index].GetWrite().GetIsCallOpen() }

// GetProbeDelay returns how long the answer of call is withheld to find out whether a timer has caused its tentative
// writes. Such a timer is no longer than the age that the recorded run had then.
func (j *Journal) GetProbeDelay(call *Call, now time.Time) (delay time.Duration) {
	for _, index := range call.unrepeatedWrites {
		if j.isTentative(index) {
			delay = max(delay, time.Duration(j.entries[index].ElapsedMs)*time.Millisecond+withholdingMargin-now.Sub(call.startedAt))
		}
	}
	return delay
}

// GetAnswerDelay returns how long the answer of call is withheld, unless further outputs are repeated. An earlier run may
// have made those because its timer expired, and this one then does the same. But a pool of workers that starts
// its calls in another order needs an answer first, so the delay is bounded, and passes once in a run.
func (j *Journal) GetAnswerDelay(call *Call, now time.Time) time.Duration {
	index, isFound := j.findAwaitedOutput(call)
	if !isFound || j.overtakenCount > 0 {
		return 0
	}
	return max(0, 2*time.Duration(j.entries[index].WaitMs)*time.Millisecond+withholdingMargin-now.Sub(call.startedAt))
}

// SkipTry makes call go on to the try after tryIndex, which may be submitted once all entries have committed.
func (j *Journal) SkipTry(call *Call, tryIndex int) {
	if call.TryIndex == tryIndex {
		j.addEntry(&wire.JournalEntry{Kind: &wire.JournalEntry_NextTry{NextTry: &wire.Empty{}}, CallIndex: uint32(call.index)})
	}
}

// RecordAnswer must follow both delays, and precede the first byte that the handler gets. It takes over answer.
func (j *Journal) RecordAnswer(call *Call, answer *wire.JournalAnswer) {
	if call.isAnswered {
		return
	}
	call.unrepeatedWrites = slices.DeleteFunc(call.unrepeatedWrites, func(index int) bool {
		if j.isTentative(index) {
			j.markRepeated(index)
		}
		return j.isTentative(index)
	})
	if index, isFound := j.findAwaitedOutput(call); isFound {
		j.overtakenCount = max(j.overtakenCount, index+1)
	}
	// A success whose body was omitted runs again once its result has expired, and can then fail.
	if call.Answer == nil || call.Answer.FunctionError != answer.FunctionError {
		if j.bodyBytes+len(answer.Body) > maxBodyBytes {
			answer.Body, answer.IsBodyOmitted = nil, true
		}
		call.Answer, j.bodyBytes = answer, j.bodyBytes+len(answer.Body)
		j.pendingAnswers = append(j.pendingAnswers, &wire.JournalEntry{Kind: &wire.JournalEntry_Answer{Answer: answer}, CallIndex: uint32(call.index)})
	}
	if call.isAnswered, call.outputAge = true, 0; !call.HasFailed() {
		j.unsettled = slices.DeleteFunc(j.unsettled, func(other *Call) bool { return other == call })
	}
}

// BeginWrite notes a network write. It may leave once MayWrite is true and the first entryCount entries have committed.
func (j *Journal) BeginWrite(now time.Time) (entryCount int) {
	if j.endsWithWrite = true; !j.holdsWritesAt.IsZero() && !now.Before(j.holdsWritesAt) {
		j.HoldWrites()
	}
	for _, call := range j.unsettled {
		age := now.Sub(call.startedAt)
		if !j.repeatWrite(call, age) {
			if age < call.outputAge {
				continue
			}
			write := &wire.JournalWrite{HasCallFailed: call.isAnswered, CallAgeMs: uint32(age.Milliseconds()), IsCallOpen: !call.isAnswered && !call.isAbandoned}
			j.addOutput(&wire.JournalEntry{Kind: &wire.JournalEntry_Write{Write: write}, CallIndex: uint32(call.index)}, now)
			j.writeEntryCount = len(j.entries)
		}
		call.outputAge = max(outputAgeFactor*age, minTimeout)
	}
	j.unsettled = slices.DeleteFunc(j.unsettled, func(call *Call) bool { return call.isAnswered })
	return j.writeEntryCount
}

// repeatWrite compares the ages, because a timer expires at a similar one in every run.
func (j *Journal) repeatWrite(call *Call, age time.Duration) (isRepeated bool) {
	position := slices.IndexFunc(call.unrepeatedWrites, func(index int) bool {
		recorded := j.entries[index].GetWrite()
		return recorded.HasCallFailed == call.isAnswered && (call.isAnswered || 2*age >= time.Duration(recorded.CallAgeMs)*time.Millisecond)
	})
	if position < 0 {
		return false
	}
	// After the handler has closed its request, no answer ends the call's tentative writes.
	end := position + 1
	for call.isAbandoned && end < len(call.unrepeatedWrites) && j.isTentative(call.unrepeatedWrites[end-1]) {
		end++
	}
	for _, index := range call.unrepeatedWrites[position:end] {
		j.markRepeated(index)
	}
	call.unrepeatedWrites = slices.Delete(call.unrepeatedWrites, position, end)
	return true
}

// MayWrite is false while a write could act on an answer that an earlier run had given up on.
func (j *Journal) MayWrite() bool { return !j.HasDiverged() || j.unrepeated[0] >= j.overtakenCount }

// HoldWrites makes the run's writes wait until it has repeated every output.
func (j *Journal) HoldWrites() { j.overtakenCount = len(j.entries) }

// EndsWithWrite reports whether this run has written to the network, and made no call since.
func (j *Journal) EndsWithWrite() bool { return j.endsWithWrite }

// MayHaveCompensated reports whether this run has made a call, a write, and then only calls that succeeded. If it fails
// then, a network request has probably failed, and the last calls have undone the first. Another run would repeat that request.
func (j *Journal) MayHaveCompensated() bool {
	return j.hasWrittenBetweenCalls && !j.endsWithWrite && len(j.unsettled) == 0
}
