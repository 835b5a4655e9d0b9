package calls

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// failedCallLedger is a fakeCluster that has saved a function error for failedID.
type failedCallLedger struct {
	*fakeCluster
	failedID    string
	callerRound uint64
}

func (l failedCallLedger) StartCall(shard uint32, class transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	if call.Submit.GetInvocationId()+call.Get.GetInvocationId() != l.failedID {
		return l.fakeCluster.StartCall(shard, class, call, replies)
	}
	replies <- &wire.InvocationState{
		Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte(l.failedID), FunctionError: "Unhandled"}, CallerRound: l.callerRound,
	}
	return func() {}
}

// retryAfterUnseenFailure returns the ID of a call in round 1. The run first times out during that call, which then fails in
// ledger. lostRunCount runs of round 1 are lost before they call.
func (f *fakeCluster) retryAfterUnseenFailure(t *testing.T, first Caller, ledger failedCallLedger, lostRunCount uint32) string {
	ctx, cancel := context.WithTimeout(t.Context(), calleeTime/2)
	defer cancel()
	invoke(ctx, first)
	first.MeasureStall(t.Context())
	callIDs := first.Close()
	require.Equal(t, []string{ledger.failedID}, f.listAcceptedIDs())
	time.Sleep(calleeTime)
	// The retry gets its own Server, because a goroutine of the first run may still read the old one.
	f.server = &Server{invoker: invoker.New(invoker.Config{Router: f, Ledger: ledger}), getHandlerTime: f.getHandlerTime, connect: func() {}}
	f.lostRunCount = lostRunCount
	return invoke(t.Context(), f.startRun(t, 1, callIDs))
}

func TestRerunOfARetryRepeatsACallThatFailedAfterItsCallerTimedOut(t *testing.T) {
	const failedID, expectedID = currentIDPrefix + "0-0", currentIDPrefix + "0-0-r1"
	for lostRunCount := range uint32(2) {
		runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
			first := f.startRun(t, 0, nil)
			ledger := failedCallLedger{f, failedID, first.(*caller).repeats.round}
			require.Equal(t, expectedID, f.retryAfterUnseenFailure(t, first, ledger, lostRunCount))
		})
	}
}

// A call fails failureCount times and succeeds. Only the failures expire.
func TestSuccessIsFoundAfterTheFailuresBeforeItHaveExpired(t *testing.T) {
	for failureCount, isReported := range map[int]bool{1: false, 3: true} {
		runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
			first := f.startRun(t, 0, nil)
			for range failureCount {
				f.invokeFailingCallee(t, first)
			}
			expectedID, callIDs := invoke(t.Context(), first), first.Close()
			f.update(func() { clear(f.failedIDs) })
			if isReported {
				require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 1, callIDs)), "a retry")
				f.callContext = &wire.CallContext{CallIds: callIDs}
			} else {
				f.lostRunCount++
			}
			require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 0, nil)))
		})
	}
}

func TestRepeatKnowsTheFailuresOfOverAThousandCalls(t *testing.T) {
	release := &wire.ReleaseRequest{Run: &wire.RunID{InvocationId: "batch"}, CallContext: &wire.CallContext{}}
	first := newRepeats(release)
	for index := range maxUsedIDCount + 1 {
		first.recordFailure(formatID(currentIDPrefix+"0-", index), 1)
	}
	release.CallContext.CallIds = first.listNextIDs()
	second := newRepeats(release)
	require.Equal(t, 2, second.getNextIndex(formatID(currentIDPrefix+"0-", maxUsedIDCount-1)))
	knownfailure.Expect(t, "a caller with over 1,000 failed calls can run a call again whose success is saved", func(t require.TestingT) {
		require.Equal(t, 2, second.getNextIndex(formatID(currentIDPrefix+"0-", maxUsedIDCount)))
	})
}
