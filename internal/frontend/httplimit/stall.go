package httplimit

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// A request is stalled once it has waited stallTime for its client's next progressBytes, or only sweepInterval while others are refused.
const (
	progressBytes = 16 << 10
	stallTime     = 250 * time.Millisecond
)

// transfer is one direction of a request.
type transfer struct {
	// waitStart is zero outside a read or write. Otherwise it is the present, less the time waited since the last progress.
	waitStart atomic.Int64
	hasFailed atomic.Bool
	waitedNs  int64
	byteCount int
}

func (t *transfer) run(move func([]byte) (int, error), buffer []byte) (int, error) {
	t.waitStart.Store(getUptime() - t.waitedNs)
	byteCount, err := move(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		t.hasFailed.Store(true)
	}
	t.waitedNs = getUptime() - t.waitStart.Swap(0)
	if t.byteCount += byteCount; t.byteCount >= progressBytes {
		t.byteCount, t.waitedNs = 0, 0
	}
	return byteCount, err
}

// hasProgressedSince reports whether a wait that was under way at uptime has ended without an error.
func (t *transfer) hasProgressedSince(uptime int64) bool {
	waitStart := t.waitStart.Load()
	return (waitStart == 0 || waitStart >= uptime) && !t.hasFailed.Load()
}

// abortedReadError is the timeout of a read that abortStalledRequests has ended.
type abortedReadError struct{}

func (abortedReadError) Error() string   { return ErrNoMemory.Error() }
func (abortedReadError) Timeout() bool   { return true }
func (abortedReadError) Unwrap() []error { return []error{ErrNoMemory, os.ErrDeadlineExceeded} }

type trackedBody struct {
	io.ReadCloser
	reservation *Reservation
}

// Read adds ErrNoMemory to a timeout that abortStalledRequests has caused, so that the client is told to retry.
func (b *trackedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.reservation.reads.run(b.ReadCloser.Read, buffer)
	if b.reservation.isReadAborted.Load() && errors.Is(err, os.ErrDeadlineExceeded) {
		err = abortedReadError{}
	}
	return byteCount, err
}

type trackedWriter struct {
	http.ResponseWriter
	*transfer
}

func (w *trackedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *trackedWriter) Write(data []byte) (int, error) { return w.run(w.ResponseWriter.Write, data) }

// stall is a request that waits for its client.
type stall struct {
	*Reservation
	waitStart int64
	isWrite   bool
}

// abortStalledRequests holds the lock throughout, so that no deadline reaches the next request of a connection.
func (l *Limiter) abortStalledRequests() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := getUptime()
	l.tokenStalls.beginSweep(now)
	l.publicStalls.beginSweep(now)
	// A slow reader of a large response is aborted only if its memory is needed.
	maxChargedBytes, cutoff := int64(math.MaxInt64), now-int64(stallTime)
	if l.hasRefused || l.heldBytes > l.limits.RequestBytes*2/3 {
		maxChargedBytes = l.limits.RequestBytes / 4
	}
	if l.hasRefused {
		cutoff, l.hasRefused = now-int64(sweepInterval), false
	}
	if l.heldBytes <= min(maxChargedBytes, l.limits.StalledBytes) {
		return
	}
	stallsByToken := map[bool][]stall{}
	for reservation := range l.reservations {
		writeStart, hasToken := reservation.writes.waitStart.Load(), reservation.account.Class.hasToken()
		if start := cmp.Or(writeStart, reservation.reads.waitStart.Load()); start != 0 && start < cutoff {
			stallsByToken[hasToken] = append(stallsByToken[hasToken], stall{reservation, start, writeStart != 0})
		}
	}
	budget := stallBudget{maxChargedBytes, l.limits.StalledBytes}
	l.tokenStalls.abortExcess(stallsByToken[true], &budget)
	l.publicStalls.abortExcess(stallsByToken[false], &budget)
}

func (s stall) getTransfer() *transfer {
	if s.isWrite {
		return &s.writes
	}
	return &s.reads
}

// abortTransfer ignores errors, because setting a deadline fails only on a closed connection.
func (s stall) abortTransfer() {
	if controller := http.NewResponseController(s.writer.Load()); s.isWrite {
		_ = controller.SetWriteDeadline(time.Unix(1, 0))
	} else {
		s.isReadAborted.Store(true)
		_ = controller.SetReadDeadline(time.Unix(1, 0))
	}
}
