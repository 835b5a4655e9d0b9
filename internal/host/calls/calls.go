// Package calls serves Lambda's Invoke API to running handlers, so that a call between functions completes once
// even if its caller runs again.
//
// A call's invocation ID is a function of its caller's invocation and of what it asks for (series.go, repeats.go). A
// rerun that makes the same call therefore joins the first one, or gets its saved result. The host submits the call
// to the callee's shard as a gateway would, so no gateway's failure concerns it. The time that a call waits for the
// platform does not count against the caller's timeout (stall.go).
package calls

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/gateway/lambdaapi"
	"github.com/burst-runtime/burst/internal/gateway/ledgerclient"
	"github.com/burst-runtime/burst/internal/host/runclock"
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
	// getHandlerTime asks the host at address.
	getHandlerTime func(ctx context.Context, address string, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error)
	// isNeeded is closed by connect.
	isNeeded chan struct{}
	connect  func()
}

// New returns a Server whose calls wait until Run is called.
func New(config Config) *Server {
	s := &Server{router: config.Router, ledger: ledgerclient.New(config.Endpoint, config.Router, invoker.DecisionTimeout), isNeeded: make(chan struct{})}
	s.invoker = invoker.New(invoker.Config{Router: config.Router, Ledger: s.ledger, Clock: config.Clock})
	s.getHandlerTime = func(ctx context.Context, address string, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
		return wire.NewHostClient(config.Endpoint.Conn(address, transport.ClassControl)).GetHandlerTime(ctx, request)
	}
	s.connect = sync.OnceFunc(func() { close(s.isNeeded) })
	return s
}

// Run keeps streams to the stores from the first run that may make a call, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	select {
	case <-s.isNeeded:
		s.router.EnableDetours()
		s.ledger.Run(ctx)
	case <-ctx.Done():
	}
}

// Caller serves the calls of one run. It is safe for concurrent use.
type Caller interface {
	http.Handler
	// GetLoss returns how long the calls have waited for the platform.
	GetLoss() runclock.CallLoss
	// MeasureFinalLoss is GetLoss once the handler has ended. It asks about the unanswered calls, which may take reportTimeout.
	MeasureFinalLoss() runclock.CallLoss
	// HasCalled reports whether the run has sent a valid call, other than a dry run.
	HasCalled() bool
	// HasOpenCall reports whether the sandbox still waits for an answer.
	HasOpenCall() bool
	// Close ends the open calls, and returns the value of wire.CompleteRequest.CallIds.
	Close() (callIDs []string)
	// ListUnansweredCalls follows Close, and returns the value of wire.CompleteRequest.AwaitedCalls.
	ListUnansweredCalls() []*wire.AwaitedCall
}

// caller is one run of an invocation.
type caller struct {
	*Server
	// ctx ends with the run.
	ctx      context.Context
	cancel   context.CancelFunc
	function string
	run      *wire.RunID
	// identity is equal in every run of the invocation, and whenever its caller repeats it after a failure or after its
	// result has expired. wire.ChainID tells apart other uses of the ID, which the result of a call may have outlasted.
	// Earlier releases used the root's arrival time, which a client's retry after a restore changes.
	identity string
	// chainID is what the calls inherit.
	chainID           *wire.ChainID
	rootArrivalUnixNs int64
	config            *wire.FunctionConfig
	depth, retryCount uint32
	payloadBytes      *semaphore.Weighted
	// getMux builds the routes at the first call, off the start path.
	getMux    func() *http.ServeMux
	openCount atomic.Int32
	hasCalled atomic.Bool
	stalls    stallMeter
	watchers  watcherSet
	// unanswered is set by Close.
	unanswered []*wire.AwaitedCall
	// repeats is nil in a chain of calls that an earlier release has begun, and usedIDs in every other.
	repeats *repeats
	usedIDs *usedIDs

	mu     sync.Mutex
	series map[fingerprint]*series
}

// NewCaller returns nil if the run's function may make no calls.
func (s *Server) NewCaller(release *wire.ReleaseRequest) Caller {
	if len(release.Version.GetConfig().GetAllowInvoke()) == 0 {
		return nil
	}
	s.connect()
	rootArrivalUnixNs := cmp.Or(release.RootArrivalUnixNs, release.ArrivalUnixNs)
	c := &caller{
		Server: s, identity: fmt.Sprintf("%s %q %d", release.Run.Function, GetRequestID(release), rootArrivalUnixNs), rootArrivalUnixNs: rootArrivalUnixNs,
		function: release.Run.Function, run: release.Run, config: release.Version.Config, depth: release.CallDepth, retryCount: release.RetryCount,
		payloadBytes: semaphore.NewWeighted(maxPayloadBytes), series: map[fingerprint]*series{},
	}
	if release.CallContext != nil {
		chainID := release.CallContext.ChainId
		c.chainID, c.repeats = &wire.ChainID{RootPeriod: chainID.GetRootPeriod()}, newRepeats(release)
		c.identity = fmt.Sprintf("%s %q %x %d %d", release.Run.Function, GetRequestID(release), release.EventHash, chainID.GetRootPeriod(), chainID.GetOldestBucketId())
	} else if c.usedIDs = newUsedIDs(release.CallIds); release.Attempt > release.RetryCount+1 {
		c.usedIDs.add(formatLostRunMark(release.RetryCount))
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.stalls.ctx, c.stalls.server = c.ctx, s
	c.getMux = sync.OnceValue(func() *http.ServeMux {
		mux := http.NewServeMux()
		lambdaapi.Route(mux, c.serveCall)
		return mux
	})
	return c
}

func (c *caller) ServeHTTP(w http.ResponseWriter, r *http.Request) { c.getMux().ServeHTTP(w, r) }

func (c *caller) HasOpenCall() bool { return c.openCount.Load() > 0 }

func (c *caller) HasCalled() bool { return c.hasCalled.Load() }

func (c *caller) Close() []string {
	c.unanswered = c.stalls.listUnansweredCalls()
	c.cancel()
	c.watchers.close()
	if c.repeats != nil {
		return c.repeats.listNextIDs()
	}
	return c.usedIDs.list()
}

func (c *caller) serveCall(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	c.openCount.Add(1)
	call, err := c.readCall(ctx, w, r)
	if err != nil {
		c.openCount.Add(-1)
		return err
	}
	if !call.IsDryRun {
		c.hasCalled.Store(true)
	}
	// A call ends before the first byte of its answer, because the handler may make more calls before it reads the body.
	endCall := sync.OnceFunc(func() {
		c.openCount.Add(-1)
		c.payloadBytes.Release(int64(len(call.Payload)))
		call.Payload = nil
	})
	defer endCall()
	switch {
	case call.IsDryRun:
		timeout := time.Duration(c.config.TimeoutMs) * time.Millisecond
		if _, err = membership.CallCatalog(ctx, c.router, timeout, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: call.Function}); err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	case call.IsNamed:
		named := submission{id: call.ID, onAnswer: endCall}
		if c.repeats != nil {
			named.callContext = &wire.CallContext{ChainId: c.chainID}
		}
		return c.completeCall(ctx, w, call, named)
	}
	return c.serveUnnamedCall(ctx, w, call, endCall)
}

// readCall leaves the length of the call's payload acquired in c.payloadBytes.
func (c *caller) readCall(ctx context.Context, w http.ResponseWriter, r *http.Request) (*lambdaapi.NestedCall, error) {
	// An unknown length is negative, and an empty payload is replaced by an empty object.
	byteCount := max(int64(min(uint64(r.ContentLength), api.MaxEventBytes)), int64(len("{}")))
	if !c.payloadBytes.TryAcquire(byteCount) {
		settleWait := c.stalls.beginPayloadWait()
		if err := c.payloadBytes.Acquire(ctx, byteCount); err != nil {
			return nil, err
		}
		settleWait()
	}
	call, err := lambdaapi.ReadNestedCall(w, r, c.config.AllowInvoke, c.depth, c.rootArrivalUnixNs)
	if err == nil {
		byteCount -= int64(len(call.Payload))
	}
	c.payloadBytes.Release(byteCount)
	return call, err
}

func (c *caller) serveUnnamedCall(ctx context.Context, w http.ResponseWriter, call *lambdaapi.NestedCall, onAnswer func()) error {
	delivery, err := beginDelivery(ctx, call)
	if err != nil {
		return err
	} else if delivery != nil {
		defer c.watchers.add(delivery.watcher)
	}
	try, err := c.findTry(ctx, call, delivery)
	if err != nil {
		return err
	}
	isAnswered, hasReturned := false, false
	// An answer that the host aborts after its first part panics, while the client is still there.
	defer func() { try.end(!hasReturned && ctx.Err() == nil) }()
	complete := c.completeRepeatableCall
	if c.repeats == nil {
		complete = c.completeLegacyCall
	}
	err = complete(ctx, w, call, try, func() {
		isAnswered = true
		if delivery != nil {
			try.series.setDelivery(try.callID, delivery)
		}
		try.markAnswered()
		onAnswer()
	})
	hasReturned = true
	if delivery != nil {
		delivery.isWritten.Store(isAnswered)
	}
	return err
}

// findTry takes a nil delivery for a call that is not from a legacy SDK. Unless it fails, the try's end must follow.
func (c *caller) findTry(ctx context.Context, call *lambdaapi.NestedCall, delivery *delivery) (*try, error) {
	identical := c.getSeries(call)
	// The answers to asynchronous calls are all alike, so their order cannot matter.
	try, isParallel := identical.beginTry(ctx, call.ID, call.IsAsync)
	if try == nil && !isParallel {
		return nil, ctx.Err()
	}
	if delivery != nil {
		if retry, err := identical.claimUnreadAnswer(ctx, delivery); retry != nil || err != nil {
			if try != nil {
				try.end(false)
			}
			return retry, err
		}
	}
	if isParallel {
		return nil, call.RejectParallelCall()
	}
	return try, nil
}

// submission is one invocation that may answer a call.
type submission struct {
	id          string
	callContext *wire.CallContext
	// checkOutcome, which may be nil, gets the outcome of each submit. The client does not get a result that it skips.
	checkOutcome func(state *wire.InvocationState, err error) (isSkipped bool)
	// onAnswer precedes the first byte of an answer to a client that still waits. Afterwards the client may have
	// closed its connection, or have sent its next call.
	onAnswer func()
	// onSubmit, which may be nil, precedes each submit.
	onSubmit func()
}

func (c *caller) completeCall(ctx context.Context, w http.ResponseWriter, call *lambdaapi.NestedCall, s submission) error {
	wait := c.stalls.beginWait(call.Function, s.id, call.IsAsync)
	defer func() { c.endWait(wait, ctx.Err() != nil) }()
	return repeatUntilFinal(ctx, func() (*wire.InvocationState, error) {
		if s.onSubmit != nil {
			s.onSubmit()
		}
		state, err := call.Submit(ctx, w, c.invoker, s.id, s.callContext)
		if s.checkOutcome != nil && s.checkOutcome(state, err) {
			wait.settle(state.Result)
			return state, nil
		} else if err != nil {
			return state, err
		}
		answer := &answerWriter{ResponseWriter: w, caller: c, key: wait.key, onFirstWrite: func() {
			if ctx.Err() == nil {
				wait.settle(state.Result)
				s.onAnswer()
			}
		}}
		defer answer.abandonTransfer()
		err = call.WriteAnswer(ctx, answer, c.invoker, state)
		answer.settleTransfer()
		return state, err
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

// repeatUntilFinal waits out refusals and failovers. The caller is accepted work, which would fail halfway once
// its SDK had used up its few tries.
func repeatUntilFinal(ctx context.Context, try func() (*wire.InvocationState, error)) error {
	for {
		_, err := try()
		if err == nil {
			return nil
		}
		delay, isTemporary := lambdaapi.GetRetryAfter(err)
		if !isTemporary || !clock.Sleep(ctx, max(delay, minRetryDelay)) {
			return err
		}
	}
}
