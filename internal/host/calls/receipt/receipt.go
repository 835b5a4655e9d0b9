// Package receipt finds out whether a process in a sandbox has closed its connection without a message, which is the answer to
// its call (answer.go) or the request to its server (request.go).
//
// Its kernel resets a TCP connection that is closed with unread bytes, and loopback delivers the reset before close returns.
// A FIN instead shows that the process has read all bytes that the FIN acknowledges.
package receipt

import (
	"errors"
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// Network is the network namespace of a sandbox.
type Network interface {
	// CountUnreadBytes returns how many bytes wait in the socket at the other end of conn. Its error is io.EOF if that socket is gone.
	CountUnreadBytes(conn syscall.Conn) (byteCount int, err error)
	// CountAborts returns a number that grows when a socket without unread bytes resets its connection.
	CountAborts() (uint64, error)
	// OpenDiagSocket returns a non-blocking NETLINK_SOCK_DIAG descriptor, which the caller owns.
	OpenDiagSocket() (fd int, err error)
}

// IsClosed reports whether either end has closed conn, also if its reader has not noticed that yet.
func IsClosed(conn io.Writer) bool {
	hasFIN, hasReset, err := pollClosure(conn)
	return err != nil || hasFIN || hasReset
}

// pollClosure requires that the host has not shut conn down. hasFIN is false after a reset.
func pollClosure(conn io.Writer) (hasFIN, hasReset bool, err error) {
	state := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err = controlSocket(conn, func(fd int) {
		state[0].Fd = int32(fd)
		for _, err := unix.Poll(state, 0); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(state, 0)
		}
	})
	return state[0].Revents == unix.POLLRDHUP, state[0].Revents&^unix.POLLRDHUP != 0, err
}

// getTCPInfo returns zeros unless conn is an open TCP socket.
func getTCPInfo(conn io.Writer) *unix.TCPInfo {
	result := &unix.TCPInfo{}
	_ = controlSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO); err == nil {
			result = info
		}
	})
	return result
}

// controlSocket does nothing unless conn is a socket.
func controlSocket(conn io.Writer, control func(fd int)) error {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return nil
	}
	raw, _ := socket.SyscallConn() // fails only for a nil connection
	return raw.Control(func(fd uintptr) { control(int(fd)) })
}
