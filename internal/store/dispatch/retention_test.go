package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// A gateway refuses to replay a call that ended before the watermark, because a later try may have succeeded and expired.
func TestExpiryWatermarkOutlastsALongerRetention(t *testing.T) {
	retention := 500 * time.Millisecond
	f := startFixture(t, retention, 0, func(store *replicationtest.Store) { store.Config.ResultRetention = retention })
	f.functionError = "Error"
	close(f.gate)
	shard := f.router.ShardFor(testFunction, "call")
	runCall := func() (endUnixNs int64) {
		submit := &wire.SubmitRequest{
			Shard: shard, Function: testFunction, InvocationId: "call", Wait: true, DecisionTimeoutUs: 2e6, CallDepth: 1, CallContext: &wire.CallContext{RequestId: "call"},
		}
		result := f.repeatCall(shard, &wire.LedgerCall{Submit: submit}, true).GetResult()
		require.Equal(t, f.functionError, result.GetFunctionError())
		require.Positive(t, result.StartedUnixNs)
		return result.StartedUnixNs + result.HandlerTimeNs
	}
	readWatermark := func() int64 {
		watermark, err := callLedger(f, shard, wire.LedgerClient.GetExpiryWatermark, &wire.ShardStatusRequest{Shard: shard})
		require.NoError(t, err)
		return watermark.UnixNs
	}
	require.Zero(t, readWatermark())
	expiredEndUnixNs := runCall()
	require.Eventually(t, func() bool { return f.get("call", 0).Status != statusCompleted }, waitTimeout, pollInterval)

	for index := range 3 {
		f.cluster.Kill(index)
	}
	retention = time.Hour
	for index := range 3 {
		f.cluster.Restart(index)
	}
	require.Greater(t, readWatermark(), expiredEndUnixNs)
	keptEndUnixNs := runCall()
	event, err := callLedger(f, shard, wire.LedgerClient.ReadFailedEvent, &wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: "call"})
	require.NoError(t, err)
	require.Equal(t, keptEndUnixNs, event.EarliestCompletionUnixNs)
	require.Less(t, readWatermark(), keptEndUnixNs)
}
