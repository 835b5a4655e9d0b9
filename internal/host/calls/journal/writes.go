package journal

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// Any write beside an open call may react to a timer, so an entry covers each. It needs a new one if its fingerprint is new, or if
// it comes more than minCoverage, or a coverageDivisor-th of the call's age, after the last entry.
const minCoverage, coverageDivisor = 50 * time.Millisecond, 16

// These bound the entries for new fingerprints beside one call, and those for open calls in a journal. Beyond the latter, as before
// cluster version 8, a write needs an entry only once the call's age has grown by outputAgeFactor.
const maxFingerprintCount, maxOpenWriteCount, outputAgeFactor = 32, 8192, 3

// maxReactionTime is how soon after its cause, which is an input, an answer or a timer, a handler is taken to act.
const maxReactionTime = 250 * time.Millisecond

// Write describes a network write without its bytes, which TLS changes in every run.
type Write struct {
	Destination string
	// ByteCount is zero for a connection attempt, which has no effect, and of which a cold sandbox makes more.
	ByteCount int
	// SinceInput is the time since the sandbox has last received anything from the network.
	SinceInput time.Duration
}

func (w Write) followsInput() bool { return w.SinceInput < maxReactionTime }

func (j *Journal) countAnswerAsInput(write Write, now time.Time) Write {
	write.SinceInput = min(write.SinceInput, now.Sub(j.lastAnswerAt))
	return write
}

// getFingerprint is stored state. Its 16 bits bound Journal.writeCounts.
func (w Write) getFingerprint() uint32 {
	if w.ByteCount == 0 {
		return 0
	}
	return 1 + uint32(uint16(crc32.ChecksumIEEE([]byte(w.Destination))+uint32(w.ByteCount)))
}

type recordedWrite struct {
	*wire.JournalWrite
	// index is the position in Journal.entries, and closureCount the number of the call's closures before it.
	index, closureCount int
	// isHeld is set if this run has made the write in reply to an input, as the recorded run did, but may not send it.
	isHeld bool
}

func (c *Call) addRecordedWrite(index int, write *wire.JournalWrite) {
	if write.IsCallOpen {
		c.openWrites = append(c.openWrites, recordedWrite{JournalWrite: write, index: index})
		return
	} else if c.recordedClosureCount == 0 && !write.HasCallFailed {
		c.recordedClosureCount = math.MaxInt
	}
	c.unrepeatedWrites = append(c.unrepeatedWrites, recordedWrite{JournalWrite: write, index: index, closureCount: c.recordedClosureCount})
}

// getCoveredAge returns the age of a call up to which the entry of a write at age stands for later ones.
func getCoveredAge(age time.Duration) time.Duration {
	return age + max(minCoverage, age/coverageDivisor)
}

func (j *Journal) coverWrite(call *Call, write *wire.JournalWrite) {
	call.coveredAge = max(call.coveredAge, getCoveredAge(toDuration(write.CallAgeMs)))
	if j.openWriteCount++; len(call.fingerprints) < maxFingerprintCount && !slices.Contains(call.fingerprints, write.Fingerprint) {
		call.fingerprints = append(call.fingerprints, write.Fingerprint)
	}
}

// needsEntry reports whether write is an output of call, which is open.
func (j *Journal) needsEntry(call *Call, write Write, age time.Duration) bool {
	if write.ByteCount == 0 || age < minTimeout {
		return false
	} else if !j.MayRecordV8 || j.openWriteCount >= maxOpenWriteCount {
		return age >= outputAgeFactor*(call.coveredAge-minCoverage)
	}
	// A recorded answer has decided the race, and the waits of its reruns must not add up.
	return age > call.coveredAge && !call.hasRecordedAnswer() ||
		len(call.fingerprints) < maxFingerprintCount && !slices.Contains(call.fingerprints, write.getFingerprint())
}

// isTentative reports whether write, which has followed a closure, may have been concurrent work while the client was about to repeat the call.
func (c *Call) isTentative(write recordedWrite) bool {
	return !write.HasCallFailed && (c.hasRecordedAnswer() || c.retryCount >= write.closureCount)
}

// interruptsRequest reports whether the run's last write has long been without a reply, so that something else has caused write.
func (j *Journal) interruptsRequest(write Write, now time.Time) bool {
	waitTime := now.Sub(j.lastWriteAt)
	return !j.lastWriteAt.IsZero() && waitTime >= maxReactionTime && write.SinceInput >= waitTime
}

// isRepeatedReply reports whether write is the recorded one, and an input and not a timer has caused both.
func isRepeatedReply(recorded *wire.JournalWrite, write Write) bool {
	return recorded.GetFollowsInput() && write.followsInput() && recorded.Fingerprint == write.getFingerprint()
}

// writeTally describes a run's writes with one fingerprint.
type writeTally struct {
	count  uint32
	lastAt time.Time
}

// hasMadeWrite reports whether this run has made a write like the recorded one. Only a reply to an input can have moved before
// call. Otherwise such a write is a further one of a cold sandbox. Without a fingerprint, only the ages can be compared.
func (j *Journal) hasMadeWrite(call *Call, write *wire.JournalWrite) bool {
	if write.Fingerprint == 0 {
		return 2*call.lastWriteAge >= toDuration(write.CallAgeMs)
	}
	tally := j.writeCounts[write.Fingerprint]
	return tally.count >= write.FingerprintCount && (write.FollowsInput || !tally.lastAt.Before(call.startedAt))
}

func (j *Journal) markWritesRepeated(call *Call, isRepeated func(recordedWrite) bool) (isAnyRepeated bool) {
	call.unrepeatedWrites = slices.DeleteFunc(call.unrepeatedWrites, func(write recordedWrite) bool {
		if !isRepeated(write) {
			return false
		}
		j.markRepeated(write.index)
		isAnyRepeated = true
		return true
	})
	return isAnyRepeated
}

// BeginWrite must follow AdmitWrite. The write may leave once MayWrite is true and the first entryCount entries have committed.
func (j *Journal) BeginWrite(write Write, now time.Time) (entryCount int) {
	write = j.countAnswerAsInput(write, now)
	if j.endsWithWrite = true; !j.holdsWritesAt.IsZero() && !now.Before(j.holdsWritesAt) {
		j.HoldWrites()
	}
	j.advanceSteps(now)
	if j.outputCount++; write.ByteCount > 0 {
		j.lastWriteAt = now
		j.beginWriteStep(write)
	}
	j.writeCounts[write.getFingerprint()] = writeTally{j.writeCounts[write.getFingerprint()].count + 1, now}
	for _, call := range j.unsettled {
		age := now.Sub(call.startedAt)
		if call.isOpen() {
			if write.ByteCount > 0 {
				call.lastWriteAge = age
			}
			if j.needsEntry(call, write, age) {
				j.recordWrite(call, write, now)
			}
		} else if isRepeated := j.repeatWrite(call); isRepeated || !call.hasWrittenAfterEnd {
			// Only the first write after a closure tells whether a run has given up on the call.
			if call.hasWrittenAfterEnd = true; !isRepeated {
				j.recordWrite(call, write, now)
			}
		}
	}
	// The write may act on an answer that has won against a timer, so no rerun may withhold that answer for longer.
	if j.hasPendingRace {
		j.addPendingEntries()
		j.writeEntryCount = len(j.entries)
	}
	j.unsettled = slices.DeleteFunc(j.unsettled, func(call *Call) bool { return call.isAnswered })
	return j.writeEntryCount
}

func (j *Journal) recordWrite(call *Call, write Write, now time.Time) {
	recorded := &wire.JournalWrite{HasCallFailed: call.isAnswered, CallAgeMs: toMilliseconds(now.Sub(call.startedAt)), IsCallOpen: call.isOpen()}
	if j.MayRecordV8 && write.ByteCount > 0 {
		recorded.Fingerprint, recorded.FingerprintCount = write.getFingerprint(), j.writeCounts[write.getFingerprint()].count
		recorded.FollowsInput = write.followsInput()
	}
	j.addOutput(&wire.JournalEntry{Kind: &wire.JournalEntry_Write{Write: recorded}, CallIndex: uint32(call.index)}, call.startSteps, now)
	j.writeEntryCount = len(j.entries)
}

// repeatWrite matches a write after the failure or a closure of call by its position.
func (j *Journal) repeatWrite(call *Call) (isRepeated bool) {
	return j.markWritesRepeated(call, func(write recordedWrite) bool {
		if call.isClosed() {
			return !write.HasCallFailed && (write.closureCount <= call.closureCount || write.closureCount == math.MaxInt)
		}
		isMatch := !isRepeated && write.HasCallFailed
		isRepeated = isRepeated || isMatch
		return isMatch
	})
}

func toMilliseconds(duration time.Duration) uint32 { return uint32(duration.Milliseconds()) }

func toDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// MayWrite is false while a write could act on an answer that an earlier run had given up on.
func (j *Journal) MayWrite() bool { return !j.HasDiverged() || j.unrepeated[0] >= j.overtakenCount }

// HoldWrites makes the run's writes wait until it has repeated every output.
func (j *Journal) HoldWrites() { j.overtakenCount = len(j.entries) }

// AbandonNewCall notes that the handler has closed a call that was waiting for other outputs. Any write may now react to that
// timeout, which only the replay has caused, so none stands for a recorded write.
func (j *Journal) AbandonNewCall() {
	j.HoldWrites()
	j.hasAbandonedNewCall = true
}

// EndsWithWrite reports whether this run has written to the network, and made no call since.
func (j *Journal) EndsWithWrite() bool { return j.endsWithWrite }
