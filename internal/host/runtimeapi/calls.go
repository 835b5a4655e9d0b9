package runtimeapi

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
)

const (
	// callPrefix starts a request of Lambda's Invoke API, which shares the Runtime API's port so that no start pays
	// for another listener. Every request is longer than this.
	callPrefix = "POST /2015-"
	// maxCallerConnections replaces maxConnections in a sandbox that may call functions. An SDK opens one for
	// each call in parallel.
	maxCallerConnections = 256 + maxKeptConnections
	// A call's connection is kept only while the sandbox has at most maxKeptConnections, so a handler
	// that creates a client for each call cannot fill its limit with idle ones.
	maxKeptConnections = 8
	// maxCallHeaderBytes is several times a signature, a client context and a trace header together.
	maxCallHeaderBytes = 16 << 10
	// serverBufferBytes is the size of net/http's buffer for a connection's output.
	serverBufferBytes = 4 << 10
)

// CallEnvironment returns the variables that lead an AWS SDK's default Lambda client to Invocation.Calls. An SDK
// signs every request, so it needs a key, which nothing checks.
func CallEnvironment() map[string]string {
	return map[string]string{"AWS_ENDPOINT_URL_LAMBDA": "http://" + Address, "AWS_ACCESS_KEY_ID": "burst", "AWS_SECRET_ACCESS_KEY": "unchecked"}
}

// SetNetwork must precede the first connection. Without it, fewer resets show that a message is unread.
func (s *Session) SetNetwork(network receipt.Network) { s.network = network }

type threadWaiterKey struct{}

// SetThreadWaiter must precede the first connection. wait returns once the sandbox's threads have done the work that is due.
func (s *Session) SetThreadWaiter(wait func(context.Context)) { s.waitForThreads = wait }

// WithThreadWaiter returns the context of a call from the sandbox whose argument of SetThreadWaiter is wait.
func WithThreadWaiter(ctx context.Context, wait func(context.Context)) context.Context {
	return context.WithValue(ctx, threadWaiterKey{}, wait)
}

// WaitForThreads takes the context of a call.
func WaitForThreads(ctx context.Context) {
	if wait, _ := ctx.Value(threadWaiterKey{}).(func(context.Context)); wait != nil {
		wait(ctx)
	}
}

func startsWithCall(reader *bufio.Reader) bool {
	prefix, _ := reader.Peek(len(callPrefix)) // after an error, the parser gets it too
	return string(prefix) == callPrefix
}

// serveCalls lends a connection to net/http's server, which notices a client that stops waiting. It returns after one call,
// because a client with one pool may send a Runtime API request next. If the connection stays open, its further input is in next.
func (s *Session) serveCalls(conn net.Conn, reader *bufio.Reader, answerReceipt *receipt.Answer) (next io.Reader, isOpen bool) {
	buffered, _ := reader.Peek(reader.Buffered()) // cannot fail
	lent := &lentConn{Conn: conn, reader: io.MultiReader(bytes.NewReader(buffered), conn), receipt: answerReceipt}
	listener := &connListener{conn: lent, closed: make(chan struct{})}
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.serveCall(w, r)
		lent.isComplete = true
	})
	server := http.Server{Handler: handler, MaxHeaderBytes: maxCallHeaderBytes, ConnState: func(_ net.Conn, state http.ConnState) {
		if state == http.StateIdle || state == http.StateClosed {
			_ = answerReceipt.Flush(lent.isComplete) // after an error, the next read fails too
		}
		if state == http.StateClosed {
			close(listener.closed)
		} else {
			lent.isIdle = state == http.StateIdle
		}
	}}
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return receipt.NewContext(journal.WithHistory(WithThreadWaiter(ctx, s.waitForThreads), &s.callHistory), answerReceipt)
	}
	s.mu.Lock()
	server.SetKeepAlivesEnabled(len(s.connections) <= maxKeptConnections)
	s.mu.Unlock()
	_ = server.Serve(listener) // always net.ErrClosed
	if !lent.isIdle && lent.isComplete && answerReceipt.IsPending() {
		s.waitForClientClose(conn)
	}
	_, _ = reader.Discard(len(buffered))
	return io.MultiReader(bytes.NewReader(lent.nextRequest), conn), lent.isIdle && conn.SetDeadline(time.Time{}) == nil
}

// waitForClientClose keeps a connection whose end the response has announced, until a new one needs its descriptor.
func (s *Session) waitForClientClose(conn net.Conn) {
	_ = conn.SetReadDeadline(time.Time{}) // after an error, the read fails too
	s.mu.Lock()
	s.connections, s.closingConnections = deleteConnection(s.connections, conn), append(s.closingConnections, conn)
	s.mu.Unlock()
	_, _ = conn.Read(make([]byte, 1))
}

func deleteConnection(connections []net.Conn, conn net.Conn) []net.Conn {
	return slices.DeleteFunc(connections, func(other net.Conn) bool { return other == conn })
}

func (s *Session) serveCall(w http.ResponseWriter, r *http.Request) {
	receipt.FromContext(r.Context()).SetClient(r.UserAgent(), r.Header.Get("Amz-Sdk-Invocation-Id") != "")
	s.recordEventReceived()
	var calls http.Handler
	s.mu.Lock()
	if s.run != nil {
		calls = s.run.calls
	}
	s.mu.Unlock()
	if calls != nil {
		calls.ServeHTTP(w, r)
		return
	}
	w.Header().Set("X-Amzn-Errortype", "AccessDeniedException")
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusForbidden)
	_, _ = io.WriteString(w, `{"Type":"User","Message":"only the handler of a function with --allow-invoke can call functions; initialization, hooks, prime events and warm-up events cannot"}`)
}

// lentConn is a connection whose first bytes have been read already, and which ends for its borrower after one response.
type lentConn struct {
	net.Conn
	reader  io.Reader
	receipt *receipt.Answer
	// isComplete is false if the handler has aborted its response, which only the end of the connection tells the client.
	isComplete bool
	// isIdle is set once the response is complete and the connection could carry another request.
	isIdle bool
	// hasAnswered is set before the first byte of a final response. The server has read the whole request by then, or will close the connection.
	hasAnswered atomic.Bool
	// nextRequest is what the server's read for a disconnection has received after that.
	nextRequest []byte
}

func (c *lentConn) Read(buffer []byte) (int, error) {
	if c.isIdle {
		return 0, io.EOF
	}
	byteCount, err := c.reader.Read(buffer)
	if byteCount > 0 && c.hasAnswered.Load() && len(buffer) == 1 {
		c.nextRequest = append(c.nextRequest, buffer[0])
		return 0, nil
	}
	return byteCount, err
}

func (c *lentConn) Write(data []byte) (int, error) {
	if bytes.Equal(data, replyContinue) {
		return c.Conn.Write(data)
	}
	c.hasAnswered.Store(true)
	byteCount, err := c.receipt.Write(data)
	// A short write ends the response. After an unread request, the server reports that only half a second later.
	if err == nil && c.isComplete && len(data) < serverBufferBytes {
		err = c.receipt.Flush(true)
	}
	return byteCount, err
}

// Close leaves the connection to serveConnection, which finishes its receipt first.
func (c *lentConn) Close() error { return nil }

// connListener accepts one connection, and ends with it.
type connListener struct {
	conn       net.Conn
	isAccepted bool
	closed     chan struct{}
}

func (l *connListener) Accept() (net.Conn, error) {
	if !l.isAccepted {
		l.isAccepted = true
		return l.conn, nil
	}
	<-l.closed
	return nil, net.ErrClosed
}

func (l *connListener) Close() error   { return nil }
func (l *connListener) Addr() net.Addr { return l.conn.LocalAddr() }
