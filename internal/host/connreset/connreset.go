// Package connreset detects a local client that closes its TCP connection without reading all of a response. Its kernel
// then sends a reset, possibly long after the server has closed the connection, so a Watcher keeps the socket open.
package connreset

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Conn is a server's connection that carries one request.
type Conn struct {
	net.Conn
	watcher atomic.Pointer[Watcher]
}

type contextKey struct{}

// NewContext returns the context in which Watch finds conn.
func NewContext(ctx context.Context, conn *Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, conn)
}

// Close ends the response.
func (c *Conn) Close() error {
	if w := c.watcher.Swap(nil); w != nil {
		w.endResponse()
	}
	return c.Conn.Close()
}

// Watcher holds a duplicate of a connection's descriptor. It is safe for concurrent use.
type Watcher struct {
	responseEnded chan struct{}

	mu sync.Mutex
	// descriptor is negative once isReset is final.
	descriptor int
	isReset    bool
}

// Watch may be called once by the handler of a request. It returns nil if ctx has no socket. Otherwise Close must follow.
func Watch(ctx context.Context) (w *Watcher, err error) {
	if conn, hasConn := ctx.Value(contextKey{}).(*Conn); hasConn {
		if socket, isSocket := conn.Conn.(syscall.Conn); isSocket {
			w, err = newWatcher(socket)
			conn.watcher.Store(w)
		}
	}
	return w, err
}

func newWatcher(socket syscall.Conn) (*Watcher, error) {
	w := &Watcher{responseEnded: make(chan struct{})}
	var duplicateErr error
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { w.descriptor, duplicateErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if err = errors.Join(err, duplicateErr); err != nil {
		return nil, fmt.Errorf("duplicate the connection's descriptor: %w", err)
	}
	return w, nil
}

func (w *Watcher) endResponse() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A read or a write may have cleared the error of an earlier reset, but shutdown still fails.
	if w.descriptor >= 0 && unix.Shutdown(w.descriptor, unix.SHUT_WR) != nil {
		w.isReset = true
		w.closeLocked()
	}
	close(w.responseEnded)
}

// WaitForResponse reports whether the response has ended. It waits for that only if the client has closed the connection,
// because a client may read a large response after its next request.
func (w *Watcher) WaitForResponse(ctx context.Context) (hasEnded bool, err error) {
	w.mu.Lock()
	isInProgress := w.descriptor >= 0 && !w.hasResponseEnded() && w.pollLocked(unix.POLLRDHUP) == 0
	w.mu.Unlock()
	if isInProgress {
		return false, nil
	}
	select {
	case <-w.responseEnded:
		return true, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// PollReset reports whether a reset has arrived. It sets isFinal, and releases the descriptor, once both sides have closed.
func (w *Watcher) PollReset() (isReset, isFinal bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.descriptor >= 0 {
		events := w.pollLocked(0)
		if events == 0 {
			return false, false
		}
		// Only a reset ends a connection that the server has not closed.
		w.isReset = events&unix.POLLERR != 0 || !w.hasResponseEnded()
		w.closeLocked()
	}
	return w.isReset, true
}

func (w *Watcher) hasResponseEnded() bool {
	select {
	case <-w.responseEnded:
		return true
	default:
		return false
	}
}

// pollLocked also reports POLLERR and POLLHUP.
func (w *Watcher) pollLocked(events int16) int16 {
	for {
		state := []unix.PollFd{{Fd: int32(w.descriptor), Events: events}}
		if _, err := unix.Poll(state, 0); !errors.Is(err, unix.EINTR) {
			return state[0].Revents
		}
	}
}

// Close releases the descriptor, and makes the last result of PollReset final.
func (w *Watcher) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closeLocked()
}

func (w *Watcher) closeLocked() {
	if w.descriptor >= 0 {
		_ = unix.Close(w.descriptor) // releases the descriptor even if it fails
		w.descriptor = -1
	}
}
