package invoker

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
)

const (
	// eventBudgetBytes bounds the events that one gateway holds before their decisions.
	eventBudgetBytes = 128 << 20
	// An event up to smallEventBytes costs no more than its request does, and is not counted.
	smallEventBytes = 16 << 10
)

var (
	errBudgetExhausted = errors.New("the gateway holds too many undecided events")
	errUploadEvicted   = errors.New("the event arrived slowly, and the gateway needed its memory for other events")
)

// Event is a request body, counted against the gateway's memory budget until Release.
type Event struct {
	data []byte
	// hasher has the event's SHA-256. It is nil for an event that was known to be small.
	hasher hash.Hash
	// requestHash is set by Replace.
	requestHash   []byte
	arrivalUnixNs int64
	receivedAt    time.Time
	lease         *lease
	trace         traceContext
}

// ReadEvent reads the body of a request for function. The error is an *UnconfirmedError when the
// budget is exhausted, and otherwise the client's fault.
func (i *Invoker) ReadEvent(w http.ResponseWriter, r *http.Request, function string) (*Event, error) {
	if r.ContentLength > api.MaxEventBytes {
		return nil, &http.MaxBytesError{Limit: api.MaxEventBytes}
	}
	// Setting the deadline fails only for a ResponseWriter that is not a server's.
	abortRead := func() { _ = http.NewResponseController(w).SetReadDeadline(time.Unix(1, 0)) }
	event := &Event{arrivalUnixNs: i.clock.Now().UnixNano(), lease: i.budget.newLease(function, abortRead), trace: readTraceContext(r.Header, i.tokens.ContainsToken)}
	var body io.Reader = http.MaxBytesReader(w, r.Body, api.MaxEventBytes)
	if r.ContentLength < 0 || r.ContentLength > smallEventBytes {
		event.hasher = sha256.New()
		body = io.TeeReader(body, event.hasher)
	}
	err := event.read(body, r.ContentLength)
	if !event.lease.endTransfer() {
		err = errUploadEvicted
	}
	if err != nil {
		event.Release()
		if errors.Is(err, errBudgetExhausted) || errors.Is(err, errUploadEvicted) {
			i.metrics.recordDecision(decisionUnconfirmed, 0)
			return nil, newUnconfirmedError(err)
		}
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return nil, err
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, problem.New(http.StatusRequestTimeout, "the event did not arrive within the gateway's read timeout")
		}
		return nil, problem.New(http.StatusBadRequest, "read the event: %v", err)
	}
	event.receivedAt = time.Now()
	return event, nil
}

// read takes a length of -1 for an unknown one. The buffer doubles as the body arrives, so a client
// holds at most twice what it has sent.
func (e *Event) read(body io.Reader, length int64) error {
	// With a spare byte, the last read finds the end of the body or exceeds its limit.
	maxCapacity := api.MaxEventBytes + 1
	if length >= 0 {
		maxCapacity = int(length)
	}
	for len(e.data) < maxCapacity {
		if len(e.data) == cap(e.data) {
			capacity := min(max(2*len(e.data), smallEventBytes), maxCapacity)
			if capacity > smallEventBytes && !e.lease.grow(int64(capacity)) {
				return errBudgetExhausted
			}
			e.data = append(make([]byte, 0, capacity), e.data...)
		}
		byteCount, err := body.Read(e.data[len(e.data):cap(e.data)])
		e.data = e.data[:len(e.data)+byteCount]
		e.lease.recordProgress(byteCount)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	if int64(len(e.data)) < length {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// Bytes returns the event. It is nil after Release.
func (e *Event) Bytes() []byte { return e.data }

// Replace substitutes the byteCount bytes that encode appends for the event. It counts them before it allocates
// them. Two tries count as the same invocation if their requestHash is equal. The decision's deadline starts
// again, because encoding megabytes takes a large part of it. The error is as for ReadEvent.
func (e *Event) Replace(byteCount int, encode func(buffer []byte) []byte, requestHash []byte) error {
	if byteCount > api.MaxEventBytes {
		return problem.New(http.StatusRequestEntityTooLarge, "the request has %d bytes as an event, above the limit of %d", byteCount, api.MaxEventBytes)
	}
	if byteCount > smallEventBytes {
		if !e.lease.grow(int64(cap(e.data) + byteCount)) {
			return newUnconfirmedError(errBudgetExhausted)
		}
		defer e.lease.grow(int64(byteCount))
	}
	e.data, e.requestHash, e.receivedAt = encode(make([]byte, 0, byteCount)), requestHash, time.Now()
	return nil
}

// Release returns the event's memory to the budget. Further calls do nothing.
func (e *Event) Release() {
	e.lease.release()
	e.data = nil
}
