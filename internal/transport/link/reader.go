package link

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var segmentPool = sync.Pool{New: func() any { return new([SegmentSize]byte) }}

// TimedConn is a connection on a link that knows when the bytes that it returns arrived, however late
// the process reads them. It reads a segment with one system call, and holds no buffer while it waits.
// One goroutine at a time may read.
type TimedConn struct {
	*conn
	socket      syscall.RawConn
	segment     *[SegmentSize]byte // nil when unread is empty
	unread      []byte
	arrivalTime time.Time
	control     [64]byte
}

// NewTimedConn takes over the reads of a TCP connection that WrapConn or WrapListener returned.
func NewTimedConn(wrapped net.Conn) (*TimedConn, error) {
	onLink := wrapped.(*conn)
	socket, err := onLink.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	err = socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
	if err = errors.Join(err, optionErr); err != nil {
		return nil, fmt.Errorf("enable receive timestamps: %w", err)
	}
	return &TimedConn{conn: onLink, socket: socket}, nil
}

// SetMinRetransmissionTimeout also makes the kernel delay acknowledgements by less than timeout, which it rounds up to its ticks.
func (c *TimedConn) SetMinRetransmissionTimeout(timeout time.Duration) error {
	var optionErr error
	err := c.socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds()))
	})
	return errors.Join(err, optionErr)
}

// CountSegments returns how many segments with data were sent, and how many of them were lost. lostCount falls when a
// retransmission proves spurious. Both wrap around, and are zero for a closed connection.
func (c *TimedConn) CountSegments() (sentCount, lostCount uint32) {
	_ = c.socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentCount, lostCount = info.Data_segs_out, info.Total_retrans-info.Dsack_dups
		}
	})
	return sentCount, lostCount
}

// GetArrivalTime returns when the bytes of the last Read had passed the link.
func (c *TimedConn) GetArrivalTime() time.Time { return c.arrivalTime }

// IsWritable reports whether the link would pass a small write without a wait.
func (c *TimedConn) IsWritable() bool {
	limiter := c.link.send.limiter
	return !slices.ContainsFunc(c.gates, (*Gate).isClosed) && (limiter == nil || limiter.Tokens() > 0)
}

func (c *TimedConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if err := c.readSegment(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, c.unread)
	if c.unread = c.unread[byteCount:]; len(c.unread) == 0 {
		segmentPool.Put(c.segment)
		c.segment, c.unread = nil, nil
	}
	return byteCount, nil
}

func (c *TimedConn) readSegment() error {
	var byteCount, controlLength int
	var readErr error
	err := c.socket.Read(func(descriptor uintptr) bool {
		c.segment = segmentPool.Get().(*[SegmentSize]byte)
		byteCount, controlLength, _, _, readErr = unix.Recvmsg(int(descriptor), c.segment[:], c.control[:], 0)
		if readErr == unix.EAGAIN {
			segmentPool.Put(c.segment)
			c.segment = nil
			return false
		}
		return true
	})
	delay, passErr := c.pass(&c.link.receive, max(byteCount, 0))
	if err = cmp.Or(err, readErr, passErr); err != nil { // net/http recognizes a timeout only unwrapped.
		return err
	}
	if byteCount == 0 {
		return io.EOF
	}
	if receiveTime := parseReceiveTime(c.control[:controlLength]); receiveTime.After(c.arrivalTime) {
		c.arrivalTime = receiveTime
	}
	c.arrivalTime, c.unread = c.arrivalTime.Add(delay), c.segment[:byteCount]
	return nil
}

// parseReceiveTime converts the kernel's timestamp to the monotonic clock. Without one it returns the current time.
func parseReceiveTime(control []byte) time.Time {
	now := time.Now()
	if len(control) < unix.CmsgLen(int(unsafe.Sizeof(unix.Timespec{}))) {
		return now
	}
	timestamp := (*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	return now.Add(min(time.Duration(timestamp.Nano()-now.UnixNano()), 0))
}
