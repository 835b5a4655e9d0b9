package gateway

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

const replayIDPrefix = "replay-"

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
	id := formatReplayID(r.PathValue("id"), failed)
	function, isReplayed := r.PathValue("function"), failed.GetIsReplayed()
	if isURLRequest(r.PathValue("id"), failed.Event) {
		if hasReplay, err := g.hasUnprefixedReplay(r, failed, id); err != nil {
			return invoker.DescribeUnconfirmed(w, id, err)
		} else if hasReplay {
			isReplayed = true
		} else { // The prefix makes a 5xx response a failure.
			id = urlresponse.IDPrefix + id
		}
	}
	if !isReplayed {
		if laterID, err := g.findUnrecordedTry(w, r, failed, id); err != nil {
			return err
		} else if laterID != "" {
			id, isReplayed = laterID, true
		}
	}
	if !isReplayed {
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

// formatReplayID makes the replay of a call's try its next try, which the caller may have submitted already, or may join later.
func formatReplayID(failedID string, failed *wire.FailedEvent) string {
	if requestID := failed.CallContext.GetRequestId(); requestID != "" {
		_, repeatIndex := invoker.ParseRepeatID(failedID)
		return invoker.FormatRepeatID(requestID, repeatIndex+1)
	}
	// The arrival time tells apart two uses of an ID that has expired in between.
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", failed.ArrivalUnixNs, failedID))
	return fmt.Sprintf("%s%x", replayIDPrefix, digest[:16])
}

// isURLRequest also recognizes the replay of a URL's request by an earlier release, whose ID lacks the prefix.
// It includes a native invocation with the prefix, because the IDs of stored replays depend on that.
func isURLRequest(id string, event []byte) bool {
	return strings.HasPrefix(id, urlresponse.IDPrefix) || strings.HasPrefix(id, replayIDPrefix) && urlresponse.IsURLEvent(event)
}

// hasUnprefixedReplay reports whether a release before cluster version 4 has replayed a URL's request, which it did
// under id. One that saved a 5xx response as a success does not count, because it has kept no event to replay in turn.
func (g *Gateway) hasUnprefixedReplay(r *http.Request, failed *wire.FailedEvent, id string) (bool, error) {
	if failed.IsReplayed != nil && strings.HasPrefix(r.PathValue("id"), urlresponse.IDPrefix) {
		return false, nil
	}
	state, err := g.invoker.Get(r.Context(), r.PathValue("function"), id, 0)
	if err != nil || state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION {
		return false, err
	}
	isBodyKnown := state.Result != nil && state.Result.FunctionError == "" && state.BodyReference == nil
	return !isBodyKnown || urlresponse.DescribeFailure(urlresponse.IDPrefix, state.Result.Body, failed.GetEvent) == "", nil
}

// submitReplay returns nil once the replay is accepted under id, and the event is marked. The request can end between
// those two commits, so an intent precedes both.
func (g *Gateway) submitReplay(w http.ResponseWriter, r *http.Request, failed *wire.FailedEvent, id string) error {
	if failed.ReplayIntentUnixNs == 0 {
		if err := g.markReplayed(r, failed, g.Clock.Now().UnixNano()); err != nil {
			return err
		}
	}
	function, submit := r.PathValue("function"), r.WithContext(r.Context())
	submit.Body, submit.ContentLength = io.NopCloser(bytes.NewReader(failed.Event)), int64(len(failed.Event))
	state, err := g.decideRequest(w, submit, invoker.Request{
		Function: function, ID: id, ClientContext: failed.ClientContext, IsAsync: failed.IsAsync, CallContext: failed.CallContext, IsQueued: failed.WasQueued,
		Qualifier: failed.Qualifier, Delay: max(0, time.Unix(0, failed.DueUnixNs).Sub(g.Clock.Now())),
	})
	if err != nil {
		return err
	}
	if err := invoker.CheckAccepted(w, function, id, state); err != nil {
		return err
	}
	return g.markReplayed(r, failed, 0)
}

// markReplayed records only an intent unless intentUnixNs is zero.
func (g *Gateway) markReplayed(r *http.Request, failed *wire.FailedEvent, intentUnixNs int64) error {
	mark := &wire.MarkReplayedRequest{
		Function: r.PathValue("function"), InvocationId: r.PathValue("id"), ArrivalUnixNs: failed.ArrivalUnixNs, IntentUnixNs: intentUnixNs,
	}
	mark.Shard = g.Router.ShardFor(mark.Function, mark.InvocationId)
	_, err := g.newShardClient(mark.Shard).MarkReplayed(r.Context(), mark)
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
