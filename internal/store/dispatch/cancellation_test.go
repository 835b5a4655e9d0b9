package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestNewLeaderEndsARunWhoseCancellationWasLost(t *testing.T) {
	f := startFixture(t, 0, 0)
	for _, id := range []string{"cancelled", "spared"} {
		require.Equal(t, statusAccepted, f.submit(id, nil, false).Status)
	}
	f.waitForRuns(2)
	shard := f.router.ShardFor(testFunction, "cancelled")
	f.dropsNextCancellation.Store(true)
	_, err := callLedger(f, shard, wire.LedgerClient.Cancel, &wire.CancelRequest{Shard: shard, Function: testFunction, InvocationId: "cancelled"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !f.dropsNextCancellation.Load() }, waitTimeout, pollInterval)

	for _, id := range []string{"cancelled", "spared"} {
		index := f.cluster.Leader(f.router.ShardFor(testFunction, id))
		f.cluster.Kill(index)
		f.cluster.Restart(index)
		f.cluster.WaitFullyReplicated()
	}
	require.Eventually(t, func() bool { return f.endedRunCount.Load() > 0 }, waitTimeout, pollInterval)
	close(f.gate)
	require.Equal(t, api.ErrorCancelled, f.get("cancelled", waitTimeout).Result.FunctionError)
	spared := f.get("spared", waitTimeout).Result
	require.Empty(t, spared.FunctionError)
	require.EqualValues(t, 1, spared.Attempt)
	require.EqualValues(t, 1, f.endedRunCount.Load())
}

func TestCancellationInAFunctionsEntryEndsItsRunsOnce(t *testing.T) {
	f := startFixture(t, 0, 0)
	shard := f.router.ShardFor(testFunction, "a")
	entry := &wire.SetFunctionRequest{
		Shard: shard, Version: &wire.Version{Function: testFunction, Manifest: testManifest, Generation: 1},
		Routing: &wire.FunctionRouting{Sequence: 2, Cancellations: &wire.Cancellations{WaitingSequence: 2, RunningSequence: 2}},
	}
	waitingCaller := make(chan *wire.InvocationState)
	go func() { waitingCaller <- f.submit("a", nil, true) }()
	f.waitForRuns(1)
	for range 2 {
		_, err := callLedger(f, shard, wire.LedgerClient.SetFunction, entry)
		require.NoError(t, err)
		response, err := callLedger(f, shard, wire.LedgerClient.Cancel, &wire.CancelRequest{Shard: shard, Function: testFunction, Sequence: 2})
		require.NoError(t, err)
		require.EqualValues(t, 1, response.CancelledCount)
	}
	require.Equal(t, api.ErrorCancelled, (<-waitingCaller).Result.FunctionError)
	require.Eventually(t, func() bool { return f.endedRunCount.Load() == 1 }, waitTimeout, pollInterval)
}
