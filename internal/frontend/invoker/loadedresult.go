package invoker

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// parsedResultFactor is the memory that parsing takes for each byte of a result: the JSON, its body member, and
// that member decoded.
const parsedResultFactor = 3

var errResultBudgetExhausted = errors.New("the gateway holds too many large responses")

// LoadedResult is the whole body of a result, for an API that must parse it. It is counted against the
// gateway's memory budget until Release.
type LoadedResult struct {
	Body        []byte
	w           http.ResponseWriter
	reservation reservation
	isEvicted   atomic.Bool
}

// LoadResult reads the body of a completed invocation, once the budget has room for it. The error is an
// *UnconfirmedError.
func (i *Invoker) LoadResult(ctx context.Context, w http.ResponseWriter, function, id string, state *wire.InvocationState) (*LoadedResult, error) {
	result := &LoadedResult{Body: state.Result.Body, w: w}
	// Results have their own account, so a function's new requests cannot keep its results from their callers.
	result.reservation = reservation{budget: i.budget, account: function + "/results", abort: func() {
		result.isEvicted.Store(true)
		_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) // fails only on a closed connection
	}}
	reference := state.BodyReference
	if reference == nil {
		return result, nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, api.MaxWait) // the handler has run, so an error is the last resort
	defer cancel()
	result.reservation.endTransfer() // the client is not at fault while the parts arrive
	for !result.reservation.resize(parsedResultFactor * int64(reference.ByteCount)) {
		if !clock.Sleep(waitCtx, slowTransferTime) {
			return nil, newUnconfirmedError(errResultBudgetExhausted)
		}
	}
	result.Body = make([]byte, 0, reference.ByteCount)
	request := i.newPartRequest(function, id, reference)
	for ; len(result.Body) < int(reference.ByteCount); request.PartIndex++ {
		part, err := i.readPart(ctx, request)
		if err != nil {
			result.Release()
			return nil, newUnconfirmedError(err)
		}
		result.Body = append(result.Body, part...)
	}
	return result, nil
}

// Send writes content, which was decoded from Body, to the response. It aborts the response if the client reads
// slowly while other results wait for the budget.
func (r *LoadedResult) Send(content []byte) {
	r.Body = nil
	if r.reservation.isHeld {
		r.reservation.resize(int64(cap(content)))
		r.reservation.resumeTransfer()
	}
	for step := range slices.Chunk(content, progressStepBytes) {
		if _, err := r.w.Write(step); err != nil || r.isEvicted.Load() {
			panic(http.ErrAbortHandler)
		}
		r.reservation.recordProgress(len(step))
	}
}

// Release returns the result's memory to the budget.
func (r *LoadedResult) Release() { r.reservation.release() }
