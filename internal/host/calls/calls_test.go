package calls

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const calleeTime = time.Second

// fakeCluster is a shard and a host. Its callee returns its invocation ID after calleeTime and startDelay.
type fakeCluster struct {
	invoker.ShardRouter
	server   *Server
	journals fakeJournals
	runCount uint32
	// callContext is nil in a chain of calls that an earlier release has begun.
	callContext *wire.CallContext

	mu sync.Mutex
	// refusal answers new IDs unless it is nil.
	refusal      *wire.InvocationState
	startDelay   time.Duration
	isHostPaused bool
	// isUnassigned reports no host for an accepted call.
	isUnassigned bool
	// silentFunction gets no answers.
	silentFunction string
	acceptedAt     map[string]time.Time
	nonces         map[string]uint64
	// resultDelay is the time from the end of the callee's handler until its result is saved.
	resultDelay time.Duration
}

func (*fakeCluster) ShardCount() int                { return 1 }
func (*fakeCluster) ShardFor(string, string) uint32 { return 1 }

func (f *fakeCluster) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeCluster) listAcceptedIDs() (ids []string) {
	f.update(func() { ids = slices.Sorted(maps.Keys(f.acceptedAt)) })
	return ids
}

func (f *fakeCluster) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := call.Submit.GetInvocationId() + call.Get.GetInvocationId()
	_, isKnown := f.acceptedAt[id]
	switch {
	case call.Submit.GetFunction()+call.Get.GetFunction() == f.silentFunction:
		return func() {}
	case isKnown:
	case call.Submit == nil:
		replies <- &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
		return func() {}
	case f.refusal != nil:
		replies <- f.refusal
		return func() {}
	default:
		f.acceptedAt[id], f.nonces[id] = time.Now(), call.Submit.CallContext.GetNonce()
	}
	result := &wire.InvocationState{
		Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte(id), HandlerTimeNs: int64(calleeTime)}, CallNonce: f.nonces[id],
	}
	remaining := f.startDelay + calleeTime + f.resultDelay - time.Since(f.acceptedAt[id])
	if remaining <= 0 {
		replies <- result
		return func() {}
	}
	accepted := &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED}
	if isKnown && !f.isUnassigned { // The answer that accepts a new invocation names no host.
		accepted.HostAddress = "host-2"
	}
	replies <- accepted
	timer := time.AfterFunc(remaining, func() { replies <- result })
	return func() { timer.Stop() }
}

func (f *fakeCluster) getHandlerTime(ctx context.Context, _ string, request *wire.HandlerTimeRequest) (answer *wire.HandlerTime, err error) {
	f.update(func() {
		if !f.isHostPaused {
			elapsed := max(0, time.Since(f.acceptedAt[request.InvocationId])-f.startDelay)
			answer = &wire.HandlerTime{DurationNs: int64(min(elapsed, calleeTime)), ElapsedNs: int64(elapsed)}
		}
	})
	if answer == nil {
		<-ctx.Done()
		return nil, errors.New("no answer")
	}
	return answer, nil
}

func (f *fakeCluster) startRun(t *testing.T, retryCount uint32, callIDs []string) Caller {
	f.runCount++
	run := f.server.NewCaller(&wire.ReleaseRequest{
		Attempt: f.runCount, CallContext: f.callContext,
		Run: &wire.RunID{Function: "shop", InvocationId: "order-1"}, ArrivalUnixNs: 1_700_000_000_000_000_000, RetryCount: retryCount, CallIds: callIDs,
		Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}, TimeoutMs: 3000}},
	})
	t.Cleanup(run.Close)
	_, err := run.LoadJournal(t.Context())
	require.NoError(t, err)
	run.StartClock(func() time.Duration { return 0 }, func() {})
	return run
}

// runWithCluster runs test for chains of calls that cluster versions 4, 5 and 6 have begun.
func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runWithCallContext(t, nil, test)
	runWithCallContext(t, &wire.CallContext{ChainId: &wire.ChainID{}}, test)
	runWithCallContext(t, &wire.CallContext{}, test)
}

func runWithCallContext(t *testing.T, callContext *wire.CallContext, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeCluster{acceptedAt: map[string]time.Time{}, nonces: map[string]uint64{}, callContext: callContext}
		f.server = &Server{invoker: invoker.New(invoker.Config{Router: f, Ledger: f}), journals: &f.journals, getHandlerTime: f.getHandlerTime, getClusterVersion: getLatestVersion, connect: func() {}}
		test(t, f)
	})
}

// closingRecorder is a client that closes its connection as soon as it has the answer.
type closingRecorder struct {
	*httptest.ResponseRecorder
	close context.CancelFunc
}

func (r closingRecorder) Write(body []byte) (int, error) {
	defer r.close()
	return r.ResponseRecorder.Write(body)
}

func sendCall(ctx context.Context, run Caller, invocationType string) *httptest.ResponseRecorder {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(`{"order":1}`))
	request.Header.Set("X-Amz-Invocation-Type", invocationType)
	request.Header.Set("Amz-Sdk-Invocation-Id", rand.Text())
	response := httptest.NewRecorder()
	run.ServeHTTP(closingRecorder{response, cancel}, request)
	return response
}

func invoke(ctx context.Context, run Caller) string { return sendCall(ctx, run, "").Body.String() }

func sendParallelCalls(t *testing.T, run Caller, invocationType string, count int) []*httptest.ResponseRecorder {
	responses := make([]*httptest.ResponseRecorder, count)
	var group sync.WaitGroup
	for index := range responses {
		group.Go(func() { responses[index] = sendCall(t.Context(), run, invocationType) })
	}
	group.Wait()
	return responses
}

func buildRefusal() *wire.InvocationState {
	return &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_REFUSED, RetryAfterMs: 100}
}

// storedIDPrefix is what the releases of cluster version 3 derive for the call of invoke.
const storedIDPrefix = "call-f4f3bbffa0e2eb269c0b8c73e2c33bf4-"

// These are what cluster version 5 derives, and later ones.
const (
	periodIDPrefix  = "call-edb7b124f9173fef25741b3c3e44c442-"
	currentIDPrefix = "call-a98a6b867116154d84fa12c761e54448-"
)

func (f *fakeCluster) getIDPrefix() string {
	if f.callContext == nil {
		return storedIDPrefix
	} else if f.callContext.ChainId != nil {
		return periodIDPrefix
	}
	return currentIDPrefix
}

func TestClientThatClosesAfterItsAnswerGetsANewCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		for range 2 { // the second run is a rerun
			run := f.startRun(t, 0, nil)
			for index := range 3 {
				require.Equal(t, f.getIDPrefix()+"0-"+strconv.Itoa(index), invoke(t.Context(), run))
				require.False(t, run.MaySendRetry())
			}
		}
	})
}

func TestRetryFindsTheCallsOfAnEarlierRelease(t *testing.T) {
	runWithCallContext(t, nil, func(t *testing.T, f *fakeCluster) {
		for _, suffix := range []string{"0-0", "2-1", "3-2"} { // the last is of an interrupted run
			f.acceptedAt[storedIDPrefix+suffix] = time.Now().Add(-time.Hour)
		}
		expectedIDs, run := f.listAcceptedIDs(), f.startRun(t, 3, nil)
		require.Equal(t, expectedIDs, []string{invoke(t.Context(), run), invoke(t.Context(), run), invoke(t.Context(), run)})
	})
}

func TestHandlerThatGivesUpJoinsItsCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		ctx, closeFirst := context.WithCancel(t.Context())
		go invoke(ctx, run)
		synctest.Wait()
		require.True(t, run.MaySendRetry())
		time.AfterFunc(calleeTime/2, closeFirst) // the host notices this after the second call has arrived
		require.Equal(t, f.getIDPrefix()+"0-0", invoke(t.Context(), run))
		require.Len(t, f.listAcceptedIDs(), 1)
	})
}

func TestIdenticalParallelCallsAreRefusedBeforeTheyRun(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		refusedCount := 0
		for _, response := range sendParallelCalls(t, f.startRun(t, 0, nil), "", 4) {
			if response.Code == http.StatusBadRequest {
				require.Contains(t, response.Body.String(), "put an index in each Payload")
				refusedCount++
			}
		}
		require.Equal(t, 3, refusedCount)
		require.Len(t, f.listAcceptedIDs(), 1)
	})
}

func TestRetryRepeatsNoneOfIdenticalParallelEvents(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		for retryCount := range uint32(2) {
			for _, response := range sendParallelCalls(t, f.startRun(t, retryCount, nil), "Event", 5) {
				require.Equal(t, http.StatusAccepted, response.Code)
			}
			require.Len(t, f.listAcceptedIDs(), 5)
		}
	})
}

func TestRetryKeepsTheIDOfAnExpiredCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		expectedID := invoke(t.Context(), first)
		f.update(func() { clear(f.acceptedAt) })
		require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 1, nil)))
	})
}

func TestRetryKeepsTheIDOfAnExpiredCallOfALostRun(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		expectedID := invoke(t.Context(), f.startRun(t, 0, nil))
		f.startRun(t, 0, nil).Close() // It fails before the call.
		f.update(func() { clear(f.acceptedAt) })
		require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 1, nil)))
	})
}

func TestRerunOfARetryKeepsTheIDsOfItsRound(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		expectedID := invoke(t.Context(), f.startRun(t, 1, nil))
		require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 1, nil)))
	})
}

func TestEndOfARunEndsItsCalls(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.refusal = buildRefusal()
		run := f.startRun(t, 0, nil)
		go invoke(t.Context(), run)
		synctest.Wait()
		run.Close()
		f.update(func() { f.refusal = nil })
		time.Sleep(time.Minute)
		require.Empty(t, f.listAcceptedIDs())
	})
}

func TestCallsOfANestedInvocationFollowFromItsRoot(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		findCallID := func(arrivalUnixNs, rootArrivalUnixNs int64) string {
			run := f.server.NewCaller(&wire.ReleaseRequest{
				Run: &wire.RunID{Function: "order", InvocationId: "order-1"}, CallDepth: 1, ArrivalUnixNs: arrivalUnixNs, RootArrivalUnixNs: rootArrivalUnixNs,
				Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
			})
			defer run.Close()
			return invoke(t.Context(), run)
		}
		require.Equal(t, findCallID(10, 1), findCallID(20, 1))
		require.NotEqual(t, findCallID(10, 1), findCallID(20, 2))
		require.NotEqual(t, findCallID(10, 0), findCallID(20, 0))
	})
}

// order has charged and then failed, so its caller's retry repeats it.
func TestRepeatOfAFailedCalleeKeepsTheIDsOfItsCalls(t *testing.T) {
	var chargeIDs []string
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		first := f.startRun(t, 0, nil)
		failedID := f.invokeFailingCallee(t, first)
		for _, orderID := range []string{failedID, invoke(t.Context(), f.startRun(t, 1, nil))} {
			run := f.server.NewCaller(&wire.ReleaseRequest{
				Run: &wire.RunID{Function: "order", InvocationId: orderID}, CallDepth: 1, RootArrivalUnixNs: 1, CallContext: f.callContexts[orderID],
				Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
			})
			chargeIDs = append(chargeIDs, invoke(t.Context(), run))
			run.Close()
		}
		require.Contains(t, chargeIDs[0], "call-")
	})
	require.Equal(t, chargeIDs[0], chargeIDs[1])
}

// A retry after a restore has a new arrival time. Only the records of earlier releases have a chain ID.
func TestSecondAcceptanceKeepsTheIDsOfItsCallsOnlyInTheSameChain(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		findCallID := func(id, eventHash string, arrivalUnixNs int64) string {
			run := f.server.NewCaller(&wire.ReleaseRequest{
				Run: &wire.RunID{Function: "shop", InvocationId: id}, EventHash: []byte(eventHash), ArrivalUnixNs: arrivalUnixNs, CallContext: f.callContext,
				Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
			})
			defer run.Close()
			return invoke(t.Context(), run)
		}
		expectedID := findCallID("order-1", "a", 10)
		require.Equal(t, expectedID, findCallID("order-1", "a", 20))
		require.NotEqual(t, expectedID, findCallID("order-1", "b", 20))
		require.NotEqual(t, expectedID, findCallID("order-2", "a", 10))
		for _, chainID := range []*wire.ChainID{{RootPeriod: 1}, {OldestBucketId: 1}} {
			f.callContext = &wire.CallContext{ChainId: chainID}
			require.NotEqual(t, expectedID, findCallID("order-1", "a", 20))
		}
	})
}

// The SDK is in its backoff when the handler returns.
func TestRunWithAClosedRequestMaySendARetry(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		require.Empty(t, sendPayload(t, run, "pay", calleeTime/2))
		require.NotEmpty(t, sendPayload(t, run, "mail", time.Hour))
		require.True(t, run.MaySendRetry())
	})
}
