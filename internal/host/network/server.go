package network

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SetServerPort keeps the attempts of Connect out of the notices about denied egress.
func (n *Network) SetServerPort(port uint16) {
	n.hooks.notices.mu.Lock()
	defer n.hooks.notices.mu.Unlock()
	n.hooks.notices.ignoredMessage = describeDenial(n.allowlist.describeAddress(netip.AddrPortFrom(localhost, port)))
}

// Connect opens a TCP connection to a port of the sandbox's own loopback address. It fails with ECONNREFUSED unless that is open.
func (n *Network) Connect(port uint16) (*os.File, error) {
	fd, err := n.OpenSocket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	// A server that closes with unread input discards what it has not sent, so the window should hold a whole response.
	// Without CAP_NET_ADMIN in the initial user namespace, the kernel goes on sizing the buffer.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, maxBufferBytes)
	err = unix.Connect(fd, &unix.SockaddrInet4{Addr: localhost.As4(), Port: int(port)})
	conn := os.NewFile(uintptr(fd), "the server's port")
	raw, _ := conn.SyscallConn() // fails only for a nil file
	if errors.Is(err, unix.EINPROGRESS) {
		_ = raw.Write(func(fd uintptr) bool {
			err = getConnectResult(int(fd), port)
			return !errors.Is(err, unix.ENOTCONN)
		})
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("connect to port %d: %w", port, err)
	}
	return conn, nil
}

// getConnectResult returns ENOTCONN while the handshake goes on.
func getConnectResult(fd int, port uint16) error {
	if errno, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); errno != 0 {
		return unix.Errno(errno)
	}
	local, _ := unix.Getsockname(fd)
	if address, isIPv4 := local.(*unix.SockaddrInet4); isIPv4 && address.Port == int(port) {
		return unix.ECONNREFUSED // The socket has connected to itself.
	}
	_, err := unix.Getpeername(fd)
	return err
}

// IsListening reports whether a TCP socket listens on port. Unlike Connect, it leaves no trace in the server, but it takes milliseconds.
func (n *Network) IsListening(port uint16) (isListening bool, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.namespace == nil {
		return false, nil
	}
	err = n.namespace.run(func() error {
		thread, err := procfs.NewFS("/proc/thread-self")
		if err != nil {
			return err
		}
		for _, listSockets := range []func() (procfs.NetTCP, error){thread.NetTCP, thread.NetTCP6} { //nolint:staticcheck // Netlink needs a module that a kernel may lack.
			sockets, err := listSockets()
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // A kernel may lack IPv6.
				return err
			}
			for _, socket := range sockets {
				isListening = isListening || socket.St == unix.BPF_TCP_LISTEN && socket.LocalPort == uint64(port)
			}
		}
		return nil
	})
	return isListening, err
}
