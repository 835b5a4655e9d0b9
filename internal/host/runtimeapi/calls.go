package runtimeapi

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"

	"github.com/burst-runtime/burst/internal/host/calls/journal"
)

const (
	// callPrefix starts a request of Lambda's Invoke API, which shares the Runtime API's port so that no start pays
	// for another listener. Every request is longer than this.
	callPrefix = "POST /2015-"
	// maxCallerConnections replaces maxConnections in a sandbox that may call functions. An SDK opens one for
	// each call in parallel.
	maxCallerConnections = 256
	// maxCallHeaderBytes is several times a signature, a client context and a trace header together.
	maxCallHeaderBytes = 16 << 10
)

// CallEnvironment returns the variables that lead an AWS SDK's default Lambda client to Invocation.Calls. An SDK
// signs every request, so it needs a key, which nothing checks.
func CallEnvironment() map[string]string {
	return map[string]string{"AWS_ENDPOINT_URL_LAMBDA": "http://" + Address, "AWS_ACCESS_KEY_ID": "burst", "AWS_SECRET_ACCESS_KEY": "unchecked"}
}

func startsWithCall(reader *bufio.Reader) bool {
	prefix, _ := reader.Peek(len(callPrefix)) // after an error, the parser gets it too
	return string(prefix) == callPrefix
}

// serveCalls gives the rest of a connection to net/http's server, which notices a client that stops waiting.
// It returns when the connection is closed, which is after one call: a client with one pool would otherwise send
// Runtime API requests to that server.
func (s *Session) serveCalls(conn net.Conn, reader *bufio.Reader) {
	buffered, _ := reader.Peek(reader.Buffered()) // cannot fail
	listener := &connListener{conn: resumedConn{conn, io.MultiReader(bytes.NewReader(buffered), conn)}, closed: make(chan struct{})}
	server := http.Server{Handler: http.HandlerFunc(s.serveCall), MaxHeaderBytes: maxCallHeaderBytes, ConnState: func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(listener.closed)
		}
	}}
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return journal.WithHistory(ctx, &s.callHistory) }
	server.SetKeepAlivesEnabled(false)
	_ = server.Serve(listener) // always net.ErrClosed
}

func (s *Session) serveCall(w http.ResponseWriter, r *http.Request) {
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

// resumedConn is a connection whose first bytes have been read already.
type resumedConn struct {
	net.Conn
	reader io.Reader
}

func (c resumedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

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
