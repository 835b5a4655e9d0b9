// Package calls serves Lambda's Invoke API to running handlers, so that a call between functions completes once
// even if its caller runs again.
//
// A call's invocation ID is a function of its caller's invocation and of what it asks for (identity.go, series.go). The
// host commits each call to the caller's journal (recorder.go), and then submits it to the callee's shard as a gateway
// would, so no gateway's failure concerns it. A rerun gets the recorded answer, or joins the invocation (answers.go).
// The time that a call waits for the platform does not count against the caller's timeout (stall.go).
package calls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/frontend/ledgerclient"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxPayloadBytes bounds the payloads that the calls of a first run hold in the host.
const maxPayloadBytes = 4 * api.MaxEventBytes

// Config configures a Server.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Clock    *clock.Clock
}

// journalStore is the part of *invoker.Invoker that reaches journals.
type journalStore interface {
	AppendJournal(context.Context, *wire.AppendJournalRequest) error
	ReadJournal(ctx context.Context, function, id string, nonce uint64) (*wire.Journal, error)
}

// Server holds what the calls of one host share. It is safe for concurrent use.
type Server struct {
	router         *router.Router
	ledger         *ledgerclient.Client
	invoker        *invoker.Invoker
	journals       journalStore
	versionNumbers *lambdaapi.VersionNumbers
	// getHandlerTime asks the host at address.
	getHandlerTime    func(ctx context.Context, address string, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error)
	getClusterVersion func() uint32
	// isNeeded is closed by connect.
	isNeeded chan struct{}
	connect  func()
}

// New returns a Server whose calls wait until Run is called.
func New(config Config) *Server {
	s := &Server{router: config.Router, ledger: ledgerclient.New(config.Endpoint, config.Router, invoker.DecisionTimeout), isNeeded: make(chan struct{})}
	s.invoker = invoker.New(invoker.Config{Router: config.Router, Ledger: s.ledger, Clock: config.Clock})
	s.journals, s.getClusterVersion = s.invoker, config.Endpoint.GetClusterVersion
	s.versionNumbers = lambdaapi.NewVersionNumbers(versionLister{config.Router})
	s.getHandlerTime = func(ctx context.Context, address string, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
		return wire.NewHostClient(config.Endpoint.Conn(address, transport.ClassControl)).GetHandlerTime(ctx, request)
	}
	s.connect = sync.OnceFunc(func() { close(s.isNeeded) })
	return s
}

// versionLister calls the catalog's leader.
type versionLister struct{ router *router.Router }

func (l versionLister) ListVersions(ctx context.Context, key *wire.VersionKey, _ ...grpc.CallOption) (*wire.VersionList, error) {
	return router.CallMethod(ctx, l.router, router.CatalogGroup, wire.NewCatalogClient, wire.CatalogClient.ListVersions, key)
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
	// LoadJournal precedes the handler, which must start from the snapshot if isReplay is set.
	LoadJournal(ctx context.Context) (isReplay bool, err error)
	// GetFinalFailure follows LoadJournal. Unless it returns nil, the handler must not run, and that is the result.
	GetFinalFailure() *wire.JournalFailure
	// StartClock follows LoadJournal and precedes the handler. getProgress reads the run's clock, and expire makes the run time out.
	StartClock(getProgress func() time.Duration, expire func())
	// BeforeNetworkWrite returns nil once bytes of the sandbox may leave the host.
	BeforeNetworkWrite(journal.Write) error
	// These two are those of journal.Journal.
	EndsWithWrite() bool
	MayHaveCompensated() bool
	// GetLoss returns how long the calls have waited for the platform.
	GetLoss() runclock.CallLoss
	// MeasureFinalLoss is the part of GetLoss that a rerun can avoid, once the handler has failed. It asks about the unanswered
	// calls, which may take reportTimeout.
	MeasureFinalLoss() runclock.CallLoss
	// MaySendRetry reports whether an SDK in the sandbox may still repeat a request of this run.
	MaySendRetry() bool
	// Restart follows the handler. If that has reacted to a withheld answer or made an ambiguous call, it closes the Caller, and
	// returns the one with which the handler must run again in a new sandbox. Otherwise it returns nil.
	Restart() Caller
	// Close ends the open calls.
	Close()
	// CheckResult follows Close, and takes the handler's failure or nil. The Divergence is nil if the result may be saved.
	CheckResult(ctx context.Context, failure *wire.JournalFailure) (*Divergence, error)
	// ListUnansweredCalls follows Close, and returns the value of wire.CompleteRequest.AwaitedCalls.
	ListUnansweredCalls() []*wire.AwaitedCall
}

// caller is one run of an invocation.
type caller struct {
	*Server
	recorder
	// ctx ends with the run.
	ctx          context.Context
	cancel       context.CancelFunc
	function     string
	run          *wire.RunID
	release      *wire.ReleaseRequest
	config       *wire.FunctionConfig
	depth        uint32
	payloadBytes *semaphore.Weighted
	// getProgress and expire are the arguments of StartClock.
	getProgress func() time.Duration
	expire      func()
	// retryableCount is the number of requests that are open, or have ended without a status that is final for an SDK.
	retryableCount atomic.Int32
	stalls         stallMeter
	// unanswered is set by Close.
	unanswered []*wire.AwaitedCall

	seriesMu sync.Mutex
	series   map[requestHash]*series
}

// NewCaller returns nil if the run's function may make no calls.
func (s *Server) NewCaller(release *wire.ReleaseRequest) Caller {
	if len(release.Version.GetConfig().GetAllowInvoke()) == 0 {
		return nil
	}
	s.connect()
	return s.newCaller(release)
}

func (s *Server) newCaller(release *wire.ReleaseRequest) *caller {
	c := &caller{
		Server: s, recorder: recorder{journal: journal.New(nil), openRequests: map[*openRequest]struct{}{}, waitingReceipts: map[*receipt.Answer]struct{}{}},
		function: release.Run.Function, run: release.Run, release: release,
		config: release.Version.Config, depth: release.CallDepth, payloadBytes: semaphore.NewWeighted(maxPayloadBytes), series: map[requestHash]*series{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.stalls.ctx, c.stalls.server = c.ctx, s
	return c
}

type callerKey struct{}

// getMux returns the routes of all runs, which find their caller in the request's context.
var getMux = sync.OnceValue(func() *http.ServeMux {
	mux := http.NewServeMux()
	lambdaapi.Route(mux, func(w http.ResponseWriter, r *http.Request) error {
		return r.Context().Value(callerKey{}).(*caller).serveCall(w, r)
	})
	return mux
})

func (c *caller) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	c.retryableCount.Add(1)
	getMux().ServeHTTP(&statusWriter{ResponseWriter: w, onStatus: func(status int) {
		if isClientWaiting(ctx) && status < http.StatusInternalServerError && status != http.StatusTooManyRequests {
			c.retryableCount.Add(-1)
		}
	}}, r.WithContext(context.WithValue(ctx, callerKey{}, c)))
}

func isClientWaiting(ctx context.Context) bool {
	return ctx.Err() == nil && !receipt.FromContext(ctx).IsUnread()
}

func (c *caller) MaySendRetry() bool {
	c.seriesMu.Lock()
	defer c.seriesMu.Unlock()
	for _, identicalCalls := range c.series {
		if identicalCalls.hasUnreadAnswer() {
			return true
		}
	}
	return c.retryableCount.Load() > 0
}

func (c *caller) Close() {
	c.unanswered = c.stalls.listUnansweredCalls()
	c.isClosed.Store(true)
	c.cancel()
}

func (c *caller) serveCall(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	call, err := c.readCall(ctx, w, r)
	if err != nil {
		return err
	}
	// A call ends before the first byte of its answer, because the handler may make more calls before it reads the body.
	endCall := sync.OnceFunc(func() {
		c.payloadBytes.Release(int64(len(call.Payload)))
		call.Payload = nil
	})
	defer endCall()
	if call.IsDryRun {
		timeout := time.Duration(c.config.TimeoutMs) * time.Millisecond
		list, err := membership.CallCatalog(ctx, c.router, timeout, wire.CatalogClient.ListVersions, &wire.VersionKey{Function: call.Function})
		if err != nil {
			return err
		}
		return call.AnswerDryRun(w, list)
	}
	return c.completeCall(ctx, w, call, endCall)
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
	call, err := lambdaapi.ReadNestedCall(w, r, c.config.AllowInvoke, c.depth)
	if err == nil {
		byteCount -= int64(len(call.Payload))
	}
	c.payloadBytes.Release(byteCount)
	return call, err
}

func (c *caller) completeCall(ctx context.Context, w http.ResponseWriter, request *lambdaapi.NestedCall, onAnswer func()) error {
	hash := hashRequest(request)
	tryRequest := callRequest{callID: request.RequestID}
	if request.Name == "" {
		tryRequest.contextHash = hashClientContext(request.GetClientContext())
	}
	// The answers to asynchronous or named calls are all alike, so their order cannot matter.
	try, err := c.getSeries(hash).beginTry(ctx, tryRequest, request.IsAsync || request.Name != "", receipt.FromContext(ctx))
	switch {
	case errors.Is(err, errParallelCall):
		return request.RejectParallelCall()
	case errors.Is(err, errPartlyReadAnswer), errors.Is(err, errOtherClientContext):
		// The handler sees no error, because it could react by undoing the earlier call.
		message := fmt.Sprintf("the host cannot tell whether a call of function %s is a retry or a new call, because %v, and no restart has avoided that; "+
			"give each call its own DurableExecutionName, which its retries repeat", request.Function, err)
		c.updateJournal(func(j *journal.Journal) { j.EndAtAmbiguousCall(message) })
		c.expire()
		<-ctx.Done()
		return ctx.Err()
	case err != nil:
		return err
	}
	hasReturned := false
	// An answer that the host aborts after its first part panics, while the client is still there.
	defer func() {
		isAborted := !hasReturned && ctx.Err() == nil
		if isAborted {
			c.retryableCount.Add(1)
		}
		try.end(isAborted)
	}()
	opened, err := c.recordCall(ctx, request, hash, uint32(try.index))
	if err == nil {
		defer c.updateJournal(func(*journal.Journal) { c.finishRequestLocked(opened) })
		err = c.answerCall(ctx, w, request, opened, func() {
			try.markAnswered()
			onAnswer()
		})
	}
	hasReturned = true
	return err
}

func (c *caller) getSeries(hash requestHash) *series {
	c.seriesMu.Lock()
	defer c.seriesMu.Unlock()
	if c.series[hash] == nil {
		c.series[hash] = newSeries()
	}
	return c.series[hash]
}
