package journal

import "time"

// A timer shows only as a write that no input has caused. Inputs are replies from the network, answers and the start of the run.
// Taking a reply's write for a timer's only keeps a rerun waiting, so an input explains one write, and only within timerJitter.

type causes struct {
	lastWriteAt, lastAnswerAt time.Time
	// isAnswerLast is set if no write has followed lastAnswerAt.
	isAnswerLast bool
	// unexplainedConnections has the destination of each connection attempt without an input, until its first write.
	// That write may follow a greeting of the server.
	unexplainedConnections map[string]bool
}

// noteCause takes a write that is about to leave, and reports whether an input has caused it.
func (j *Journal) noteCause(write Write, now time.Time) (isExplained bool) {
	isFirst := j.isAnswerLast || write.SinceInput < now.Sub(j.lastWriteAt) || j.lastWriteAt.IsZero()
	sinceInput := min(write.SinceInput, now.Sub(j.lastAnswerAt), now.Sub(j.StartedAt))
	isExplained = isFirst && !j.unexplainedConnections[write.Destination] && sinceInput < timerJitter
	if write.ByteCount > 0 {
		delete(j.unexplainedConnections, write.Destination)
		j.lastWriteAt, j.isAnswerLast = now, false
	} else if !isExplained {
		j.unexplainedConnections[write.Destination] = true
	}
	return isExplained
}
