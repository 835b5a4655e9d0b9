package network

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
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
	n.openLoopbackWindow()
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

// The initial windows of loopback hold a whole response, in segments of any size and of 64 KiB.
const initialSendSegments, initialReceiveSegments = 16 << 10, 128

// openLoopbackWindow makes a write to localhost arrive before it returns, without slow start, pacing or delayed acknowledgements.
// The namespace keeps that for life. After an error, connections are ordinary ones.
func (n *Network) openLoopbackWindow() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.namespace == nil || n.namespace.hasOpenWindow {
		return
	}
	n.namespace.hasOpenWindow = true
	err := n.namespace.run(func() error {
		return netlink.RouteReplace(&netlink.Route{
			LinkIndex: loopback.Index, Dst: convertAddress(localhost).IPNet, Src: localhost.AsSlice(),
			Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, Protocol: unix.RTPROT_KERNEL,
			InitCwnd: initialSendSegments, InitRwnd: initialReceiveSegments, QuickACK: 1, Congctl: "reno",
		})
	})
	if err != nil {
		n.pool.logger.Warn("cannot set the windows of a sandbox's loopback route", "error", err)
	}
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

// unreadBytesOffset is in struct inet_diag_msg.
const unreadBytesOffset = 56

// CountUnreadBytes implements receipt.Network.
func (n *Network) CountUnreadBytes(conn syscall.Conn) (byteCount int, err error) {
	var addresses [2]*net.TCPAddr
	err = getRawConn(conn).Control(func(fd uintptr) {
		for index, getAddress := range []func(int) (unix.Sockaddr, error){unix.Getsockname, unix.Getpeername} {
			if address, _ := getAddress(int(fd)); address != nil { // A connection that has been reset has no peer.
				if inet, isIPv4 := address.(*unix.SockaddrInet4); isIPv4 {
					addresses[index] = &net.TCPAddr{IP: inet.Addr[:], Port: inet.Port}
				}
			}
		}
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	host, peer := addresses[0], addresses[1]
	if err != nil || host == nil || peer == nil || n.namespace == nil {
		return 0, net.ErrClosed
	}
	err = n.namespace.run(func() error {
		count, err := querySocketField(peer, host, unreadBytesOffset)
		if byteCount = int(count); errors.Is(err, unix.ENOENT) {
			// A kernel without tcp_diag gives this error for every socket.
			if _, err = findSocketInode(host, peer); err == nil {
				return io.EOF
			}
		}
		return err
	})
	return byteCount, err
}

// maxStatisticsBytes is twice the length of the two lines of TcpExt in /proc/net/netstat.
const maxStatisticsBytes = 8 << 10

// CountAborts implements receipt.Network. TCPAbortOnData counts each close with SO_LINGER 0, and the data that reaches a closed socket.
// The file stays open, because each request to a server needs it.
func (n *Network) CountAborts() (uint64, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.namespace == nil {
		return 0, net.ErrClosed
	} else if n.namespace.statistics == nil {
		err := n.namespace.run(func() (err error) {
			n.namespace.statistics, err = os.Open("/proc/thread-self/net/netstat")
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	var buffer [maxStatisticsBytes]byte
	byteCount, err := n.namespace.statistics.ReadAt(buffer[:], 0)
	names, values, _ := bytes.Cut(buffer[:byteCount], []byte("\n"))
	precedingNames, _, isFound := bytes.Cut(names, []byte(" TCPAbortOnData "))
	index := 1 + bytes.Count(precedingNames, []byte(" "))
	if fields := bytes.SplitN(values, []byte(" "), index+2); isFound && len(fields) > index {
		return strconv.ParseUint(string(fields[index]), 10, 64)
	}
	return 0, errors.Join(errors.New("/proc/net/netstat has no TCPAbortOnData"), err)
}

// OpenDiagSocket implements receipt.Network.
func (n *Network) OpenDiagSocket() (fd int, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.namespace == nil {
		return -1, net.ErrClosed
	}
	err = n.namespace.run(func() (err error) {
		fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
		return err
	})
	return fd, err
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
