package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

// expectedHeaderCount covers the response to an invocation.
const expectedHeaderCount = 14

// stream is one request. It is the request's body, and its handler's http.ResponseWriter.
type stream struct {
	conn        *connection
	id          uint32
	ctx         context.Context
	cancel      context.CancelFunc
	reservation *httplimit.Reservation
	// declaredBytes is the request's Content-Length, or -1.
	declaredBytes int64
	hasBody       bool

	// Only the handler uses these.
	header       http.Header
	isHeadMethod bool
	// status is zero until the response's headers are sent.
	status int

	// The fields below are guarded by conn.mu. changed announces their changes.
	changed sync.Cond
	// err is set once no frame may be sent or received.
	err                         error
	input                       bytes.Buffer
	receivedBytes               int64
	isInputEnded                bool
	needsContinue               bool
	receiveWindow               receiveWindow
	sendWindow                  int64
	readDeadline, writeDeadline time.Time
	// isQueued is set while the handler waits for conn.writable.
	isQueued bool
}

func (c *connection) newStream(frame *http2.MetaHeadersFrame, ticket *admission.Ticket) *stream {
	s := &stream{
		conn: c, id: frame.StreamID,
		declaredBytes: getContentLength(frame), hasBody: !frame.StreamEnded(), isInputEnded: frame.StreamEnded(), readDeadline: time.Now().Add(c.server.ReadTimeout),
		receiveWindow: receiveWindow{availableBytes: streamWindowBytes}, sendWindow: c.initialSendWindow,
	}
	s.ctx, s.cancel = context.WithCancel(admission.WithTicket(c.baseContext, ticket))
	s.changed.L = &c.mu
	s.needsContinue = getHeader(frame, "expect") == "100-continue"
	return s
}

// serve runs the handler, and then ends the stream.
func (s *stream) serve(fields []hpack.HeaderField, isTruncated bool) {
	growStack(0)
	failure := http2.ErrCodeInternal
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // as in net/http
			s.conn.server.ErrorLog.Printf("panic while serving %s: %v\n%s", s.conn.remoteAddress, cause, debug.Stack())
		}
		s.finish(failure)
	}()
	s.header = make(http.Header, expectedHeaderCount)
	if isTruncated {
		s.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
	} else if request := s.buildRequest(fields); request == nil {
		failure = http2.ErrCodeProtocol
		return
	} else {
		s.isHeadMethod = request.Method == http.MethodHead
		s.reservation.Serve(s.conn.handler, s, request)
		s.WriteHeader(http.StatusOK)
	}
	failure = http2.ErrCodeNo
}

// growStack makes the stack 8 KiB while it has one frame to copy. Doubling it twice deep inside a handler takes a
// twentieth of the request's CPU.
//
//go:noinline
func growStack(index int) byte {
	var frame [5 << 10]byte
	return frame[index]
}

// finish completes the response, unless failure is an error code.
func (s *stream) finish(failure http2.ErrCode) {
	c := s.conn
	admission.GetTicket(s.ctx).Release()
	s.reservation.Release()
	s.cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.err == nil && failure == http2.ErrCodeNo {
		_ = c.writer.WriteData(s.id, true, nil)
	}
	// A reset without an error tells the client to stop sending a body that nobody reads.
	if failure != http2.ErrCodeNo || !s.isInputEnded {
		c.resetStreamLocked(s.id, failure)
	}
	s.failLocked(http.ErrBodyReadAfterClose)
	if delete(c.streams, s.id); len(c.streams) == 0 {
		c.idleSince = time.Now()
	}
	c.flushLocked()
}

// failLocked makes every read and write of the stream fail.
func (s *stream) failLocked(err error) {
	s.err = cmp.Or(s.err, err)
	s.cancel()
	s.conn.returnWindowLocked(nil, s.input.Len())
	s.input = bytes.Buffer{}
	s.wakeLocked()
}

func (s *stream) wakeLocked() {
	s.changed.Broadcast()
	if s.isQueued {
		s.conn.writable.Broadcast()
	}
}

// waitLocked waits for condition. A deadline has no effect on a read or write that needs no wait.
func (s *stream) waitLocked(condition *sync.Cond, deadline time.Time) error {
	if !deadline.IsZero() {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return os.ErrDeadlineExceeded
		}
		defer time.AfterFunc(remaining, func() { s.update(func() {}) }).Stop()
	}
	condition.Wait()
	return nil
}

func (s *stream) update(change func()) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	change()
	s.wakeLocked()
}

// SetReadDeadline implements http.ResponseController.SetReadDeadline.
func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.update(func() { s.readDeadline = deadline })
	return nil
}

// SetWriteDeadline implements http.ResponseController.SetWriteDeadline.
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	s.update(func() { s.writeDeadline = deadline })
	return nil
}

// receiveLocked adds data to the request's body.
func (s *stream) receiveLocked(data []byte, isLast bool) error {
	if s.isInputEnded {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	}
	s.receivedBytes += int64(len(data))
	if s.declaredBytes >= 0 && (s.receivedBytes > s.declaredBytes || isLast && s.receivedBytes < s.declaredBytes) {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	s.input.Write(data)
	s.isInputEnded, s.needsContinue = isLast, false
	s.changed.Broadcast()
	return nil
}

func (s *stream) Read(buffer []byte) (int, error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for s.input.Len() == 0 {
		switch {
		case s.err != nil:
			return 0, s.err
		case s.isInputEnded:
			return 0, io.EOF
		case s.needsContinue:
			s.writeHeadersLocked(http.StatusContinue, nil)
			c.startFlushLocked()
		}
		if err := s.waitLocked(&s.changed, s.readDeadline); err != nil {
			return 0, err
		}
	}
	byteCount, _ := s.input.Read(buffer) // fails only when empty
	if s.input.Len() == 0 {
		s.input = bytes.Buffer{} // The window bounds only unread bytes, so an empty buffer must hold no memory.
	}
	c.returnWindowLocked(s, byteCount)
	return byteCount, nil
}

// Close does nothing, because the end of the handler drops what is unread.
func (s *stream) Close() error { return nil }
