package network

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// orphanSendBufferBytes exceeds all that a sandbox's socket and the host's two can have queued.
const orphanSendBufferBytes = 64 << 20

// connection joins a socket of the sandbox, which is the peer of inner, to the server, which is the peer of outer.
type connection struct {
	inner, outer *net.TCPConn
	// innerRelay and outerRelay wrap inner and outer.
	innerRelay, outerRelay *relaySocket
	releaseSlot            func()

	orphanOnce sync.Once
	isOrphaned chan struct{} // closed by orphan

	// Only forwarder.pollOptions uses the remaining fields. These two describe the sandbox's socket.
	socketInode   uint32
	optionsReadAt time.Time
	// These describe outer at the latest poll.
	appliedKeepAlive net.KeepAliveConfig
	hadPendingBytes  bool
	ackedByteCount   uint64
	progressAt       time.Time
	stallTime        time.Duration
}

// orphan is for a connection whose socket the sandbox has closed. The remaining bytes move to the send
// buffer of outer, which is then closed. The kernel delivers them at the server's pace, as it does
// after the exit of a process, and needs neither the namespace nor this process for that.
func (c *connection) orphan() {
	c.orphanOnce.Do(func() {
		_ = setSocketOption(c.outer, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, orphanSendBufferBytes) // fails only once it is closed
		_ = c.inner.SetReadDeadline(time.Now().Add(drainTimeout))
		c.outerRelay.writeTimeout.CompareAndSwap(0, int64(drainTimeout))
		c.releaseSlot()
		close(c.isOrphaned)
	})
}

// relay returns when both streams have ended, or the sandbox's has and the connection is orphaned.
// expandReceiveBuffer lets the sandbox's socket accept the rest of a reply without a read.
func (c *connection) relay(waitForLease func() error, expandReceiveBuffer func()) {
	inner, outer := c.innerRelay, c.outerRelay
	var discarding sync.WaitGroup
	defer discarding.Wait()
	isDiscardingRequests := make(chan struct{})
	copyOrAbort := func(destination, source *relaySocket) {
		switch err := copyStream(destination, source, waitForLease); {
		case errors.Is(err, errDestinationClosed):
			// The other direction still delivers what destination had sent.
			discarding.Go(source.discardInput)
			if source == inner {
				expandReceiveBuffer()
				close(isDiscardingRequests)
			}
		case err != nil && !errors.Is(err, net.ErrClosed):
			if source == outer && errors.Is(err, errSourceFailed) {
				// The host has acknowledged these bytes, so a plain process could read them before the error.
				// A sender gets the error at once, even if that discards some of them.
				expandReceiveBuffer()
				inner.flushOutput(c.isOrphaned, isDiscardingRequests)
			}
			c.abort()
		}
	}
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		copyOrAbort(inner, outer)
	}()
	copyOrAbort(outer, inner)
	select {
	case <-replied:
	case <-c.isOrphaned:
	}
	c.inner.Close()
	c.outer.Close()
	<-replied
}

// abort resets both sockets: a truncated stream must not look complete.
func (c *connection) abort() {
	_ = c.outer.SetLinger(0) // relay may close outer as soon as inner is closed
	c.innerRelay.recordWrite()
	reset(c.inner)
	c.innerRelay.recordWrite()
	c.outer.Close()
}

// isClosedBySandbox tells a closed socket from one that is only shut down for writing, although both send
// the same FIN. It must run inside the namespace.
func (c *connection) isClosedBySandbox() bool {
	if readTCPInfo(c.inner).State == unix.BPF_TCP_CLOSE {
		return true
	}
	host, client := c.inner.LocalAddr().(*net.TCPAddr), c.inner.RemoteAddr().(*net.TCPAddr)
	inode, err := findSocketInode(client, host)
	if errors.Is(err, unix.ENOENT) {
		// A kernel without tcp_diag gives this error for every socket.
		_, err = findSocketInode(host, client)
	}
	return inode == 0 && err == nil
}

// socketQuery is struct inet_diag_req_v2.
type socketQuery []byte

func (q socketQuery) Len() int          { return len(q) }
func (q socketQuery) Serialize() []byte { return q }

// inodeOffset is in struct inet_diag_msg.
const inodeOffset = 68

// findSocketInode returns 0 for a TCP socket that no descriptor refers to.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	return querySocketField(local, remote, inodeOffset)
}

// querySandboxSocket returns a field of the peer of inner. It must run inside the namespace.
func (c *connection) querySandboxSocket(offset int) (uint32, error) {
	return querySocketField(c.inner.RemoteAddr().(*net.TCPAddr), c.inner.LocalAddr().(*net.TCPAddr), offset)
}

// querySocketField replaces netlink.SocketGet, which would visit every socket of the machine.
func querySocketField(local, remote *net.TCPAddr, offset int) (uint32, error) {
	const queryBytes = 56
	query := make(socketQuery, queryBytes)
	query[0], query[1] = byte(nl.GetIPFamily(local.IP)), unix.IPPROTO_TCP
	for index, address := range []*net.TCPAddr{local, remote} {
		binary.BigEndian.PutUint16(query[8+2*index:], uint16(address.Port))
		copy(query[12+16*index:], address.AddrPort().Addr().Unmap().AsSlice())
	}
	binary.NativeEndian.PutUint64(query[48:], 1<<64-1) // INET_DIAG_NOCOOKIE
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddData(query)
	replies, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	} else if len(replies) != 1 || len(replies[0]) < offset+4 {
		return 0, errors.New("malformed reply from sock_diag")
	}
	return binary.NativeEndian.Uint32(replies[0][offset:]), nil
}

func getRawConn(conn syscall.Conn) syscall.RawConn {
	raw, _ := conn.SyscallConn() // fails only for a nil conn
	return raw
}

func setSocketOption(conn syscall.Conn, level, name, value int) (err error) {
	controlErr := getRawConn(conn).Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, name, value) })
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", err))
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
