package runtimeapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

// maxConnections bounds the descriptors that one sandbox can hold in the host.
const maxConnections = 16

type state int

const (
	stateInitializing  state = iota
	stateSnapshotPoint       // waiting in /restore/next
	stateRestoring           // running after-restore hooks
	stateIdle                // waiting in /invocation/next
	stateRunning             // holding an event
	stateResponded           // result posted, next poll not yet received
)

// Session is the Runtime API server of one sandbox.
type Session struct {
	callHistory    journal.History
	network        receipt.Network
	waitForThreads func(context.Context)

	log             logTail
	generatorStates atomic.Pointer[[]entropy.Span]
	// largeRequest is held by a requestReader.
	largeRequest sync.Mutex

	mu          sync.Mutex
	state       state
	changed     chan struct{} // closed at the next change; nil when nobody waits
	connections []net.Conn
	// closingConnections wait in waitForClientClose, oldest first.
	closingConnections []net.Conn
	// connectionLimit is zero for maxConnections.
	connectionLimit int

	poll     Poll  // the unanswered poll; the zero value if there is none
	run      *run  // the invocation in progress, if any
	hasHooks bool  // the function's own after-restore hooks have begun
	cause    error // why the session ended; nil while it is alive

	snapshotOptions SnapshotOptions
	findings        Findings
	priming         primeState
	// isInitializationDeferred is set if stateRestoring includes a part of initialization.
	isInitializationDeferred bool

	server serverState

	onRestorePollTimeout func() // see HandleRestorePollTimeout
}

// NewSession returns a session whose process is initializing.
func NewSession() *Session { return &Session{} }

// Serve answers requests on conn in a new goroutine, and owns conn from now on.
func (s *Session) Serve(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addConnectionLocked(conn)
}

// WaitInitialized waits until a fresh process is at its snapshot point. The
// poll stays unanswered until WaitIdle or Invoke is called. A failure of the
// function is an *InitError.
func (s *Session) WaitInitialized(ctx context.Context) (Poll, error) {
	var poll Poll
	err := s.waitUntil(ctx, func() bool {
		poll = s.poll
		return poll.Conn != nil
	})
	if err != nil {
		return Poll{}, s.convertToInitError(err)
	}
	return poll, nil
}

// WaitEventPoll waits until the process asks for an event. Unlike WaitIdle, it starts no timeout.
func (s *Session) WaitEventPoll(ctx context.Context) error { return s.waitUntil(ctx, s.isIdleLocked) }

// WaitReady waits until the process has finished its after-restore hooks. It starts no timeout.
func (s *Session) WaitReady(ctx context.Context) error {
	return s.convertToInitError(s.waitUntil(ctx, func() bool { return s.state >= stateIdle }))
}

// IsGoClientPolling reports whether aws-lambda-go sent the unanswered poll.
func (s *Session) IsGoClientPolling() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.poll.IsFromGoClient
}

// ReportExit ends the session because the process has exited, with cause nil
// for status 0. An invocation gets a function error if the process had received
// it or was in its hooks. It has no effect on a session that has ended.
func (s *Session) ReportExit(cause error) {
	exit := &exitError{cause}
	s.mu.Lock()
	isInHooks := s.isInHooksLocked()
	s.mu.Unlock()
	if isInHooks {
		s.end(&startError{errorObject{Type: ErrorTypeExit, Message: s.describeStartPhase() + " did not finish: " + exit.Error()}})
	} else {
		s.end(exit)
	}
}

// Fail ends the session because of the platform. An invocation whose result
// has not arrived returns cause, and no later result is accepted. It has no
// effect on a session that has ended.
func (s *Session) Fail(cause error) { s.end(fmt.Errorf("sandbox failed: %w", cause)) }

func (s *Session) end(cause error) {
	s.mu.Lock()
	if s.cause != nil {
		s.mu.Unlock()
		return
	}
	s.cause = cause
	connections := slices.Concat(s.connections, s.closingConnections)
	s.connections, s.closingConnections, s.poll = nil, nil, Poll{}
	s.notifyLocked()
	s.mu.Unlock()

	for _, conn := range connections {
		conn.Close()
	}
	s.log.close()
}

func (s *Session) convertToInitError(err error) error {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return &InitError{Type: ErrorTypeExit, Message: exit.Error(), LogTail: s.log.take()}
	}
	if posted, ok := errors.AsType[*startError](err); ok {
		return &InitError{Type: posted.Type, Message: posted.Message, LogTail: s.log.take()}
	}
	return err
}

// waitUntil returns nil once condition holds, or the cause with which the
// session or ctx ended. condition is called with s.mu held.
func (s *Session) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		s.mu.Lock()
		if cause := s.cause; cause != nil || condition() {
			s.mu.Unlock()
			return cause
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()

		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *Session) setStateLocked(next state) {
	s.state = next
	s.notifyLocked()
}

func (s *Session) notifyLocked() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (s *Session) addConnectionLocked(conn net.Conn) bool {
	limit := max(s.connectionLimit, maxConnections)
	if s.cause != nil || len(s.connections) >= limit {
		conn.Close()
		return false
	}
	if len(s.connections)+len(s.closingConnections) >= limit {
		_ = s.closingConnections[0].SetReadDeadline(time.Unix(1, 0)) // fails only if it has ended
		s.closingConnections = slices.Delete(s.closingConnections, 0, 1)
	}
	s.connections = append(s.connections, conn)
	go s.serveConnection(conn)
	return true
}

func (s *Session) removeConnection(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	conn.Close()
	s.connections, s.closingConnections = deleteConnection(s.connections, conn), deleteConnection(s.closingConnections, conn)
	if s.poll.Conn == conn {
		s.poll = Poll{}
	}
}
