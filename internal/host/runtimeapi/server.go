package runtimeapi

import (
	"context"
	"io"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
)

// An HTTP server polls for no event. In Python and Node.js, a preload brings it to its snapshot point:
//
//	GET /server/listening, which the host answers once the port is open
//	GET /restore/next
//	POST /server/ready, in each copy, after which the host sends requests

// serverState is guarded by Session.mu.
type serverState struct {
	listeningPoll Poll
	isReady       bool
	hasAdapter    bool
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

// ReportAdapterStarted makes every later run count as Result.FailedBeforeHandler if it fails before BeginServerRequest.
// A report after the failure would race with the exit of the process.
func (s *Session) ReportAdapterStarted() {
	s.updateServer(func(server *serverState) { server.hasAdapter = true })
}

// BeginServerRequest returns the receipt through which the event goes to conn. A run whose server leaves it unread has failed
// before the handler too. It is nil if the session has ended, and the event must not be sent then, because it may run again.
func (s *Session) BeginServerRequest(conn io.Writer) *receipt.Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause != nil || s.run == nil {
		return nil
	}
	s.run.isHandlerSkipped, s.run.requestReceipt = false, receipt.NewRequest(conn, s.network)
	return s.run.requestReceipt
}
