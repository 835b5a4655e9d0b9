package runtimeapi

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A restore has two phases. A delay or an exit in the first is the platform's fault, and the
// invocation runs elsewhere. The second begins with ReportHooksStarted and runs the function's
// after-restore hooks, so a delay or an exit in it is the function's result.
const (
	// restoreTimeout bounds the first phase, stall time excluded. An overloaded machine can delay a
	// healthy restore for long, and rerunning it then only adds load.
	restoreTimeout = time.Minute
	// After-restore hooks get the function's timeout, but at least Lambda's limit.
	minHookTimeout = 10 * time.Second
)

var errRestoreTimeout = fmt.Errorf("the process did not ask for an event within %v", restoreTimeout)

// ErrRestorePollTimeout means that a copy's client gave up its poll of /restore/next, so none of the function's code has run.
var ErrRestorePollTimeout = errors.New("the snapshot's age expired the runtime client's request of /restore/next")

// errorTypeBeforeSnapshot is what AWS's clients report if a before-snapshot hook or the poll of /restore/next fails.
// In a copy it can only be the poll.
const errorTypeBeforeSnapshot = "Runtime.BeforeSnapshotError"

// HandleRestorePollTimeout makes a failed poll of /restore/next the platform's failure: the session calls onTimeout,
// and then ends with ErrRestorePollTimeout. onTimeout must make a later copy less likely to fail. Call it before Resume.
func (s *Session) HandleRestorePollTimeout(onTimeout func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onRestorePollTimeout = onTimeout
}

// Resume attaches a restored copy. poll.Conn replaces the connection on which the
// checkpointed process had sent the poll. The copy need not be
// running yet: replies wait in the socket buffer.
func (s *Session) Resume(poll Poll) {
	s.mu.Lock()
	if !s.addConnectionLocked(poll.Conn) {
		s.mu.Unlock()
		return
	}
	s.poll = poll
	if poll.Endpoint == RestoreNext {
		s.state = stateSnapshotPoint
	} else {
		s.setStateLocked(stateIdle)
	}
	s.mu.Unlock()
	s.answerRestorePoll()
}

// ReportHooksStarted records that only the function's code remains before the process asks for an
// event. Our own bootstraps report this themselves, with POST /restore/hooks.
func (s *Session) ReportHooksStarted() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasHooks = true
	s.notifyLocked()
}

// WaitIdle lets the after-restore hooks run and waits until the process asks for an event. timeout
// and stallTime are as in an Invocation. If a hook fails or times out, or the process exits, the
// error is an *InitError.
func (s *Session) WaitIdle(ctx context.Context, timeout time.Duration, stallTime func() time.Duration) error {
	return s.convertToInitError(s.waitIdle(ctx, timeout, stallTime))
}

func (s *Session) waitIdle(ctx context.Context, timeout time.Duration, stallTime func() time.Duration) error {
	s.mu.Lock()
	isIdle := s.isIdleLocked()
	s.mu.Unlock()
	if isIdle { // a timer would wake another thread
		return nil
	}
	stopRestoreTimeout := startTimeout(restoreTimeout, stallTime, nil, func() { s.end(errRestoreTimeout) })
	s.answerRestorePoll() // of a fresh process
	err := s.waitUntil(ctx, func() bool {
		isIdle = s.isIdleLocked()
		return isIdle || s.isInHooksLocked()
	})
	if stopRestoreTimeout(); err != nil || isIdle {
		return err
	}
	timeout = max(timeout, minHookTimeout)
	defer startTimeout(timeout, stallTime, nil, func() {
		message := fmt.Sprintf("%s timed out after %.2f seconds", s.describeStartPhase(), timeout.Seconds())
		s.end(&startError{errorObject{Type: ErrorTypeTimeout, Message: message}})
	})()
	return s.waitUntil(ctx, s.isIdleLocked)
}

func (s *Session) isIdleLocked() bool    { return s.state == stateIdle && s.poll.Conn != nil }
func (s *Session) isInHooksLocked() bool { return s.state == stateRestoring && s.hasHooks }

// answerRestorePoll answers a pending /restore/next.
func (s *Session) answerRestorePoll() {
	s.mu.Lock()
	poll := s.poll
	if s.state != stateSnapshotPoint || poll.Conn == nil {
		s.mu.Unlock()
		return
	}
	s.poll = Poll{}
	s.state = stateRestoring // only hooks or a poll end a wait
	s.mu.Unlock()
	poll.answer(replyRestored, nil)
}
