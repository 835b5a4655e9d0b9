package gateway

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) getFailedEvent(w http.ResponseWriter, r *http.Request) error {
	failed, err := g.readFailedEvent(r)
	if err == nil {
		writeUserBytes(w, "application/octet-stream", failed.Event)
	}
	return err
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
	id := fmt.Sprintf("replay-%x", digest[:16])
	if strings.HasPrefix(r.PathValue("id"), urlresponse.IDPrefix) { // The prefix makes a 5xx response a failure.
		id = urlresponse.IDPrefix + id
	}
	submit := r.WithContext(r.Context())
	submit.Body, submit.ContentLength = io.NopCloser(bytes.NewReader(failed.Event)), int64(len(failed.Event))
	return g.submitRequest(w, submit, invoker.Request{Function: r.PathValue("function"), ID: id, ClientContext: failed.ClientContext, IsAsync: failed.IsAsync})
}

func (g *Gateway) readFailedEvent(r *http.Request) (*wire.FailedEvent, error) {
	request := &wire.GetRequest{Function: r.PathValue("function"), InvocationId: r.PathValue("id")}
	if _, err := parseInvocationRequest(r, request.InvocationId); err != nil {
		return nil, err
	}
	if g.Router.ShardCount() == 0 {
		return nil, errNoStore
	}
	request.Shard = g.Router.ShardFor(request.Function, request.InvocationId)
	return g.newShardClient(request.Shard).ReadFailedEvent(r.Context(), request)
}
