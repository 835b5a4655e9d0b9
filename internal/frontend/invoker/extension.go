package invoker

import (
	"time"

	"github.com/burst-runtime/burst/internal/frontend/admission"
)

// DecisionTimeout is early enough for a 503 to reach the client in time, which matters when most requests get one: in an outage,
// and under overload. At other times a reply that has missed it usually follows within milliseconds. See journal/slow-machines.md.
const (
	// maxExtension leaves 5 ms of the promised 50.
	maxExtension = 10 * time.Millisecond
	// promisedMargin is the time from a deadline to the end of the promised 50 ms.
	promisedMargin = 50*time.Millisecond - DecisionTimeout
	// A timer that is later than minPause shows that the gateway has not run.
	minPause = 2 * time.Millisecond
)

// extendDeadline returns the time until which to await the reply to a try that was sent at sendTime, and has missed deadline.
func (s *submission) extendDeadline(sendTime, deadline time.Time) time.Time {
	hasRepliedSince, lateness := s.invoker.config.HasRepliedSince, time.Since(deadline)
	switch {
	case hasRepliedSince == nil || s.mustResolve() || admission.GetTicket(s.ctx).IsWindowFull():
		return deadline
	case lateness > promisedMargin:
		// Any response is late now. The reply may be unread, or the call unwritten, so the store gets the time for one commit.
		return deadline.Add(lateness + maxExtension)
	case lateness > minPause || hasRepliedSince(s.shard, sendTime):
		return deadline.Add(max(maxExtension, lateness+minPause/2))
	}
	return deadline
}
