package invoker

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/problem"
)

const (
	// eventBudgetBytes bounds the events that one gateway holds before their decisions.
	eventBudgetBytes = 128 << 20
	// An event up to smallEventBytes costs no more than its request does, and is not counted.
	smallEventBytes = 16 << 10
	// eventReadTimeout keeps a stalled client from holding a part of the budget.
	eventReadTimeout = 30 * time.Second
)

var errBudgetExhausted = errors.New("the gateway holds too many undecided events")

// Event is a request body, counted against the gateway's memory budget until Release.
type Event struct {
	data []byte
	// hasher has the event's SHA-256. It is nil for an event that was known to be small.
	hasher        hash.Hash
	arrivalUnixNs int64
	receivedAt    time.Time

	budget        *memoryBudget
	function      string
	reservedBytes int64
}

// ReadEvent reads the body of a request for function. The error is an *UnconfirmedError when the
// budget is exhausted, and otherwise the client's fault.
func (i *Invoker) ReadEvent(w http.ResponseWriter, r *http.Request, function string) (*Event, error) {
	if r.ContentLength > api.MaxEventBytes {
		return nil, &http.MaxBytesError{Limit: api.MaxEventBytes}
	}
	event := &Event{arrivalUnixNs: i.clock.Now().UnixNano(), budget: i.budget, function: function}
	var body io.Reader = http.MaxBytesReader(w, r.Body, api.MaxEventBytes)
	if r.ContentLength < 0 || r.ContentLength > smallEventBytes {
		event.hasher = sha256.New()
		body = io.TeeReader(body, event.hasher)
		controller := http.NewResponseController(w)
		// These fail only for a ResponseWriter that is not a server's.
		_ = controller.SetReadDeadline(time.Now().Add(eventReadTimeout))
		defer controller.SetReadDeadline(time.Time{}) //nolint:errcheck // as above
	}
	if err := event.read(body, r.ContentLength); err != nil {
		event.Release()
		if errors.Is(err, errBudgetExhausted) {
			i.metrics.recordDecision(decisionUnconfirmed, 0)
			return nil, newUnconfirmedError(err)
		}
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return nil, err
		}
		return nil, problem.New(http.StatusBadRequest, "read the event: %v", err)
	}
	event.receivedAt = time.Now()
	return event, nil
}

// read takes a length of -1 for an unknown one.
func (e *Event) read(body io.Reader, length int64) error {
	if length >= 0 {
		if err := e.reserve(length); err != nil {
			return err
		}
		e.data = make([]byte, length)
		_, err := io.ReadFull(body, e.data)
		return err
	}
	var buffer bytes.Buffer
	for limit := int64(smallEventBytes); ; limit *= 2 {
		if err := e.reserve(limit); err != nil {
			return err
		}
		if _, err := io.CopyN(&buffer, body, limit-int64(buffer.Len())); errors.Is(err, io.EOF) {
			e.data = buffer.Bytes()
			return nil
		} else if err != nil {
			return err
		}
	}
}

// reserve raises the event's part of the budget to byteCount.
func (e *Event) reserve(byteCount int64) error {
	if byteCount <= smallEventBytes {
		return nil
	}
	if !e.budget.acquire(e.function, byteCount-e.reservedBytes) {
		return errBudgetExhausted
	}
	e.reservedBytes = byteCount
	return nil
}

// Bytes returns the event. It is nil after Release.
func (e *Event) Bytes() []byte { return e.data }

// Release returns the event's memory to the budget. Further calls do nothing.
func (e *Event) Release() {
	if e.reservedBytes > 0 {
		e.budget.release(e.function, e.reservedBytes)
	}
	e.data, e.reservedBytes = nil, 0
}

// memoryBudget lets a function hold no more bytes than remain free, so none can take them all.
type memoryBudget struct {
	mu              sync.Mutex
	freeBytes       int64
	bytesByFunction map[string]int64
}

func newMemoryBudget(byteCount int64) *memoryBudget {
	return &memoryBudget{freeBytes: byteCount, bytesByFunction: map[string]int64{}}
}

func (b *memoryBudget) acquire(function string, byteCount int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytesByFunction[function]+byteCount > b.freeBytes {
		return false
	}
	b.freeBytes -= byteCount
	b.bytesByFunction[function] += byteCount
	return true
}

func (b *memoryBudget) release(function string, byteCount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.freeBytes += byteCount
	if b.bytesByFunction[function] -= byteCount; b.bytesByFunction[function] == 0 {
		delete(b.bytesByFunction, function)
	}
}
