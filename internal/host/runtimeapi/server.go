package runtimeapi

import "context"

// An HTTP server polls for no event. In Python and Node.js, a preload brings it to its snapshot point:
//
//	GET /server/listening, which the host answers once the port is open
//	GET /restore/next
//	POST /server/ready, in each copy, after which the host sends requests

// serverState is guarded by Session.mu.
type serverState struct {
	listeningPoll Poll
	isReady       bool
}

func (s *Session) updateServer(update func(*serverState)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	update(&s.server)
	s.notifyLocked()
}

// ReportListening answers the preload's poll, and waits until the process is at its snapshot point.
func (s *Session) ReportListening(ctx context.Context) error {
	var poll Poll
	if err := s.waitUntil(ctx, func() bool { poll = s.server.listeningPoll; return poll.Conn != nil }); err != nil {
		return err
	}
	poll.answer(replyRestored, nil)
	return s.waitUntil(ctx, func() bool { return s.state != stateInitializing })
}

// WaitServerReady waits until the preload has renewed the state of a copy.
func (s *Session) WaitServerReady(ctx context.Context) error {
	return s.waitUntil(ctx, func() bool { return s.server.isReady })
}
