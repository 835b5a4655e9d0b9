package receipt

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"
)

const (
	// firstPartBytes is at most the size of the first read of the common HTTP servers.
	firstPartBytes = 4095
	// The delay between the checks for a read grows by a quarter each time.
	minCheckDelay, maxCheckDelay = 50 * time.Microsecond, 10 * time.Millisecond
)

// Request is the receipt of the only request on a connection to a server. It is safe for concurrent use, and nil is the receipt
// of a server that reads its request.
//
// A server may act on the head of a request and leave the rest unread. So the first part of a long request goes alone, and the rest
// once that has been read. A server may also reset a connection that it has read, which only Network.CountAborts shows.
type Request struct {
	conn    io.Writer
	network Network

	mu sync.Mutex
	// isFinal is set once isUnread no longer changes.
	isFinal, isUnread bool
	// writtenBytes is the length of the first part, or zero before that is written.
	writtenBytes int
	// abortCount and abortCountErr are the results of Network.CountAborts before that write.
	abortCount    uint64
	abortCountErr error
}

// NewRequest returns the receipt of a request on conn, which the host has opened. Without a network, no reset proves anything.
func NewRequest(conn io.Writer, network Network) *Request {
	return &Request{conn: conn, network: network}
}

// Write sends the whole request.
func (r *Request) Write(data []byte) (int, error) {
	byteCount, err := r.writeFirstPart(data[:min(len(data), firstPartBytes)])
	if err != nil || byteCount == len(data) {
		return byteCount, err
	}
	r.waitForRead()
	r.Finish()
	restCount, err := r.conn.Write(data[byteCount:])
	return byteCount + restCount, err
}

// writeFirstPart does not block, because part fits into the socket.
func (r *Request) writeFirstPart(part []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.abortCount, r.abortCountErr = r.countAborts()
	if r.isUnreadLocked() {
		r.isFinal, r.isUnread = true, true
	}
	r.writtenBytes = len(part)
	return r.conn.Write(part)
}

func (r *Request) countAborts() (uint64, error) {
	if r.network == nil {
		return 0, errors.ErrUnsupported
	}
	return r.network.CountAborts()
}

// waitForRead returns once the server has read some of the first part, or the connection has ended, or nothing can tell.
func (r *Request) waitForRead() {
	socket, isSocket := r.conn.(syscall.Conn)
	for delay := minCheckDelay; isSocket && r.network != nil; delay = min(delay*5/4, maxCheckDelay) {
		time.Sleep(delay)
		// A socket is gone a moment before its reset arrives.
		unreadBytes, err := r.network.CountUnreadBytes(socket)
		if !errors.Is(err, io.EOF) && (err != nil || unreadBytes < firstPartBytes) || IsClosed(r.conn) {
			return
		}
	}
}

// IsUnread reports whether the server is known to have closed the connection without the request, before or after that was written.
func (r *Request) IsUnread() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isUnreadLocked()
}

func (r *Request) isUnreadLocked() bool {
	if r.isFinal {
		return r.isUnread
	} else if r.writtenBytes == 0 {
		return IsClosed(r.conn)
	}
	hasFIN, hasReset, _ := pollClosure(r.conn) // A connection that the host has closed proves nothing.
	if !hasFIN && !hasReset {
		return false
	}
	// The FIN and the SYN count as one byte each. A request that arrives after the FIN causes an abort.
	if info := getTCPInfo(r.conn); info.Bytes_received == 1 && info.Bytes_acked == 1 {
		return true
	} else if !hasReset || r.abortCountErr != nil {
		return false
	}
	abortCount, err := r.countAborts()
	return err == nil && abortCount == r.abortCount
}

// Finish makes IsUnread final. It must precede the connection's Close.
func (r *Request) Finish() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFinal, r.isUnread = true, r.isUnreadLocked()
}

// MarkRead makes IsUnread false for good, because the server has replied.
func (r *Request) MarkRead() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFinal, r.isUnread = true, false
}
