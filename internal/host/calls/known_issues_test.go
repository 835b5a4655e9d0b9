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
	failedID string
}

func (l failedCallLedger) StartCall(shard uint32, class transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	if call.Submit.GetInvocationId()+call.Get.GetInvocationId() != l.failedID {
		return l.fakeCluster.StartCall(shard, class, call, replies)
	}
	replies <- &wire.InvocationState{
		Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte(l.failedID), FunctionError: "Unhandled"},
	}
	return func() {}
}

// Round 0 times out during a call that then fails. lostRunCount runs of round 1 are lost before they call.
func TestRerunOfARetryRepeatsACallThatFailedAfterItsCallerTimedOut(t *testing.T) {
	const failedID, expectedID = storedIDPrefix + "0-0", storedIDPrefix + "1-0"
	findRetryID := func(lostRunCount uint32) (id string) {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			first := f.startRun(t, 0, nil)
			ctx, cancel := context.WithTimeout(t.Context(), calleeTime/2)
			defer cancel()
			invoke(ctx, first)
			first.MeasureStall(t.Context())
			callIDs := first.Close()
			require.Equal(t, []string{failedID}, f.listAcceptedIDs())
			time.Sleep(calleeTime)
			// The retry gets its own Server, because a goroutine of the first run may still read the old one.
			retryInvoker := invoker.New(invoker.Config{Router: f, Ledger: failedCallLedger{f, failedID}})
			f.server = &Server{invoker: retryInvoker, getHandlerTime: f.getHandlerTime, connect: func() {}}
			f.lostRunCount = lostRunCount
			id = invoke(t.Context(), f.startRun(t, 1, callIDs))
		})
		return id
	}
	require.Equal(t, expectedID, findRetryID(0))
	rerunID := findRetryID(1)
	require.Contains(t, []string{failedID, expectedID}, rerunID)
	knownfailure.Expect(t, "A retry whose host dies can get an earlier failure of its callee", func(t require.TestingT) {
		require.Equal(t, expectedID, rerunID)
	})
}

// A nested invocation that an earlier release accepted has no RootArrivalUnixNs. Its repeat after expiry has one.
func TestNestedInvocationOfAnEarlierReleaseKeepsTheIDsOfItsCallsAfterExpiry(t *testing.T) {
	var originalID, repeatedID string
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		findCallID := func(arrivalUnixNs, rootArrivalUnixNs int64) string {
			f.update(func() { clear(f.acceptedAt) })
			run := f.server.NewCaller(&wire.ReleaseRequest{
				Run: &wire.RunID{Function: "order", InvocationId: storedIDPrefix + "0-0"}, CallDepth: 1,
				ArrivalUnixNs: arrivalUnixNs, RootArrivalUnixNs: rootArrivalUnixNs,
				Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
			})
			defer run.Close()
			id := invoke(t.Context(), run)
			require.Equal(t, []string{id}, f.listAcceptedIDs())
			return id
		}
		originalID, repeatedID = findCallID(10, 0), findCallID(20, 1)
		require.Equal(t, repeatedID, findCallID(10, 1), "both uses have RootArrivalUnixNs")
	})
	knownfailure.Expect(t, "Nested calls that expire across an upgrade get new IDs", func(t require.TestingT) {
		require.Equal(t, originalID, repeatedID)
	})
}
