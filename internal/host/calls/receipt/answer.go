package receipt

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minWriteBytes exceeds the buffer of a client that wants only the head of an answer, which is 128 KiB in Python 3.14.
	minWriteBytes = 256 << 10
	// minTimeout is the shortest timeout of a read that the rules allow for.
	minTimeout = 100 * time.Millisecond
	// botocoreReadBytes is at most the size of botocore's first read.
	botocoreReadBytes = 4096
)

type clientKind int

const (
	// unknownClient sends no ID, so its calls have one request ID whether or not it has read their answers.
	unknownClient clientKind = iota
	// collectingClient returns an answer only after its last byte, and does not reset a connection after that.
	collectingClient
	// botocoreClient returns after the head, and otherClient may also reset a connection whose answer it has read.
	botocoreClient
	otherClient
)

// Answer is the receipt of the answer to a call. It is safe for concurrent use, and nil is the receipt of a client that reads its answer.
//
// A read times out only on an empty socket. A client that has given up has thus read exactly the bytes of the host's first few
// writes, or none, even if more have arrived before its close. One that has no use for the rest stops within a write, because each
// but the last is longer than its buffer. The kernel reports that position (closereport.go). A reader of a prefix can also stop at the end
// of a write, so that counts only if the host has then stalled for long enough, and is ambiguous even then (HasReadPrefix).
// See journal/bugs/retry-after-an-unread-answer.md.
type Answer struct {
	conn    net.Conn
	network Network
	// buffer holds the bytes of Write that no write has taken.
	buffer []byte

	mu     sync.Mutex
	client clientKind
	// isFinal is set once isUnread no longer changes.
	isFinal, isUnread bool
	// boundaries holds the positions in the connection's stream at which the answer begins, and at which each write has ended.
	boundaries []uint64
	// stalls holds those of them that neither a write nor a FIN has followed within minTimeout. lastWriteAt precedes the last write.
	stalls      []uint64
	lastWriteAt time.Time
	getTime     func() time.Time
	// isComplete is set if the last of those is the end of the answer.
	isComplete bool
	// hasReadPart is set once the client is known to have read a byte of the answer before its close.
	hasReadPart bool
	// report is nil unless a reset can follow the use of the answer.
	report *closeReport
}

// NewAnswer returns the receipt of the answer to the next request on conn, which the host has accepted. network may be nil.
func NewAnswer(conn net.Conn, network Network) *Answer {
	return &Answer{conn: conn, network: network, getTime: time.Now}
}

type contextKey struct{}

// NewContext returns the context of the request of a.
func NewContext(ctx context.Context, a *Answer) context.Context {
	return context.WithValue(ctx, contextKey{}, a)
}

// FromContext returns the argument of NewContext, or nil.
func FromContext(ctx context.Context) *Answer {
	a, _ := ctx.Value(contextKey{}).(*Answer)
	return a
}

// SetClient must precede the response. hasSDKID tells an SDK that gives each call an ID, and so its handler's retry a new one.
func (a *Answer) SetClient(userAgent string, hasSDKID bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch _, isTCP := a.conn.(*net.TCPConn); {
	case !isTCP:
	case strings.Contains(userAgent, "aws-sdk-js/") || strings.Contains(userAgent, "aws-sdk-go-v2/"):
		a.client = collectingClient
	case strings.Contains(userAgent, "Botocore/"):
		a.client = botocoreClient
	case hasSDKID:
		a.client = otherClient
	}
}

// Write holds back at least the last byte until Flush. Calls of the two must not overlap.
func (a *Answer) Write(data []byte) (int, error) {
	if a.buffer = append(a.buffer, data...); len(a.buffer) <= minWriteBytes {
		return len(data), nil
	}
	last := len(a.buffer) - 1
	if err := a.send(a.buffer[:last], false); err != nil {
		a.buffer = nil
		return 0, err
	}
	a.buffer = append(a.buffer[:0], a.buffer[last])
	return len(data), nil
}

// Flush sends the rest of the answer. isLast is false if the host has aborted it.
func (a *Answer) Flush(isLast bool) error {
	rest := a.buffer
	if a.buffer = nil; len(rest) == 0 {
		return nil
	}
	return a.send(rest, isLast)
}

func (a *Answer) send(data []byte, isLast bool) (err error) {
	conn, isTCP := a.conn.(*net.TCPConn)
	if a.beginAnswer(conn, len(data)); !isTCP {
		_, err = a.conn.Write(data)
		return err
	}
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	waitErr := raw.Write(func(fd uintptr) (isDone bool) {
		a.mu.Lock()
		defer a.mu.Unlock()
		for len(data) > 0 && (err == nil || errors.Is(err, unix.EINTR) || errors.Is(err, unix.EAGAIN)) {
			if hasFIN, _, _ := pollClosure(a.conn); hasFIN { // The reset that this write causes would hide it.
				a.finishLocked(a.isUnreadLocked())
			}
			var byteCount int
			startedAt := a.getTime()
			if byteCount, err = unix.SendmsgN(int(fd), data, nil, nil, unix.MSG_NOSIGNAL); errors.Is(err, unix.EAGAIN) {
				return false
			} else if err == nil {
				a.stalls, a.lastWriteAt, data = a.listStallsLocked(), startedAt, data[byteCount:]
				a.boundaries, a.isComplete = append(a.boundaries, a.getEndLocked()+uint64(byteCount)), isLast && len(data) == 0
			}
		}
		return true
	})
	return errors.Join(waitErr, err)
}

// beginAnswer has an effect only before the first write, whose length is byteCount.
func (a *Answer) beginAnswer(conn *net.TCPConn, byteCount int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.boundaries != nil {
		return
	}
	if !a.isFinal && a.network != nil && (a.client == otherClient || a.client == botocoreClient && byteCount > botocoreReadBytes) {
		a.report, _ = subscribeToClose(a.network, conn) // Without a report, a reset proves nothing.
	}
	if a.isUnreadLocked() {
		a.finishLocked(true)
	}
	info := getTCPInfo(a.conn)
	a.boundaries = []uint64{info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes)}
}

// listStallsLocked includes the beginning of the answer. A stall ends at the client's FIN, which the kernel dates however late the host looks.
func (a *Answer) listStallsLocked() []uint64 {
	endedAt := a.getTime()
	if hasFIN, _, _ := pollClosure(a.conn); hasFIN {
		endedAt = endedAt.Add(-time.Duration(getTCPInfo(a.conn).Last_ack_recv) * time.Millisecond)
	}
	if a.lastWriteAt.IsZero() || endedAt.Sub(a.lastWriteAt) >= minTimeout {
		return append(slices.Clip(a.stalls), a.getEndLocked())
	}
	return a.stalls
}

func (a *Answer) getEndLocked() uint64 { return a.boundaries[len(a.boundaries)-1] }

// IsPending reports whether the server must leave it to the client to end the connection, because a reset could make IsUnread true.
func (a *Answer) IsPending() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return !a.isFinal && a.boundaries != nil && a.client != unknownClient
}

// IsUnread reports whether the client is known to have given up on the answer, before or after that was written.
func (a *Answer) IsUnread() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.isUnreadLocked()
}

func (a *Answer) isUnreadLocked() bool {
	switch {
	case a.isFinal:
		return a.isUnread
	case a.boundaries == nil:
		return IsClosed(a.conn)
	case a.client == unknownClient:
		return false
	}
	switch hasFIN, hasReset, _ := pollClosure(a.conn); { // A connection that the host has closed proves nothing.
	case hasFIN:
		return a.hasGivenUpAtLocked(getTCPInfo(a.conn).Bytes_acked)
	case !hasReset:
		return false
	case a.client == collectingClient || a.client == botocoreClient && a.getEndLocked()-a.boundaries[0] <= botocoreReadBytes:
		return true
	case a.report == nil:
		return false
	}
	position, err := a.report.waitForReadPosition()
	if errors.Is(err, errAborted) {
		position, err = a.getEndLocked()-uint64(getTCPInfo(a.conn).Notsent_bytes), nil
	}
	a.finishLocked(err == nil && a.hasGivenUpAtLocked(position))
	return a.isUnread
}

// hasGivenUpAtLocked takes the position in the stream up to which a client has read before its close.
func (a *Answer) hasGivenUpAtLocked(position uint64) bool {
	a.hasReadPart = position > a.boundaries[0]
	hasReadAll := a.isComplete && position >= a.getEndLocked()
	return !hasReadAll && (a.client == collectingClient || slices.Contains(a.listStallsLocked(), position))
}

// MayUsePrefix reports whether the client can act on a part of the answer, and gives the next identical call a new request ID.
func (a *Answer) MayUsePrefix() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.client == botocoreClient || a.client == otherClient
}

// HasReadPrefix requires that IsUnread has returned true. It reports whether the client may instead have read all that it needs.
func (a *Answer) HasReadPrefix() bool {
	if !a.MayUsePrefix() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.hasReadPart
}

// Finish makes IsUnread final. It must precede the next request on the connection, and the connection's Close.
func (a *Answer) Finish() {
	if a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.finishLocked(a.isUnreadLocked())
	}
}

func (a *Answer) finishLocked(isUnread bool) {
	if a.isFinal, a.isUnread = true, isUnread; a.report != nil {
		a.report.socket.Close()
		a.report = nil
	}
}
