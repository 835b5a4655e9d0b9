package journal

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A further write beside an open call is an output once the call's age has grown by outputAgeFactor, so that concurrent
// work does not hide the reaction to a timer.
const outputAgeFactor = 3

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
	if c.recordedClosureCount == 0 && !write.IsCallOpen && !write.HasCallFailed {
		c.recordedClosureCount = math.MaxInt
	}
	c.unrepeatedWrites = append(c.unrepeatedWrites, recordedWrite{JournalWrite: write, index: index, closureCount: c.recordedClosureCount})
}

// isTentative reports whether write may have been concurrent work: the call was open, or its client was about to repeat it.
func (c *Call) isTentative(write recordedWrite) bool {
	return !write.HasCallFailed && (write.IsCallOpen || c.hasRecordedAnswer() || c.retryCount >= write.closureCount)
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

// hasOtherCause reports whether write differs from the recorded one, and an input has caused only one of them. A recorded
// reply must also have been made already, because a cold sandbox can take longer to react to its input.
func (j *Journal) hasOtherCause(call *Call, recorded *wire.JournalWrite, write Write) bool {
	return recorded.Fingerprint != 0 && recorded.Fingerprint != write.getFingerprint() && recorded.FollowsInput != write.followsInput() &&
		(!recorded.FollowsInput || j.hasMadeWrite(call, recorded))
}

// writeTally describes a run's writes with one fingerprint.
type writeTally struct {
	count  uint32
	lastAt time.Time
}

// hasMadeWrite reports whether this run has made a write like the recorded one. Only a reply to an input can have moved before
// call. Otherwise such a write is a further one of a cold sandbox.
func (j *Journal) hasMadeWrite(call *Call, write *wire.JournalWrite) bool {
	tally := j.writeCounts[write.Fingerprint]
	return write.FingerprintCount > 0 && tally.count >= write.FingerprintCount && (write.FollowsInput || !tally.lastAt.Before(call.startedAt))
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
	if j.endsWithWrite = true; !j.holdsWritesAt.IsZero() && !now.Before(j.holdsWritesAt) {
		j.HoldWrites()
	}
	if j.outputCount++; write.ByteCount > 0 {
		j.lastWriteAt = now
	}
	j.writeCounts[write.getFingerprint()] = writeTally{j.writeCounts[write.getFingerprint()].count + 1, now}
	for _, call := range j.unsettled {
		age, isOpen := now.Sub(call.startedAt), !call.isAnswered && !call.isClosed()
		if isOpen && write.ByteCount == 0 {
			continue
		}
		isSpontaneous := isOpen && j.MayRecordV8 && !write.followsInput()
		if !j.repeatWrite(call, write, age) {
			if age < call.outputAge && (!isSpontaneous || age < max(call.spontaneousOutputAge, minTimeout)) {
				continue
			}
			j.recordWrite(call, write, now)
		}
		// Only the first write after a closure tells whether a run has given up on the call.
		if call.outputAge = math.MaxInt64; isOpen {
			call.outputAge = max(outputAgeFactor*age, minTimeout)
		}
		if isSpontaneous {
			call.spontaneousOutputAge = call.outputAge
		}
	}
	j.unsettled = slices.DeleteFunc(j.unsettled, func(call *Call) bool { return call.isAnswered })
	return j.writeEntryCount
}

func (j *Journal) recordWrite(call *Call, write Write, now time.Time) {
	recorded := &wire.JournalWrite{HasCallFailed: call.isAnswered, CallAgeMs: uint32(now.Sub(call.startedAt).Milliseconds()), IsCallOpen: !call.isAnswered && !call.isClosed()}
	if j.MayRecordV8 && write.ByteCount > 0 {
		recorded.Fingerprint, recorded.FingerprintCount = write.getFingerprint(), j.writeCounts[write.getFingerprint()].count
		recorded.FollowsInput = write.followsInput()
	}
	j.addOutput(&wire.JournalEntry{Kind: &wire.JournalEntry_Write{Write: recorded}, CallIndex: uint32(call.index)}, now)
	j.writeEntryCount = len(j.entries)
}

// repeatWrite goes by the position after a failure or a closure. Beside an open call it compares the ages, because a
// timer expires at a similar one in every run.
func (j *Journal) repeatWrite(call *Call, made Write, age time.Duration) (isRepeated bool) {
	if call.isClosed() && j.markWritesRepeated(call, func(write recordedWrite) bool {
		return !write.HasCallFailed && (write.closureCount <= call.closureCount || write.closureCount == math.MaxInt)
	}) {
		return true
	}
	return j.markWritesRepeated(call, func(write recordedWrite) bool {
		isMatch := !isRepeated && write.HasCallFailed == call.isAnswered &&
			(call.isAnswered || 2*age >= toDuration(write.CallAgeMs) && !j.hasOtherCause(call, write.JournalWrite, made))
		isRepeated = isRepeated || isMatch
		return isMatch
	})
}

func toDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// MayWrite is false while a write could act on an answer that an earlier run had given up on.
func (j *Journal) MayWrite() bool { return !j.HasDiverged() || j.unrepeated[0] >= j.overtakenCount }

// HoldWrites makes the run's writes wait until it has repeated every output.
func (j *Journal) HoldWrites() { j.overtakenCount = len(j.entries) }

// EndsWithWrite reports whether this run has written to the network, and made no call since.
func (j *Journal) EndsWithWrite() bool { return j.endsWithWrite }
