// Package calls serves Lambda's Invoke API to running handlers, so that a call between functions completes once
// even if its caller runs again.
//
// A call's invocation ID is a function of its caller's invocation and of what it asks for (series.go). A rerun
// that makes the same call therefore joins the first one, or gets its saved result. The host submits the call to
// the callee's shard as a gateway would, so no gateway's failure concerns it.
package calls

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/gateway/lambdaapi"
	"github.com/burst-runtime/burst/internal/gateway/ledgerclient"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxPayloadBytes bounds the payloads that the calls of one run hold in the host.
	maxPayloadBytes = 4 * api.MaxEventBytes
	minRetryDelay   = 5 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Clock    *clock.Clock
}

// Server holds what the calls of one host share. It is safe for concurrent use.
type Server struct {
	router  *router.Router
	ledger  *ledgerclient.Client
	invoker *invoker.Invoker
	// isNeeded is closed by connect.
	isNeeded chan struct{}
	connect  func()
}

// New returns a Server whose calls wait until Run is called.
func New(config Config) *Server {
	s := &Server{router: config.Router, ledger: ledgerclient.New(config.Endpoint, config.Router, invoker.DecisionTimeout), isNeeded: make(chan struct{})}
	s.invoker = invoker.New(invoker.Config{Router: config.Router, Ledger: s.ledger, Clock: config.Clock})
	s.connect = sync.OnceFunc(func() { close(s.isNeeded) })
	return s
}

// Run keeps streams to the stores from the first run that may make a call, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	select {
	case <-s.isNeeded:
		s.ledger.Run(ctx)
	case <-ctx.Done():
	}
}

// caller is one run of an invocation.
type caller struct {
	*Server
	// identity is equal in every run of the invocation. Its arrival time tells apart two uses of an ID that
	// has expired in between, which the result of a call may have outlasted.
	identity          string
	config            *wire.FunctionConfig
	depth, retryCount uint32
	payloadBytes      *semaphore.Weighted

	mu     sync.Mutex
	series map[fingerprint]*series
}

// NewHandler returns the handler for the calls of one run, or nil if its function may make none.
func (s *Server) NewHandler(release *wire.ReleaseRequest) http.Handler {
	if len(release.Version.GetConfig().GetAllowInvoke()) == 0 {
		return nil
	}
	s.connect()
	c := &caller{
		Server: s, identity: fmt.Sprintf("%s %q %d", release.Run.Function, release.Run.InvocationId, release.ArrivalUnixNs),
		config: release.Version.Config, depth: release.CallDepth, retryCount: release.RetryCount,
		payloadBytes: semaphore.NewWeighted(maxPayloadBytes), series: map[fingerprint]*series{},
	}
	// The routes are built at the first call, off the start path.
	getMux := sync.OnceValue(func() *http.ServeMux {
		mux := http.NewServeMux()
		lambdaapi.Route(mux, c.serveCall)
		return mux
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { getMux().ServeHTTP(w, r) })
}

func (c *caller) serveCall(w http.ResponseWriter, r *http.Request) (err error) {
	// A handler that has returned may leave a call open in its frozen sandbox.
	timeout := time.Duration(c.config.TimeoutMs) * time.Millisecond
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	byteCount := int64(min(uint64(r.ContentLength), api.MaxEventBytes)) // an unknown length is negative
	if err := c.payloadBytes.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer c.payloadBytes.Release(byteCount)
	call, err := lambdaapi.ReadNestedCall(w, r, c.config.AllowInvoke, c.depth)
	switch {
	case err != nil:
		return err
	case call.IsDryRun:
		if _, err = membership.CallCatalog(ctx, c.router, timeout, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: call.Function}); err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	case call.IsNamed:
		return repeatUntilFinal(ctx, func() error { return call.Submit(ctx, w, c.invoker, call.ID) })
	}
	identical := c.getSeries(call)
	position := identical.takePosition(call.ID)
	defer func() { identical.endTry(position, err == nil && r.Context().Err() == nil) }()
	return repeatUntilFinal(ctx, func() error {
		id, err := identical.findID(position, c.retryCount, func(id string) (outcome, error) { return c.readOutcome(ctx, call, id) })
		if err != nil {
			return err
		}
		return call.Submit(ctx, w, c.invoker, id)
	})
}

// getSeries leaves the client context out of the fingerprint, because tracing libraries put their IDs there.
func (c *caller) getSeries(call *lambdaapi.NestedCall) *series {
	key := fingerprint(sha256.Sum256(fmt.Appendf(nil, "%s %s %t %x", c.identity, call.Function, call.IsAsync, sha256.Sum256(call.Payload))))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.series[key] == nil {
		c.series[key] = newSeries(key)
	}
	return c.series[key]
}

// readOutcome waits for a call that an earlier round has left running.
func (c *caller) readOutcome(ctx context.Context, call *lambdaapi.NestedCall, id string) (outcome, error) {
	wait := api.MaxWait
	if call.IsAsync {
		wait = 0
	}
	switch state, err := c.invoker.Get(ctx, call.Function, id, wait); {
	case err != nil:
		return 0, err
	case state.Status == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION:
		return outcomeUnknown, nil
	case call.IsAsync: // its acceptance is its success, and it has retries of its own
		return outcomeSucceeded, nil
	case state.Result == nil:
		return 0, problem.New(http.StatusServiceUnavailable, "call %s of an earlier run has not finished", id)
	case state.Result.FunctionError != "":
		return outcomeFailed, nil
	default:
		return outcomeSucceeded, nil
	}
}

// repeatUntilFinal waits out refusals and failovers. The caller is accepted work, which would fail halfway once
// its SDK had used up its few tries.
func repeatUntilFinal(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if delay, isTemporary := lambdaapi.GetRetryAfter(err); !isTemporary || !clock.Sleep(ctx, max(delay, minRetryDelay)) {
			return err
		}
	}
}
