package runtimeapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
)

var (
	errHandlerTimeout = errors.New("the handler timed out")
	errNotIdle        = errors.New("the process is not waiting for an event")
)

// ErrStaleSandbox means that a sandbox has failed before it called the handler, and that the cause may precede the run,
// like a connection that ended while the sandbox was idle. The run continues in a new sandbox, once.
var ErrStaleSandbox = errors.New("the sandbox failed before it called the handler")

// pollWait is how long a result waits for the next poll, after which the sandbox is free for the caller's next invocation.
const pollWait = 250 * time.Millisecond

// run is an invocation whose event has been sent. Session.mu guards the fields from result on.
type run struct {
	id             string
	calls          http.Handler
	mayReturnEarly bool
	header, event  []byte
	deliveredAt    time.Time

	result *Result
	// eventConn carried the event. It is nil once the event has been repeated, or the handler is known to have started.
	eventConn        net.Conn
	isPollOverdue    bool
	isHandlerSkipped bool
	// requestReceipt is nil unless the event has gone to an HTTP server.
	requestReceipt *receipt.Request
}

// Invoke sends an event to the process and returns its result once the process
// asks for the next event, exits or times out, or earlier if it MayReturnEarly. Calls must not overlap.
//
// A handler or after-restore hook that raises, exits or times out gives a Result
// with FunctionError set. An error means that the platform failed or ctx ended,
// and that the invocation should run elsewhere. After an error, or a result that
// is not Reusable, the caller must kill the process.
func (s *Session) Invoke(ctx context.Context, invocation Invocation) (Result, error) {
	if len(invocation.Event) == 0 {
		invocation.Event = []byte("{}")
	}
	s.log.attach(invocation.OnOutput)
	current, poll, err := s.beginRun(ctx, invocation)
	if err != nil {
		defer s.log.detach()
	}
	if posted, ok := errors.AsType[*startError](err); ok {
		result := newErrorResult(posted.Type, "%s", posted.Message)
		result.DeliveredAt, result.LogTail = time.Now(), s.log.take()
		result.EnteredAt, result.FailedBeforeHandler = result.DeliveredAt, true
		return result, nil
	} else if err != nil {
		return Result{}, fmt.Errorf("deliver invocation %q: %w", invocation.ID, err)
	}

	// Ending the session closes the connection, which also interrupts a blocked write.
	stopTimeout := startTimeout(invocation.Timeout, invocation.StallTime, invocation.CallLoss, func() { s.end(errHandlerTimeout) })
	stopCancel := context.AfterFunc(ctx, func() { s.Fail(context.Cause(ctx)) })
	stopExpiry := context.AfterFunc(cmp.Or(invocation.Expiry, context.Background()), func() { s.end(errHandlerTimeout) })
	finish := func() {
		stopTimeout()
		stopExpiry()
		stopCancel()
		s.log.detach()
	}

	poll.answer(current.header, current.event)
	recordRead := sync.OnceValue(func() time.Time {
		readAt := time.Now()
		if invocation.OnDelivered != nil {
			invocation.OnDelivered(readAt)
		}
		return readAt
	})
	go func() { // a client may answer on another connection, and never read the whole event
		waitUntilRead(poll.Conn)
		recordRead()
	}()
	var isEarly bool
	cause := s.waitUntil(context.Background(), func() bool {
		isEarly = s.state != stateIdle
		return !isEarly || current.isPollOverdue
	})
	readAt := recordRead()

	result, err := s.finishRun(current, cause, invocation.Timeout)
	if err != nil {
		finish()
		return Result{}, fmt.Errorf("run invocation %q: %w", invocation.ID, err)
	}
	reportedAt := result.EnteredAt
	result.DeliveredAt, result.EnteredAt, result.LogTail = current.deliveredAt, readAt, s.log.take()
	result.SetEntryTime(reportedAt)
	if cause != nil || !isEarly {
		finish()
		return result, nil
	}
	s.log.attach(invocation.OnOutput)
	becameIdle := make(chan bool, 1)
	go func() {
		cause := s.waitUntil(context.Background(), func() bool { return s.state == stateIdle })
		s.log.take() // the next invocation's log must not begin with it
		finish()
		becameIdle <- cause == nil
	}()
	result.BecameIdle = becameIdle
	return result, nil
}

// SetEntryTime ignores a time outside the invocation, because a function may report anything. A bootstrap's
// clock may count whole milliseconds.
func (r *Result) SetEntryTime(reportedAt time.Time) {
	if !reportedAt.Before(r.DeliveredAt.Add(-time.Millisecond)) && !reportedAt.After(time.Now()) {
		r.EnteredAt = reportedAt
	}
}

// waitUntilRead returns when the peer of a Unix socket has read what was sent, or either end is closed. A
// copy's first event can be sent before its restore has finished. TCP reports no such moment.
func waitUntilRead(conn net.Conn) {
	local, isLocal := conn.(*net.UnixConn)
	if !isLocal {
		return
	}
	raw, _ := local.SyscallConn() // fails only for a nil connection
	_ = raw.Write(func(fd uintptr) bool {
		queuedBytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		return queuedBytes <= 1 // the kernel subtracts the last byte after it has woken the writer
	})
}

// beginRun waits for a poll and claims it.
func (s *Session) beginRun(ctx context.Context, invocation Invocation) (*run, Poll, error) {
	if err := s.waitIdle(ctx, invocation.Timeout, invocation.StallTime); err != nil {
		return nil, Poll{}, err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	poll := s.poll
	if poll.Conn == nil {
		return nil, Poll{}, errors.Join(errNotIdle, s.cause)
	}
	now := time.Now()
	s.poll, s.run = Poll{}, &run{
		id: invocation.ID, calls: invocation.Calls, mayReturnEarly: invocation.MayReturnEarly,
		header: formatEventHeader(invocation, now), deliveredAt: now, event: invocation.Event, eventConn: poll.Conn,
		isHandlerSkipped: s.server.hasAdapter,
	}
	if invocation.Calls != nil {
		s.connectionLimit = maxCallerConnections
	}
	s.setStateLocked(stateRunning)
	return s.run, poll, nil
}

// finishRun decides the outcome. cause is nil if the session is still alive.
func (s *Session) finishRun(current *run, cause error, timeout time.Duration) (Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run = nil
	result, err := current.getResult(cause, timeout)
	result.FailedBeforeHandler = result.FunctionError != "" && (current.isHandlerSkipped || current.requestReceipt.IsUnread())
	return result, err
}

// getResult returns the posted result, or the function error for cause, or cause if it is the platform's failure.
func (r *run) getResult(cause error, timeout time.Duration) (Result, error) {
	if r.result != nil {
		r.result.Reusable = cause == nil
		return *r.result, nil
	}
	if exit, ok := errors.AsType[*exitError](cause); ok {
		return newErrorResult(ErrorTypeExit, "RequestId: %s Error: %v", r.id, exit), nil
	}
	if errors.Is(cause, errHandlerTimeout) {
		return newErrorResult(ErrorTypeTimeout, "RequestId: %s Error: Task timed out after %.2f seconds", r.id, timeout.Seconds()), nil
	}
	return Result{}, cause
}

func formatEventHeader(invocation Invocation, now time.Time) []byte {
	header := make([]byte, 0, 256+len(invocation.ID)+len(invocation.FunctionARN)+len(invocation.ClientContext)+len(invocation.TraceID))
	header = append(header, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: "...)
	header = strconv.AppendInt(header, int64(len(invocation.Event)), 10)
	header = append(header, "\r\nLambda-Runtime-Deadline-Ms: "...)
	header = strconv.AppendInt(header, now.Add(invocation.Timeout).UnixMilli(), 10)
	if invocation.EscapesID {
		invocation.ID = escapeRequestID(invocation.ID)
	}
	header = appendHeader(header, "Lambda-Runtime-Aws-Request-Id", invocation.ID)
	header = appendHeader(header, "Lambda-Runtime-Invoked-Function-Arn", invocation.FunctionARN)
	header = appendHeader(header, "Lambda-Runtime-Client-Context", invocation.ClientContext)
	header = appendHeader(header, "Lambda-Runtime-Trace-Id", invocation.TraceID)
	if invocation.IsDryRun {
		header = appendHeader(header, "Burst-Dry-Run", "1")
	}
	return append(header, "\r\n\r\n"...)
}

// appendHeader omits an empty value and replaces control characters by spaces.
func appendHeader(header []byte, name, value string) []byte {
	if value == "" {
		return header
	}
	header = append(append(append(header, "\r\n"...), name...), ": "...)
	for _, character := range []byte(value) {
		if character < ' ' || character == 0x7f {
			character = ' '
		}
		header = append(header, character)
	}
	return header
}
