package network

import (
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A peer that sends maxDiscardedBytes to an ended connection is reset once it reads nothing for blockedWriteTimeout.
const (
	maxDiscardedBytes   = 64 << 10
	blockedWriteTimeout = time.Second
)

const minRetryInterval, maxRetryInterval = 20 * time.Millisecond, time.Second

// relaySocket is a socket that one direction of a relay reads and the other writes. See journal/bugs/egress-reset-as-eof.md.
type relaySocket struct {
	*net.TCPConn
	beforeWrite  func(byteCount int) error // may be nil; copyStream calls it
	onWrite      func()                    // may be nil; copyStream and abort call it before and after they send anything
	writeTimeout atomic.Int64              // a time.Duration; 0 is no timeout

	writeMu  sync.Mutex // held during a write
	writeErr error
}

// Read returns io.EOF only after a FIN. The kernel reports a reset or a timeout once, and if
// a write gets that error, a read returns 0 bytes.
func (s *relaySocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.TCPConn.Read(buffer)
	if errors.Is(err, io.EOF) && readTCPInfo(s.TCPConn).State == unix.BPF_TCP_CLOSE {
		s.writeMu.Lock() // no write blocks in this state
		defer s.writeMu.Unlock()
		if s.writeErr != nil && !errors.Is(s.writeErr, unix.EPIPE) { // a reset after a FIN gives EPIPE
			return 0, s.writeErr
		}
	}
	return byteCount, err
}

// Write must not be called again after an error. It retries while it is blocked, because the kernel wakes a writer only once a third
// of the send buffer is free. Until then the sender would see a zero window, which counts against its TCP_USER_TIMEOUT.
func (s *relaySocket) Write(buffer []byte) (byteCount int, err error) {
	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	if byteCount, s.writeErr = s.writeWithoutBlocking(buffer); byteCount == len(buffer) || s.writeErr != nil {
		return byteCount, s.writeErr
	}
	for interval := range s.iterateRetryIntervals() {
		_ = s.SetWriteDeadline(time.Now().Add(interval)) // fails only once it is closed
		var writtenBytes int
		writtenBytes, s.writeErr = s.TCPConn.Write(buffer[byteCount:])
		if byteCount += writtenBytes; !errors.Is(s.writeErr, os.ErrDeadlineExceeded) {
			break
		}
	}
	return byteCount, s.writeErr
}

// writeWithoutBlocking needs no deadline, whose timer would wake a thread after every write.
func (s *relaySocket) writeWithoutBlocking(buffer []byte) (byteCount int, err error) {
	if controlErr := getRawConn(s.TCPConn).Control(func(fd uintptr) { byteCount, err = syscall.Write(int(fd), buffer) }); controlErr != nil {
		return 0, controlErr
	} else if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return max(byteCount, 0), os.NewSyscallError("write", err)
}

// iterateRetryIntervals yields growing intervals, until those since writeTimeout was set add up to it.
func (s *relaySocket) iterateRetryIntervals() iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for totalTime, countedTime := time.Duration(0), time.Duration(0); ; {
			interval, timeout := min(max(totalTime/8, minRetryInterval), maxRetryInterval), time.Duration(s.writeTimeout.Load())
			if (timeout > 0 && countedTime >= timeout) || !yield(interval) {
				return
			}
			if totalTime += interval; timeout > 0 {
				countedTime += interval
			}
		}
	}
}

// flushOutput waits until a reset would discard no bytes, or either channel is closed.
func (s *relaySocket) flushOutput(isOrphaned, isDiscardingInput <-chan struct{}) {
	for interval := range s.iterateRetryIntervals() {
		if s.countUnsentBytes() == 0 {
			return
		}
		select {
		case <-isOrphaned:
			return
		case <-isDiscardingInput:
			return
		case <-time.After(interval):
		}
	}
}

func (s *relaySocket) countUnsentBytes() uint32 {
	if info := readTCPInfo(s.TCPConn); info.State != unix.BPF_TCP_CLOSE {
		return info.Notsent_bytes
	}
	return 0
}

// discardInput is for a socket whose bytes have no destination any more. Its peer may
// read only after its send returns, so a write to it could otherwise block forever.
func (s *relaySocket) discardInput() {
	if _, err := io.CopyN(io.Discard, s.TCPConn, maxDiscardedBytes); err == nil {
		s.writeTimeout.Store(int64(blockedWriteTimeout))
	}
}

func (s *relaySocket) recordWrite() {
	if s.onWrite != nil {
		s.onWrite()
	}
}
