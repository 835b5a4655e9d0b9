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
	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// requestBytes is the charge for a request without a decision: its goroutine, its headers, and an event up
	// to smallEventBytes. It also bounds the number of requests that wait for a store.
	requestBytes    = 16 << 10
	smallEventBytes = wire.SmallPayloadBytes
)

var errUploadEvicted = errors.New("the event arrived slowly, and the gateway needed its memory for other events")

// Event is a request body, counted against the gateway's memory budget until Release.
//
// An event for which the gateway has no room is shed: only its hash is kept. That cannot start an invocation,
// but it gets the result of a known ID, and a 429 for any other.
type Event struct {
	data   []byte
	isShed bool
	// hash tells whether two requests with one ID are the same.
	hash          []byte
	arrivalUnixNs int64
	receivedAt    time.Time
	reservation   reservation
	trace         traceContext
	// lacksClusterTime is set if arrivalUnixNs is by an unconfirmed clock.
	lacksClusterTime bool
}

// EventOptions configures ReadEvent.
type EventOptions struct {
	// Account is charged for the event. It is the function or UnverifiedAccount.
	Account string
	// Hasher has received what must be equal in a retry, apart from the body. The default is a new SHA-256.
	Hasher hash.Hash
}

// ReadEvent reads the body of a request. The caller must release the event. The error is the client's fault, and
// an *UnconfirmedError if a retry may succeed.
func (i *Invoker) ReadEvent(w http.ResponseWriter, r *http.Request, options EventOptions) (*Event, error) {
	if r.ContentLength > api.MaxEventBytes {
		return nil, &http.MaxBytesError{Limit: api.MaxEventBytes}
	}
	event := &Event{lacksClusterTime: !i.config.Clock.IsConfirmed(), trace: readTraceContext(r.Header, i.config.Tokens.ContainsToken)}
	event.arrivalUnixNs = i.config.Clock.Now().UnixNano()
	event.isShed = admission.GetTicket(r.Context()) == admission.LookupOnly
	// Setting the deadline fails only for a ResponseWriter that is not a server's.
	abortRead := func() { _ = http.NewResponseController(w).SetReadDeadline(time.Unix(1, 0)) }
	event.reservation = reservation{budget: i.budget, account: options.Account, abort: abortRead, startTime: time.Now()}
	hasher := options.Hasher
	if hasher == nil {
		hasher = sha256.New()
	}
	err := event.read(io.TeeReader(http.MaxBytesReader(w, r.Body, api.MaxEventBytes), hasher), r.ContentLength)
	if !event.reservation.endTransfer() {
		err = errUploadEvicted
	}
	if err != nil {
		event.Release()
		return nil, i.classifyReadError(err)
	}
	event.hash, event.receivedAt = hasher.Sum(nil), time.Now()
	event.reserve(cap(event.data))
	return event, nil
}

func (i *Invoker) classifyReadError(err error) error {
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return err
	case errors.Is(err, errUploadEvicted), errors.Is(err, httplimit.ErrNoMemory):
		i.metrics.recordDecision(nil, 0)
		return newUnconfirmedError(err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return problem.New(http.StatusRequestTimeout, "the event did not arrive within the gateway's read timeout")
	default:
		return problem.New(http.StatusBadRequest, "read the event: %v", err)
	}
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
			if e.isShed || capacity > smallEventBytes && !e.reserve(capacity) {
				_, err := io.Copy(io.Discard, body)
				return err
			}
			e.data = append(make([]byte, 0, capacity), e.data...)
		}
		byteCount, err := body.Read(e.data[len(e.data):cap(e.data)])
		e.data = e.data[:len(e.data)+byteCount]
		e.reservation.recordProgress(byteCount)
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

// reserve sets the event's charge for byteCount bytes of buffers, or else sheds the event.
func (e *Event) reserve(byteCount int) bool {
	if e.isShed || !e.reservation.resize(int64(max(byteCount, requestBytes))) {
		e.isShed = true
		e.Release()
	}
	return !e.isShed
}

// Accept ends the checks that needed the whole event. It charges the event to account, or sheds it, and starts the time for the
// decision again, because parsing megabytes would use that up.
func (e *Event) Accept(account string) {
	if e.receivedAt = time.Now(); account != e.reservation.account {
		e.reservation.release()
		e.reservation.account = account
		e.reserve(cap(e.data))
	}
}

// IsShed reports whether the gateway has kept only the event's hash.
func (e *Event) IsShed() bool { return e.isShed }

// Bytes returns the event. It is nil after Release, and for an event that is shed.
func (e *Event) Bytes() []byte { return e.data }

// Hash returns the sum of EventOptions.Hasher.
func (e *Event) Hash() []byte { return e.hash }

// Replace substitutes the byteCount bytes that encode appends for the event, and keeps its hash. It counts them
// before it allocates them, and sheds the event if they do not fit. The time that this takes is not part of the
// decision's, because encoding megabytes would use that up.
func (e *Event) Replace(byteCount int, encode func(buffer []byte) []byte) error {
	if byteCount > api.MaxEventBytes {
		return problem.New(http.StatusRequestEntityTooLarge, "the request has %d bytes as an event, above the limit of %d", byteCount, api.MaxEventBytes)
	}
	if e.reserve(cap(e.data) + byteCount) {
		e.data, e.receivedAt = encode(make([]byte, 0, byteCount)), time.Now()
		e.reserve(byteCount)
	}
	return nil
}

// Release returns the event's memory to the budget. Further calls do nothing.
func (e *Event) Release() {
	e.reservation.release()
	e.data = nil
}
