package receipt

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Linux multicasts a struct inet_diag_msg for each TCP socket that it destroys, which "ss --events" prints. Unlike a query, that
// cannot miss the last read before a close.

const (
	// destroyGroups has the bits of SKNLGRP_INET_TCP_DESTROY and SKNLGRP_INET6_TCP_DESTROY.
	destroyGroups = 1<<0 | 1<<2
	// These are positions in struct inet_diag_msg, which attributes follow.
	localPortOffset, remotePortOffset, unreadBytesOffset, attributesOffset = 4, 6, 56, 72
	// infoAttribute is INET_DIAG_INFO, a struct tcp_info.
	infoAttribute       = 2
	receivedBytesOffset = int(unsafe.Offsetof(unix.TCPInfo{}.Bytes_received))
	// reportTimeout bounds the wait on a kernel without tcp_diag. A work queue otherwise sends the report at once.
	reportTimeout = 2 * time.Second
)

// errAborted means that the socket has been closed with SO_LINGER 0 and no unread bytes, which clears its counters.
var errAborted = errors.New("the socket has aborted its connection")

// closeReport receives the report on the socket at the other end of a connection.
type closeReport struct {
	socket   *os.File
	hostPort uint16
}

// subscribeToClose must precede that close.
func subscribeToClose(network Network, conn *net.TCPConn) (*closeReport, error) {
	fd, err := network.OpenDiagSocket()
	if err != nil {
		return nil, err
	}
	// The reports on other ports would fill the queue.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: unix.NLMSG_HDRLEN + localPortOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(conn.RemoteAddr().(*net.TCPAddr).Port), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	err = errors.Join(
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: destroyGroups}),
	)
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	return &closeReport{os.NewFile(uintptr(fd), "sock_diag"), uint16(conn.LocalAddr().(*net.TCPAddr).Port)}, nil
}

// waitForReadPosition follows a reset. It returns how many bytes the peer has read from the connection.
func (r *closeReport) waitForReadPosition() (uint64, error) {
	_ = r.socket.SetReadDeadline(time.Now().Add(reportTimeout)) // after an error, the read fails too
	for buffer := make([]byte, os.Getpagesize()); ; {
		byteCount, err := r.socket.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) { // The host may have been paused, and Read then does not look.
			_ = controlSocket(r.socket, func(fd int) { byteCount, err = unix.Read(fd, buffer) })
		}
		if err != nil {
			return 0, err
		}
		message := buffer[unix.NLMSG_HDRLEN:byteCount]
		remotePort := binary.BigEndian.Uint16(message[remotePortOffset:])
		if remotePort == 0 {
			return 0, errAborted
		}
		attributes, err := nl.ParseRouteAttrAsMap(message[attributesOffset:])
		if err != nil {
			return 0, err
		} else if info := attributes[infoAttribute].Value; remotePort == r.hostPort && len(info) >= receivedBytesOffset+8 {
			return binary.NativeEndian.Uint64(info[receivedBytesOffset:]) - uint64(binary.NativeEndian.Uint32(message[unreadBytesOffset:])), nil
		}
	}
}
