package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestLongestRetentionOfAnyStoreHolds(t *testing.T) {
	const shortRetention, resultCount = 200 * time.Millisecond, 20
	f := startFixture(t, shortRetention, 0, func(store *replicationtest.Store) {
		if store.Config.ResultRetention = shortRetention; store.Index == 0 {
			store.Config.ResultRetention = time.Hour
		}
	})
	close(f.gate)
	f.cluster.WaitForStatus("a warning names the difference", func(status *wire.StoreClusterStatus) bool { return len(status.Warnings) == 1 })
	f.cluster.Kill(0)
	for index := range resultCount {
		require.Equal(t, statusCompleted, f.submit(fmt.Sprint(index), nil, true).Status)
	}
	time.Sleep(10 * shortRetention)
	for index := range resultCount {
		require.Equal(t, statusCompleted, f.get(fmt.Sprint(index), 0).Status)
	}
}

func TestNoResultExpiresWhileAStoresRetentionIsUnknown(t *testing.T) {
	const shortRetention, resultCount = 200 * time.Millisecond, 20
	isRestart := false
	f := startFixture(t, shortRetention, 0, func(store *replicationtest.Store) {
		store.Config.ResultRetention, store.Config.TrustDisk = shortRetention, isRestart
	})
	close(f.gate)
	for index := range 3 {
		f.cluster.Kill(index)
	}
	isRestart = true
	f.cluster.Restart(1)
	f.cluster.Restart(2)
	for index := range resultCount {
		require.Equal(t, statusCompleted, f.submit(fmt.Sprint(index), nil, true).Status)
	}
	time.Sleep(10 * shortRetention)
	for index := range resultCount {
		require.Equal(t, statusCompleted, f.get(fmt.Sprint(index), 0).Status)
	}
	f.cluster.Restart(0)
	require.Eventually(t, func() bool { return f.get("0", 0).Status != statusCompleted }, time.Minute, shortRetention)
}

// A later try's success may have expired in another shard, so a replay could run the call again. The bug shows only if
// the failure outlasts the restart.
func TestWithheldEventOfACallStaysWithheldUnderALongerRetention(t *testing.T) {
	retention := 4 * time.Second
	f := startFixture(t, retention, 0, func(store *replicationtest.Store) { store.Config.ResultRetention = retention })
	f.functionError = "Error"
	close(f.gate)
	shard := f.router.ShardFor(testFunction, "call")
	submit := &wire.SubmitRequest{
		Shard: shard, Function: testFunction, InvocationId: "call", Wait: true, DecisionTimeoutUs: 2e6, CallDepth: 1, CallContext: &wire.CallContext{RequestId: "call"},
	}
	require.Equal(t, f.functionError, f.repeatCall(shard, &wire.LedgerCall{Submit: submit}, true).GetResult().GetFunctionError())
	isWithheld := func() bool {
		_, err := callLedger(f, shard, wire.LedgerClient.ReadFailedEvent, &wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: "call"})
		return status.Code(err) == codes.NotFound
	}
	require.Eventually(t, isWithheld, waitTimeout, pollInterval)

	follower := (f.cluster.Leader(shard) + 1) % 3
	f.cluster.Kill(follower)
	retention = time.Hour
	f.cluster.Restart(follower)
	f.cluster.WaitForStatus("a warning names the difference", func(status *wire.StoreClusterStatus) bool { return len(status.Warnings) == 1 })
	isStillWithheld := isWithheld()
	knownfailure.ExpectIntermittent(t, "a longer retention lets a call be replayed after its success has expired", func(t require.TestingT) {
		require.True(t, isStillWithheld)
	})
}
