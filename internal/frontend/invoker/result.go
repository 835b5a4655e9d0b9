package invoker

import (
	"context"
	"maps"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/wire"
)

// maxPartsInFlight bounds the reads from one shard, so that readers wait here and not in front of decisions.
const maxPartsInFlight = 4

// WriteResult sends a completed invocation's body as a 200 response with header. It reads a large body
// one part at a time, as the client takes it, so a slow client holds one part.
//
// The error is an *UnconfirmedError, and means that w is untouched. A failure after the first part
// aborts the response.
func (i *Invoker) WriteResult(ctx context.Context, w http.ResponseWriter, header http.Header, function, id string, state *wire.InvocationState) (err error) {
	part, reference := state.Result.Body, state.BodyReference
	remainingBytes := max(len(part), int(reference.GetByteCount()))
	var request *wire.ReadResultPartRequest
	if reference != nil {
		request = i.newPartRequest(function, id, reference)
		if part, err = i.readPart(ctx, request); err != nil {
			return newUnconfirmedError(err)
		}
	}
	maps.Copy(w.Header(), header)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Length", strconv.Itoa(remainingBytes))
	for {
		_, err := w.Write(part)
		if remainingBytes -= len(part); err == nil && remainingBytes <= 0 {
			return nil
		}
		if err == nil {
			request.PartIndex++
			part, err = i.readPart(ctx, request)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

// newPartRequest returns the request for the first part of a body.
func (i *Invoker) newPartRequest(function, id string, reference *wire.BodyReference) *wire.ReadResultPartRequest {
	return &wire.ReadResultPartRequest{Shard: i.config.Router.ShardFor(function, id), Function: function, InvocationId: id, BucketId: reference.BucketId, Payload: reference.Payload}
}

func (i *Invoker) readPart(ctx context.Context, request *wire.ReadResultPartRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, OutageTimeout)
	defer cancel()
	value, _ := i.partWindows.LoadOrStore(request.Shard, semaphore.NewWeighted(maxPartsInFlight))
	window := value.(*semaphore.Weighted)
	if err := window.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer window.Release(1)
	var part *wire.ResultPart
	err := i.config.Router.CallBulk(ctx, request.Shard, func(ctx context.Context, conn grpc.ClientConnInterface) (byteCount int, err error) {
		part, err = wire.NewLedgerClient(conn).ReadResultPart(ctx, request)
		return len(part.GetData()), err
	})
	return part.GetData(), err
}
