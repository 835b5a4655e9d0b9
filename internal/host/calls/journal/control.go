package journal

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A probe holds an unrecorded output that may be the reaction to a timer. A control run finds out whether it is: the handler gets
// the answer at once, so that timer cannot expire. If it makes the output again, the output does not depend on the answer, and
// passes in the next run. Otherwise the replay cannot tell whether an earlier run has met that timer too, and diverges.
//
// A control run sends only what the probed run had sent, adds no output to the journal, and never has a result.

// maxIndependentCount bounds the control runs of a call.
const maxIndependentCount = 16

// outputID is the fingerprint of a write, or the hash of a call.
type outputID uint32

// noOutput stands for a connection attempt, a recorded call or the end of the handler, which get no control run.
const noOutput outputID = 0

func getCallID(call *wire.JournalCall) outputID { return outputID(shortenHash(call)) }

// controlRun describes the output that a probed run has held.
type controlRun struct {
	output outputID
	// callIndexes has the calls whose probes have held it, oldest first. omittedIndex is an output for which the first has waited.
	callIndexes  []uint32
	omittedIndex int
	// heldAt is the age of the probed run.
	heldAt time.Duration
	// sentWrites is Journal.writeCounts of the probed run.
	sentWrites map[uint32]writeTally
}

// requestControlRun ends the run.
func (j *Journal) requestControlRun(output outputID, calls []*Call) {
	j.nextControl = &controlRun{output: output, omittedIndex: j.getProbe(calls[0]).missing[0], heldAt: j.stepsAt.Sub(j.StartedAt), sentWrites: j.writeCounts}
	for _, call := range calls {
		j.nextControl.callIndexes = append(j.nextControl.callIndexes, uint32(call.index))
	}
	j.mustEnd, j.needsRestart = true, true
}

// isControlled reports whether this is a control run that has made one of the probed calls.
func (j *Journal) isControlled() bool {
	return j.control != nil && slices.ContainsFunc(j.control.callIndexes, func(index uint32) bool { return !j.callsByIndex[index].startedAt.IsZero() })
}

// holdInControlRun takes an output that the probed run had not sent, and reports whether it must wait. The held one ends the run.
func (j *Journal) holdInControlRun(output outputID) bool {
	if j.control != nil && output == j.control.output && !j.mustEnd {
		for _, index := range j.control.callIndexes {
			j.callsByIndex[index].independentOutputs = append(j.callsByIndex[index].independentOutputs, output)
		}
		j.mustEnd, j.needsRestart = true, true
	}
	return j.mustEnd || j.isControlled()
}

// isBeyondProbedRun reports whether this is a control run that has made as many writes like write as the probed run.
func (j *Journal) isBeyondProbedRun(write Write) bool {
	fingerprint := write.getFingerprint()
	return j.control != nil && write.ByteCount > 0 && j.writeCounts[fingerprint].count >= j.control.sentWrites[fingerprint].count
}
