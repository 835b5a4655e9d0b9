package gateway

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/gateway/problem"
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
// replay. If that one fails too, it is the next to replay. The event can outlast its replay's result, so it is
// marked before the replay is acknowledged, and is never submitted again.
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
	function := r.PathValue("function")
	if !failed.GetIsReplayed() {
		if err := g.submitReplay(w, r, failed, id); err != nil {
			return err
		}
	}
	wait, _ := parseInvocationRequest(r, id) // readFailedEvent has checked it
	state, err := g.invoker.Get(r.Context(), function, id, wait)
	if err != nil {
		return invoker.DescribeUnconfirmed(w, id, err)
	} else if state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION {
		return problem.New(http.StatusNotFound, "invocation %q has been replayed as %q, whose result has expired", r.PathValue("id"), id)
	}
	return g.writeState(w, r, function, id, state)
}

// submitReplay returns nil once the replay is accepted under id, and the event is marked.
func (g *Gateway) submitReplay(w http.ResponseWriter, r *http.Request, failed *wire.FailedEvent, id string) error {
	function, submit := r.PathValue("function"), r.WithContext(r.Context())
	submit.Body, submit.ContentLength = io.NopCloser(bytes.NewReader(failed.Event)), int64(len(failed.Event))
	state, err := g.decideRequest(w, submit, invoker.Request{Function: function, ID: id, ClientContext: failed.ClientContext, IsAsync: failed.IsAsync})
	if err != nil {
		return err
	}
	if err := invoker.CheckAccepted(w, function, id, state); err != nil {
		return err
	}
	mark := &wire.MarkReplayedRequest{Function: function, InvocationId: r.PathValue("id"), ArrivalUnixNs: failed.ArrivalUnixNs}
	mark.Shard = g.Router.ShardFor(function, mark.InvocationId)
	_, err = g.newShardClient(mark.Shard).MarkReplayed(r.Context(), mark)
	return err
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
