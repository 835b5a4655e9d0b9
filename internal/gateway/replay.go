package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) getFailedEvent(w http.ResponseWriter, r *http.Request) error {
	failed, err := g.readFailedEvent(r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Length", strconv.Itoa(len(failed.Event)))
	_, _ = w.Write(failed.Event) // fails only when the client has gone
	return nil
}

// replayInvocation derives the new ID from the failed invocation, so a repeat of the request joins the first
// replay. If that one fails too, it is the next to replay.
func (g *Gateway) replayInvocation(w http.ResponseWriter, r *http.Request) error {
	failed, err := g.readFailedEvent(r)
	if err != nil {
		return err
	}
	// The arrival time tells apart two uses of an ID that has expired in between.
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", failed.ArrivalUnixNs, r.PathValue("id")))
	submit := r.WithContext(r.Context())
	submit.Body, submit.ContentLength = io.NopCloser(bytes.NewReader(failed.Event)), int64(len(failed.Event))
	return g.submitRequest(w, submit, invoker.Request{
		Function: r.PathValue("function"), ID: fmt.Sprintf("replay-%x", digest[:16]), ClientContext: failed.ClientContext, IsAsync: failed.IsAsync,
	})
}

func (g *Gateway) readFailedEvent(r *http.Request) (failed *wire.FailedEvent, err error) {
	request := &wire.GetRequest{Function: r.PathValue("function"), InvocationId: r.PathValue("id")}
	if _, err := parseInvocationRequest(r, request.InvocationId); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), listTimeout)
	defer cancel()
	if err := g.Router.WaitReady(ctx); err != nil {
		return nil, fmt.Errorf("reach a store: %w", err)
	}
	request.Shard = g.Router.ShardFor(request.Function, request.InvocationId)
	err = g.Router.CallBulk(ctx, request.Shard, func(ctx context.Context, conn grpc.ClientConnInterface) (byteCount int, err error) {
		failed, err = wire.NewLedgerClient(conn).ReadFailedEvent(ctx, request)
		return len(failed.GetEvent()), err
	})
	return failed, err
}
