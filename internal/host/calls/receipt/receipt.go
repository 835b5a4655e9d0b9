// Package receipt finds out whether a client in a sandbox has closed its connection without reading the answer to its call.
//
// The client's kernel resets a TCP connection that is closed with unread bytes, and loopback delivers the reset before
// close returns. See journal/bugs/retry-after-an-unread-answer.md.
package receipt

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxBufferedBytes is below the size of the buffer into which Python reads the header of a response.
const maxBufferedBytes = 4096

// Receipt belongs to one request. It is safe for concurrent use, and nil is the receipt of a client that reads its answer.
type Receipt struct {
	mu sync.Mutex
	// conn is nil once isUnread is final.
	conn     net.Conn
	isUnread bool
	// readsWholeBody is set for an SDK that returns an answer only after its last byte, and isBuffered for one that returns
	// it after the header. Other clients may reset a connection after they have used the answer.
	readsWholeBody, isBuffered bool
	writeCount, byteCount      int
}

// New returns the receipt of the next request on conn.
func New(conn net.Conn) *Receipt { return &Receipt{conn: conn} }

type contextKey struct{}

// NewContext returns the context of the request of r.
func NewContext(ctx context.Context, r *Receipt) context.Context {
	return context.WithValue(ctx, contextKey{}, r)
}

// FromContext returns the argument of NewContext, or nil.
func FromContext(ctx context.Context) *Receipt {
	r, _ := ctx.Value(contextKey{}).(*Receipt)
	return r
}

// SetUserAgent must precede the response.
func (r *Receipt) SetUserAgent(userAgent string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isTCP := r.conn.(*net.TCPConn); isTCP {
		r.readsWholeBody = strings.Contains(userAgent, "aws-sdk-js/") || strings.Contains(userAgent, "aws-sdk-go-v2/")
		r.isBuffered = strings.Contains(userAgent, "Botocore/")
	}
}

// RecordWrite precedes each write of the final response.
func (r *Receipt) RecordWrite(byteCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.writeCount == 0 && r.isUnreadLocked() {
		r.conn, r.isUnread = nil, true
	}
	r.writeCount, r.byteCount = r.writeCount+1, r.byteCount+byteCount
}

// IsPending reports whether the server must leave it to the client to end the connection, because a reset would make IsUnread true.
func (r *Receipt) IsPending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isPendingLocked()
}

func (r *Receipt) isPendingLocked() bool {
	return r.conn != nil && r.writeCount > 0 && (r.readsWholeBody || r.isBuffered && r.writeCount == 1 && r.byteCount <= maxBufferedBytes)
}

// IsUnread reports whether the client is known to have given up on its request, before or after the response was written.
func (r *Receipt) IsUnread() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isUnreadLocked()
}

func (r *Receipt) isUnreadLocked() bool {
	switch {
	case r.conn != nil && r.writeCount == 0:
		return IsClosed(r.conn)
	case r.isPendingLocked():
		events, _ := pollEvents(r.conn, 0) // A connection that the host has closed proves nothing.
		return events != 0
	default:
		return r.isUnread
	}
}

// Finish makes IsUnread final. It must precede the next request on the connection, and the connection's Close.
func (r *Receipt) Finish() {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.conn, r.isUnread = nil, r.isUnreadLocked()
	}
}

// IsClosed reports whether either end has closed conn, also if its reader has not noticed that yet.
func IsClosed(conn net.Conn) bool {
	events, err := pollEvents(conn, unix.POLLRDHUP)
	return err != nil || events != 0
}

// pollEvents also returns POLLERR and POLLHUP. While the server's end is open, only a reset causes those on a TCP connection.
func pollEvents(conn net.Conn, events int16) (int16, error) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0, nil
	}
	raw, _ := socket.SyscallConn() // fails only for a nil connection
	state := []unix.PollFd{{Events: events}}
	err := raw.Control(func(fd uintptr) {
		state[0].Fd = int32(fd)
		for _, err := unix.Poll(state, 0); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(state, 0)
		}
	})
	return state[0].Revents, err
}
