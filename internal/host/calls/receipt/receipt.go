// Package receipt finds out whether a process in a sandbox has closed its connection without reading a message, which is the
// answer to its call or the request to its server.
//
// Its kernel resets a TCP connection that is closed with unread bytes, and loopback delivers the reset before close returns.
// A process may also act on the head of a message and leave the rest unread. So the first part of a long message goes alone,
// and the rest once that has been read. See journal/bugs/retry-after-an-unread-answer.md.
package receipt

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// bufferBytes is at most the size of the first read of botocore, and of the common HTTP servers. It is below that of
	// net/http's first write of a longer answer.
	bufferBytes = 4095
	// maxCheckGap is the time from a check to a close after which the reader may have timed out on the rest, in a pause of the host.
	maxCheckGap = 250 * time.Millisecond
	// The delay between the checks for a read grows by a quarter each time.
	minCheckDelay, maxCheckDelay = 50 * time.Microsecond, 10 * time.Millisecond
)

// UnreadCounter returns how many bytes wait in the socket at the other end of conn. Its error is io.EOF if that socket is gone.
type UnreadCounter func(conn syscall.Conn) (byteCount int, err error)

// Receipt belongs to one message. It is safe for concurrent use, and nil is the receipt of a process that reads its message.
type Receipt struct {
	conn        io.Writer
	countUnread UnreadCounter

	mu sync.Mutex
	// isFinal is set once isUnread no longer changes.
	isFinal, isUnread bool
	// readsWholeBody is set for an SDK that returns an answer only after its last byte.
	readsWholeBody bool
	// firstPartBytes is a length that the reader cannot act on while it leaves some of it unread, or zero. Without either
	// field, a process may reset a connection after it has used the message.
	firstPartBytes int
	// writtenBytes is the length of the first write, or zero.
	writtenBytes int
	// checkedAt is zero unless a rest is held back. It is the time of the first write, or of the last check that found it unread.
	checkedAt time.Time
}

// New returns the receipt of the answer to the next request on conn. countUnread may be nil.
func New(conn io.Writer, countUnread UnreadCounter) *Receipt {
	return &Receipt{conn: conn, countUnread: countUnread}
}

// NewForRequest returns the receipt of a request to the server at the other end of conn.
func NewForRequest(conn io.Writer, countUnread UnreadCounter) *Receipt {
	return &Receipt{conn: conn, countUnread: countUnread, firstPartBytes: bufferBytes}
}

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

// SetClient must precede the response. hasSDKID tells an SDK that gives each call an ID, and so its handler's retry a new one.
func (r *Receipt) SetClient(userAgent string, hasSDKID bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch _, isTCP := r.conn.(*net.TCPConn); {
	case !isTCP:
	case strings.Contains(userAgent, "aws-sdk-js/") || strings.Contains(userAgent, "aws-sdk-go-v2/"):
		r.readsWholeBody = true
	case strings.Contains(userAgent, "Botocore/"):
		r.firstPartBytes = bufferBytes
	case hasSDKID: // Some abort every connection, so only a reset before the rest has been sent proves anything.
		r.firstPartBytes = 1
	}
}

// Write sends the message. Its calls must not overlap.
func (r *Receipt) Write(data []byte) (int, error) {
	byteCount, mustWait, err := r.writeFirstPart(data)
	if err != nil || byteCount == len(data) {
		return byteCount, err
	} else if mustWait {
		r.waitForRead()
		r.Finish()
	}
	restCount, err := r.conn.Write(data[byteCount:])
	return byteCount + restCount, err
}

// writeFirstPart writes nothing after the first call, or if the message needs no first part. That part fits into the socket.
func (r *Receipt) writeFirstPart(data []byte) (byteCount int, mustWait bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.writtenBytes == 0 && r.isUnreadLocked() {
		r.isFinal, r.isUnread = true, true
	}
	if r.writtenBytes == 0 && r.firstPartBytes > 0 {
		if len(data) > r.firstPartBytes {
			data, r.checkedAt = data[:r.firstPartBytes], time.Now()
		}
		byteCount, err = r.conn.Write(data)
	}
	if r.writtenBytes == 0 {
		r.writtenBytes = len(data)
	}
	return byteCount, r.firstPartBytes > 0 && !r.isFinal, err
}

// waitForRead returns once the peer has read some of the first part, or the connection has ended, or nothing can tell.
func (r *Receipt) waitForRead() {
	socket, isSocket := r.conn.(syscall.Conn)
	for delay := minCheckDelay; isSocket && r.countUnread != nil; delay = min(delay*5/4, maxCheckDelay) {
		time.Sleep(delay)
		// A socket is gone a moment before its reset arrives.
		checkedAt := time.Now()
		unreadBytes, err := r.countUnread(socket)
		if !errors.Is(err, io.EOF) && (err != nil || unreadBytes < r.writtenBytes) || IsClosed(r.conn) {
			return
		}
		r.mu.Lock()
		r.checkedAt = checkedAt
		r.mu.Unlock()
	}
}

// IsPending reports whether the server must leave it to the client to end the connection, because a reset would make IsUnread true.
func (r *Receipt) IsPending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isPendingLocked()
}

func (r *Receipt) isPendingLocked() bool {
	return !r.isFinal && r.writtenBytes > 0 && (r.readsWholeBody || r.firstPartBytes > 0)
}

// IsUnread reports whether the process is known to have closed the connection without the message, before or after that was written.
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
	case !r.isFinal && r.writtenBytes == 0:
		return IsClosed(r.conn)
	case r.isPendingLocked():
		events, _ := pollEvents(r.conn, unix.POLLRDHUP) // A connection that the host has closed proves nothing.
		// A FIN acknowledges all that its socket has received. Later bytes get their reset only once that close has finished.
		return events&^unix.POLLRDHUP != 0 || events != 0 && (r.mayHaveAwaitedRest() || hasUnacknowledgedBytes(r.conn))
	default:
		return r.isUnread
	}
}

// mayHaveAwaitedRest reports whether a reader that has closed after the first part has probably timed out. One that wants only
// the status closes at once.
func (r *Receipt) mayHaveAwaitedRest() bool {
	return !r.checkedAt.IsZero() && (r.firstPartBytes == 1 || time.Since(r.checkedAt)-getTimeSinceLastSegment(r.conn) > maxCheckGap)
}

// getTimeSinceLastSegment dates the peer's FIN, however late the host looks.
func getTimeSinceLastSegment(conn io.Writer) (elapsed time.Duration) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		raw, _ := socket.SyscallConn() // fails only for a nil connection
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO); err == nil {
				elapsed = time.Duration(info.Last_ack_recv) * time.Millisecond
			}
		})
	}
	return elapsed
}

// Finish makes IsUnread final. It must precede the next request on the connection, and the connection's Close.
func (r *Receipt) Finish() {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.isFinal, r.isUnread = true, r.isUnreadLocked()
	}
}

// MarkRead makes IsUnread false for good, because the process has replied.
func (r *Receipt) MarkRead() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFinal, r.isUnread = true, false
}

// IsClosed reports whether either end has closed conn, also if its reader has not noticed that yet.
func IsClosed(conn io.Writer) bool {
	events, err := pollEvents(conn, unix.POLLRDHUP)
	return err != nil || events != 0
}

func hasUnacknowledgedBytes(conn io.Writer) bool {
	var byteCount int
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		raw, _ := socket.SyscallConn() // fails only for a nil connection
		_ = raw.Control(func(fd uintptr) { byteCount, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return byteCount > 0
}

// pollEvents also returns POLLERR and POLLHUP. While the server's end is open, only a reset causes those on a TCP connection.
func pollEvents(conn io.Writer, events int16) (int16, error) {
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
