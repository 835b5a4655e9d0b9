package journal

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A timer shows only as an output that no input has caused. Inputs are replies from the network, answers and the start of the run.
// Taking a reply's write for a timer's only makes a rerun slower, so an input explains one write, and only within timerJitter.

type causes struct {
	lastWriteAt, lastAnswerAt time.Time
	// isAnswerLast is set if no write has followed lastAnswerAt.
	isAnswerLast bool
	// unexplainedConnections has Write.SinceInput of each connection attempt without an input, by destination, until its first write.
	// That write may follow a greeting of the server.
	unexplainedConnections map[string]time.Duration
	// earlyWrite is nil, or the entry of a write that a timer on the next call may have caused before a cold SDK has sent that call.
	earlyWrite *wire.JournalEntry
}

// findCause returns write with followsInput, and with a SinceInput that counts all inputs.
func (j *Journal) findCause(write Write, now time.Time) Write {
	isFirst := j.isAnswerLast || write.SinceInput < now.Sub(j.lastWriteAt) || j.lastWriteAt.IsZero()
	connectionSinceInput, isUnexplained := j.unexplainedConnections[write.Destination]
	write.SinceInput = max(connectionSinceInput, min(write.SinceInput, now.Sub(j.lastAnswerAt), now.Sub(j.StartedAt)))
	write.followsInput = isFirst && !isUnexplained && write.SinceInput < timerJitter
	return write
}

// followsSilence reports whether a timer can have both begun and expired since the last input. It follows findCause.
func (w Write) followsSilence() bool { return w.SinceInput >= minTimeout }

// noteCause takes a result of findCause that is about to leave.
func (j *Journal) noteCause(write Write, now time.Time) {
	if write.ByteCount == 0 {
		if !write.followsInput {
			j.unexplainedConnections[write.Destination] = write.SinceInput
		}
		return
	}
	delete(j.unexplainedConnections, write.Destination)
	if j.lastWriteAt, j.isAnswerLast = now, false; write.followsSilence() && len(j.unsettled) == 0 && j.MayRecordV8 {
		recorded := &wire.JournalWrite{IsCallOpen: true}
		j.describeWrite(recorded, write)
		j.earlyWrite = &wire.JournalEntry{Kind: &wire.JournalEntry_Write{Write: recorded}, StepMs: j.steps.addColdTime(write.SinceInput).encode()}
	}
}

// recordEarlyWrite follows the entry of call, and shares its commit.
func (j *Journal) recordEarlyWrite(call *Call) {
	if entry := j.earlyWrite; entry != nil {
		entry.CallIndex, entry.ElapsedMs = uint32(call.index), j.entries[call.index].ElapsedMs
		j.addEntry(entry)
	}
}
