package calls

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// failingCluster is a fakeCluster whose callee can fail. fakeCluster.mu guards its fields.
type failingCluster struct {
	*fakeCluster
	// shouldFailNext makes the next new ID fail, which failedIDs then holds until it expires.
	shouldFailNext bool
	failedIDs      map[string]bool
	// callContexts has the context with which each ID was last accepted.
	callContexts map[string]*wire.CallContext
}

func runWithFailingCluster(t *testing.T, test func(*testing.T, *failingCluster)) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, base *fakeCluster) {
		f := &failingCluster{fakeCluster: base, failedIDs: map[string]bool{}, callContexts: map[string]*wire.CallContext{}}
		f.server.invoker = invoker.New(invoker.Config{Router: f, Ledger: f})
		test(t, f)
	})
}

func (f *failingCluster) StartCall(shard uint32, class transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	id, hasFailed := call.Submit.GetInvocationId()+call.Get.GetInvocationId(), false
	var callerRound uint64
	f.update(func() {
		if _, isKnown := f.acceptedAt[id]; call.Submit != nil && !isKnown && !f.failedIDs[id] {
			f.shouldFailNext, f.failedIDs[id], f.callContexts[id] = false, f.shouldFailNext, call.Submit.CallContext
		}
		hasFailed, callerRound = f.failedIDs[id], f.callContexts[id].GetCallerRound()
	})
	if !hasFailed {
		return f.fakeCluster.StartCall(shard, class, call, replies)
	}
	replies <- &wire.InvocationState{
		Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte(id), FunctionError: "ConnectionError"}, CallerRound: callerRound,
	}
	return func() {}
}

// getRequestID returns the ID that the handler of an accepted invocation gets.
func (f *failingCluster) getRequestID(id string) string {
	return GetRequestID(&wire.ReleaseRequest{Run: &wire.RunID{InvocationId: id}, CallContext: f.callContexts[id]})
}

func (f *failingCluster) expireResults() {
	f.update(func() {
		clear(f.acceptedAt)
		clear(f.failedIDs)
	})
}

// invokeFailingCallee returns the ID of the call.
func (f *failingCluster) invokeFailingCallee(t *testing.T, run Caller) string {
	f.update(func() { f.shouldFailNext = true })
	response := sendCall(t.Context(), run, "")
	require.NotEmpty(t, response.Header().Get("X-Amz-Function-Error"))
	return response.Body.String()
}

// retryAfterUnseenSuccess returns the request ID of a call in the second retry. The call has succeeded as firstID after
// its caller failed, and has failed in the first retry. Both results have expired.
func (f *failingCluster) retryAfterUnseenSuccess(t *testing.T, firstID string) string {
	first := f.startRun(t, 0, nil)
	ctx, cancel := context.WithTimeout(t.Context(), calleeTime/2)
	defer cancel()
	require.NotEqual(t, firstID, invoke(ctx, first))
	first.Close()
	time.Sleep(calleeTime) // The callee succeeds after its caller has failed.
	require.Equal(t, []string{firstID}, f.listAcceptedIDs())
	f.expireResults()

	second := f.startRun(t, 1, nil)
	require.Equal(t, firstID, f.invokeFailingCallee(t, second))
	f.expireResults()
	return f.getRequestID(invoke(t.Context(), f.startRun(t, 2, nil)))
}

func TestCallWithAnUnseenSuccessKeepsItsIDAfterItsRepeatFails(t *testing.T) {
	const expectedID = currentIDPrefix + "0-0"
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		require.Equal(t, expectedID, f.retryAfterUnseenSuccess(t, expectedID))
	})
}

// The handler of order repeats a failed charge itself. Its caller's retry runs order again after all results have expired.
func TestRepeatOfAnExpiredCalleeKeepsTheIDOfItsSecondTry(t *testing.T) {
	var expectedID, actualID string
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		startOrder := func() Caller {
			return f.server.NewCaller(&wire.ReleaseRequest{
				Run: &wire.RunID{Function: "order", InvocationId: currentIDPrefix + "0-0"}, Attempt: 1,
				CallDepth: 1, ArrivalUnixNs: time.Now().UnixNano(), RootArrivalUnixNs: 1, CallContext: f.callContext,
				Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
			})
		}
		first := startOrder()
		f.invokeFailingCallee(t, first)
		expectedID = invoke(t.Context(), first)
		first.Close()
		require.Equal(t, []string{expectedID}, f.listAcceptedIDs())
		f.expireResults()

		second := startOrder()
		defer second.Close()
		actualID = invoke(t.Context(), second)
		require.Equal(t, []string{actualID}, f.listAcceptedIDs())
		expectedID, actualID = f.getRequestID(expectedID), f.getRequestID(actualID)
	})
	require.Equal(t, expectedID, actualID)
}

// Two requests name the same call: the second follows a restore that lacks the first, or the expiry of its result.
func TestCallsOfANamedCalleeDependOnlyOnTheRootsPeriod(t *testing.T) {
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		findChargeID := func(rootID string, chainID *wire.ChainID) string {
			f.expireResults()
			startRun := func(id string, callContext *wire.CallContext) Caller {
				run := f.server.NewCaller(&wire.ReleaseRequest{
					Run: &wire.RunID{Function: "shop", InvocationId: id}, CallContext: callContext,
					Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
				})
				t.Cleanup(func() { run.Close() })
				return run
			}
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/2015-03-31/functions/payment/invocations", nil)
			request.Header.Set("X-Amz-Durable-Execution-Name", "order-1")
			startRun(rootID, &wire.CallContext{ChainId: chainID}).ServeHTTP(httptest.NewRecorder(), request)
			require.NotNil(t, f.callContexts["order-1"])
			return invoke(t.Context(), startRun("order-1", f.callContexts["order-1"]))
		}
		expectedID := findChargeID("form-1", &wire.ChainID{RootPeriod: 1, OldestBucketId: 3})
		require.Equal(t, expectedID, findChargeID("form-2", &wire.ChainID{RootPeriod: 1, OldestBucketId: 4}))
		require.NotEqual(t, expectedID, findChargeID("form-1", &wire.ChainID{RootPeriod: 2, OldestBucketId: 3}))
	})
}
