package network

import (
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A handler's timers run on while this process is paused and forwards nothing. The kernel records when bytes arrived
// and when the sandbox closed its socket, which shows whether it gave up on bytes that were waiting here.
// See journal/errors-after-a-host-pause.md.

// minRelayDelay is twice the coarsest resolution of those times.
const minRelayDelay = 20 * time.Millisecond

// delayDetector watches one connection. It inspects bytes before the relay reads them, so that
// a caller of inspectAll finds either the bytes or the verdict on them.
type delayDetector struct {
	inner, outer *net.TCPConn
	// onAbandoned reports that the sandbox has given up on delayed bytes.
	onAbandoned func()

	mu sync.Mutex
	// waitingSince has the sources for which the relay waits. Bytes that it leaves unread for a slow receiver are not delayed.
	waitingSince map[*net.TCPConn]time.Time
	// hasLateReply is set if the connection's latest bytes came from the server and were delayed.
	hasLateReply bool
}

// waitReadable returns when a read of source would not block.
func (d *delayDetector) waitReadable(source *net.TCPConn) error {
	d.setWaitingSince(source, time.Now())
	defer d.setWaitingSince(source, time.Time{})
	return getRawConn(source).Read(func(fd uintptr) bool { return d.inspect(source, int(fd)) })
}

func (d *delayDetector) setWaitingSince(source *net.TCPConn, since time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waitingSince[source] = since
}

func (d *delayDetector) inspectAll() {
	for _, source := range []*net.TCPConn{d.outer, d.inner} {
		_ = getRawConn(source).Control(func(fd uintptr) { d.inspect(source, int(fd)) }) // fails once it is closed
	}
}

func (d *delayDetector) inspect(source *net.TCPConn, descriptor int) (isReadable bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	events := pollDescriptor(descriptor)
	// A socket that is closed with unread bytes, or gets bytes afterwards, sends a reset.
	if source == d.inner && events&unix.POLLERR != 0 && d.hasLateReply {
		d.hasLateReply = false
		d.onAbandoned()
	}
	since := d.waitingSince[source]
	if events == 0 || since.IsZero() {
		return events != 0
	}
	if byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ); byteCount == 0 {
		return true
	}
	delay := time.Since(since)
	if delay >= minRelayDelay {
		delay = min(delay, time.Duration(readTCPInfo(source).Last_data_recv)*time.Millisecond)
	}
	d.hasLateReply = source == d.outer && delay >= minRelayDelay
	if delay >= minRelayDelay {
		// The sandbox's FIN is its last acknowledgement.
		if info := readTCPInfo(d.inner); info.State == unix.BPF_TCP_CLOSE_WAIT && delay-time.Duration(info.Last_ack_recv)*time.Millisecond >= minRelayDelay {
			d.onAbandoned()
		}
	}
	return true
}

// pollDescriptor does not clear the socket's error, as a read would.
func pollDescriptor(descriptor int) (events int16) {
	for {
		state := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		if _, err := unix.Poll(state, 0); err == nil {
			return state[0].Revents
		} else if !errors.Is(err, unix.EINTR) {
			return unix.POLLIN // the read waits instead
		}
	}
}

// readTCPInfo gives a connection that has been closed the state BPF_TCP_CLOSE.
func readTCPInfo(conn *net.TCPConn) *unix.TCPInfo {
	result := &unix.TCPInfo{State: unix.BPF_TCP_CLOSE}
	_ = getRawConn(conn).Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO); err == nil {
			result = info
		}
	})
	return result
}

// HasAbandonedDelayedBytes reports whether the sandbox has closed a connection, at since or later, whose
// request or reply this process had failed to forward in time.
func (n *Network) HasAbandonedDelayedBytes(since time.Time) bool {
	f := n.openedForwarder.Load()
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for c := range f.connections {
		c.delays.inspectAll()
	}
	abandonedAt := f.abandonedAt.Load()
	return abandonedAt != nil && !abandonedAt.Before(since)
}
