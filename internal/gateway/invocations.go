package gateway

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"net/url"
	"time"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

const submitPattern = "POST /v1/functions/{function}/invocations"

// withRetryID names an ID in a 503 that precedes the submit, as when the token cannot be checked. Nothing has been recorded, so a new one serves.
func withRetryID(next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		err := next(w, r)
		if err != nil && w.Header().Get(api.HeaderInvocationID) == "" && problem.From(err).Status == http.StatusServiceUnavailable {
			w.Header().Set(api.HeaderInvocationID, cmp.Or(r.Header.Get(api.HeaderIdempotencyKey), uuid.NewString()))
		}
		return err
	}
}

func (g *Gateway) submitInvocation(w http.ResponseWriter, r *http.Request) error {
	request := invoker.Request{Function: r.PathValue("function"), Qualifier: r.PathValue("qualifier"), ID: r.Header.Get(api.HeaderIdempotencyKey)}
	if request.ID == "" {
		request.ID, request.IsIDGenerated = uuid.NewString(), true
	}
	if err := parseQueueParameters(r, &request); err != nil {
		return err
	}
	return g.submitRequest(w, r, request)
}

// submitRequest takes the event and the wait from r.
func (g *Gateway) submitRequest(w http.ResponseWriter, r *http.Request, request invoker.Request) (err error) {
	if request.Wait, err = parseInvocationRequest(r, request.ID); err != nil {
		return err
	}
	state, err := g.decideRequest(w, r, request)
	if err != nil {
		return err
	}
	return g.writeState(w, r, request.Function, request.ID, state)
}

// decideRequest submits the body of r, and writes only headers.
func (g *Gateway) decideRequest(w http.ResponseWriter, r *http.Request, request invoker.Request) (_ *wire.InvocationState, err error) {
	if request.Event, err = g.invoker.ReadEvent(w, r, invoker.EventOptions{Account: request.Function}); err != nil {
		return nil, invoker.DescribeUnconfirmed(w, request.ID, err)
	}
	defer request.Event.Release()
	if err := g.Tokens.CheckRequest(r, auth.Invoke); err != nil {
		return nil, err
	}
	request.Event.SetReadTime(w.Header())
	outcome, err := g.invoker.Submit(r.Context(), request)
	if err != nil {
		return nil, invoker.DescribeUnconfirmed(w, request.ID, err)
	}
	w.Header().Set(api.HeaderAcceptLatencyMs, invoker.FormatMilliseconds(outcome.AcceptLatency))
	if outcome.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION && request.Qualifier != "" {
		return nil, problem.New(http.StatusNotFound, "function %q is not deployed, or has no alias or retained version %q", request.Function, request.Qualifier)
	}
	return outcome.InvocationState, nil
}

func (g *Gateway) getInvocation(w http.ResponseWriter, r *http.Request) error {
	state, err := g.readState(w, r)
	if err != nil {
		return err
	}
	return g.writeState(w, r, r.PathValue("function"), r.PathValue("id"), state)
}

func (g *Gateway) getLogs(w http.ResponseWriter, r *http.Request) error {
	state, err := g.readState(w, r)
	if err != nil {
		return err
	}
	if err := invoker.CheckAccepted(w, r.PathValue("function"), r.PathValue("id"), state); err != nil {
		return err
	}
	if state.Result == nil {
		return problem.New(http.StatusConflict, "invocation %q has not finished; its logs are saved with its result", r.PathValue("id"))
	}
	if err := g.checkTokenAfterWait(r, auth.ReadLogs); err != nil {
		return err
	}
	writeUserBytes(w, "text/plain; charset=utf-8", state.Result.LogTail)
	return nil
}

func (g *Gateway) readState(w http.ResponseWriter, r *http.Request) (*wire.InvocationState, error) {
	id := r.PathValue("id")
	wait, err := parseInvocationRequest(r, id)
	if err != nil {
		return nil, err
	}
	// A gateway without a lease may be cut off, so its client must try another.
	state, err := g.invoker.GetWhile(r.Context(), r.PathValue("function"), id, wait, func() bool { return g.Lease.State().Valid })
	return state, invoker.DescribeUnconfirmed(w, id, err)
}

func (g *Gateway) checkTokenAfterWait(r *http.Request, required auth.Permission) error {
	return auth.RetryWhileStale(r.Context(), func() error { return g.Tokens.CheckRequest(r, required) })
}

// parseInvocationRequest checks id and returns the wait parameter.
func parseInvocationRequest(r *http.Request, id string) (time.Duration, error) {
	if err := api.ValidateInvocationID(id); err != nil {
		return 0, problem.New(http.StatusBadRequest, "%v", err)
	}
	text := r.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, problem.New(http.StatusBadRequest, "wait=%.40q must be a duration such as 30s", text)
	}
	return min(wait, api.MaxWait), nil
}

func (g *Gateway) writeState(w http.ResponseWriter, r *http.Request, function, id string, state *wire.InvocationState) error {
	if err := invoker.CheckAccepted(w, function, id, state); err != nil {
		return err
	}
	header, version, result := w.Header(), hex.EncodeToString(state.Manifest), state.Result
	header.Set(api.HeaderInvocationID, id)
	invoker.SetVersion(header, state)
	if result == nil {
		header.Set("Location", "/v1/functions/"+function+"/invocations/"+url.PathEscape(id))
		writeJSON(w, http.StatusAccepted, api.Accepted{ID: id, Version: version})
		return nil
	}
	if err := g.checkTokenAfterWait(r, auth.Invoke); err != nil {
		return err
	}
	return invoker.DescribeUnconfirmed(w, id, g.invoker.WriteResult(r.Context(), w, invoker.DescribeResult(state), function, id, state))
}
