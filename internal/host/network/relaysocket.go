package network

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A peer that sends maxDiscardedBytes to an ended connection is reset once it reads nothing for blockedWriteTimeout.
const (
	maxDiscardedBytes   = 64 << 10
	blockedWriteTimeout = time.Second
)

// relaySocket is a socket that one direction of a relay reads and the other writes. See journal/egress-reset-as-eof.md.
type relaySocket struct {
	*net.TCPConn
	hasWriteTimeout atomic.Bool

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

// Write must not be called again after an error.
func (s *relaySocket) Write(buffer []byte) (byteCount int, err error) {
	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	s.renewWriteDeadline()
	byteCount, s.writeErr = s.TCPConn.Write(buffer)
	return byteCount, s.writeErr
}

func (s *relaySocket) renewWriteDeadline() {
	if s.hasWriteTimeout.Load() {
		_ = s.SetWriteDeadline(time.Now().Add(blockedWriteTimeout)) // fails only once it is closed
	}
}

// discardInput is for a socket whose bytes have no destination any more. Its peer may
// read only after its send returns, so a write to it could otherwise block forever.
func (s *relaySocket) discardInput() {
	if _, err := io.CopyN(io.Discard, s.TCPConn, maxDiscardedBytes); err == nil {
		s.hasWriteTimeout.Store(true)
		s.renewWriteDeadline()
	}
}
