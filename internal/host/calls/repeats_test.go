package calls

import (
	"context"
	"math/rand/v2"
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
	first.MeasureFinalLoss()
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

// The report has no room for the call, because maxUsedIDCount others have failed earlier and more often.
func TestRepeatKnowsTheFailuresOfOverAThousandCalls(t *testing.T) {
	for _, failureCount := range []int{2, 3, 7} {
		runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
			first := f.startRun(t, 0, nil)
			for index := range maxUsedIDCount {
				first.(*caller).repeats.recordFailure(formatID("call-other-", index), failureCount)
			}
			for range failureCount {
				f.invokeFailingCallee(t, first)
			}
			expectedID, callIDs := invoke(t.Context(), first), first.Close()
			require.LessOrEqual(t, len(callIDs), maxUsedIDCount+1)
			f.update(func() { clear(f.failedIDs) })
			require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 1, callIDs)), "a retry")
			callIDs = f.startRun(t, 1, callIDs).Close()
			require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 2, callIDs)), "a retry after one without calls")
			f.callContext = &wire.CallContext{CallIds: callIDs}
			require.Equal(t, expectedID, invoke(t.Context(), f.startRun(t, 0, nil)), "a repeat")
		})
	}
}

func TestReportCoversEveryFailureOfEarlierRuns(t *testing.T) {
	random, expectedIndexes := rand.New(rand.NewPCG(1, 0)), map[string]int{}
	release := &wire.ReleaseRequest{Run: &wire.RunID{InvocationId: "batch"}, CallContext: &wire.CallContext{}}
	for range 10 {
		run := newRepeats(release)
		for range maxUsedIDCount * 2 / 3 {
			requestID, repeatIndex := formatID("call-", random.IntN(3*maxUsedIDCount)), random.IntN(20)
			run.recordFailure(requestID, repeatIndex)
			expectedIndexes[requestID] = max(expectedIndexes[requestID], repeatIndex+1)
		}
		release.CallIds = run.listNextIDs()
		require.Len(t, release.CallIds, min(len(expectedIndexes), maxUsedIDCount+1))
		next := newRepeats(release)
		for requestID, expectedIndex := range expectedIndexes {
			require.LessOrEqual(t, next.getNextIndex(requestID), expectedIndex)
			require.GreaterOrEqual(t, max(next.getNextIndex(requestID), next.maxOmittedIndex), expectedIndex)
		}
	}
}

func TestRerunKnowsTheFailuresOfALostRun(t *testing.T) {
	var expectedID, rerunID string
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		first := f.startRun(t, 0, nil)
		f.invokeFailingCallee(t, first)
		f.invokeFailingCallee(t, first)
		expectedID = invoke(t.Context(), first)
		first.Close()
		f.update(func() { clear(f.failedIDs) })
		f.lostRunCount++
		rerunID = invoke(t.Context(), f.startRun(t, 0, nil))
	})
	knownfailure.Expect(t, "the rerun of a lost run can run a call again whose success is saved", func(t require.TestingT) {
		require.Equal(t, expectedID, rerunID)
	})
}
