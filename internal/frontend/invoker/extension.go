package invoker

import (
	"time"

	"github.com/burst-runtime/burst/internal/frontend/admission"
)

// DecisionTimeout is early enough for a 503 to reach the client in time, which matters when most requests get one: in an outage,
// and under overload. At other times a reply that has missed it usually follows within milliseconds. See journal/slow-machines.md.
const (
	// maxExtension leaves 8 ms of the promised 50. With 5, requests that had waited to be read were late.
	maxExtension = 7 * time.Millisecond
	// promisedMargin is the time from a deadline to the end of the promised 50 ms.
	promisedMargin = 50*time.Millisecond - DecisionTimeout
	// A timer that is later than minPause shows that the gateway has not run. It then needs readTime for the replies in its sockets.
	minPause, readTime = 2 * time.Millisecond, time.Millisecond
	commitTime         = 10 * time.Millisecond
)

// extendDeadline returns the time until which to await the reply to a try that was sent at sendTime, and has missed deadline.
func (s *submission) extendDeadline(sendTime, deadline time.Time) time.Time {
	hasRepliedSince, lateness := s.invoker.config.HasRepliedSince, time.Since(deadline)
	switch {
	case hasRepliedSince == nil || s.mustResolve() || admission.GetTicket(s.ctx).IsGatewayBusy():
		return deadline
	case lateness > promisedMargin:
		// Any response is late now. The reply may be unread, or the call unwritten, so the store gets the time for one commit.
		return deadline.Add(lateness + commitTime)
	case lateness > minPause:
		return deadline.Add(lateness + readTime)
	case hasRepliedSince(s.shard, sendTime):
		return deadline.Add(maxExtension)
	}
	return deadline
}
