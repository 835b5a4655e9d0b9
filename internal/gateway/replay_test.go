package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// constantShard answers every read with state.
type constantShard struct {
	invoker.ShardRouter
	state *wire.InvocationState
}

func (constantShard) ShardCount() int                { return 1 }
func (constantShard) ShardFor(string, string) uint32 { return 1 }

func (s constantShard) StartCall(_ uint32, _ transport.Class, _ *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	replies <- s.state
	return func() {}
}

func TestReplayOfAnEarlierReleaseCountsUnlessItsEventIsLost(t *testing.T) {
	failed := &wire.FailedEvent{Event: []byte(`{"requestContext": {"requestId": "url:1"}}`)}
	buildResult := func(body, functionError string) *wire.InvocationState {
		return &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte(body), FunctionError: functionError}}
	}
	for state, expected := range map[*wire.InvocationState]bool{
		{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}: false,
		{Status: wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED}:           true,
		buildResult(`{"statusCode": 200}`, ""):                               true,
		buildResult(`{"statusCode": 503}`, ""):                               false,
		buildResult(`{}`, "KeyError"):                                        true,
	} {
		shard := constantShard{state: state}
		g := &Gateway{invoker: invoker.New(invoker.Config{Router: shard, Ledger: shard})}
		hasReplay, err := g.hasUnprefixedReplay(httptest.NewRequest(http.MethodPost, "/", nil), failed, "replay-1")
		require.NoError(t, err)
		require.Equal(t, expected, hasReplay, state)
	}
}

// sparseShard knows only the invocation id.
type sparseShard struct {
	constantShard
	id string
}

func (s sparseShard) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	state := &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
	if call.Get.InvocationId == s.id {
		state.Status = wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
	}
	replies <- state
	return func() {}
}

func TestLaterTryOfAnEarlierReleasesCallIsFound(t *testing.T) {
	const series = "call-0123456789abcdef0123456789abcdef"
	for suffix, expected := range map[string]bool{"-1-2": true, "-2-1": true, "-2-0": true, "-16-1": true, "-1-1": false, "-1-0": false, "-0-1": false} {
		shard := sparseShard{id: series + suffix}
		g := &Gateway{invoker: invoker.New(invoker.Config{Router: shard, Ledger: shard})}
		laterID, err := g.findLaterLegacyTry(t.Context(), "payment", series+"-1-1")
		require.NoError(t, err)
		require.Equal(t, expected, laterID == shard.id, suffix)
	}
}

// constantLedgerClient answers the queries of checkShardHasNoTry.
type constantLedgerClient struct {
	wire.LedgerClient
	equalID         string
	watermarkUnixNs int64
}

func (c constantLedgerClient) FindEqualCall(context.Context, *wire.FindEqualCallRequest, ...grpc.CallOption) (*wire.EqualCall, error) {
	return &wire.EqualCall{InvocationId: c.equalID}, nil
}

func (c constantLedgerClient) GetExpiryWatermark(context.Context, *wire.ShardStatusRequest, ...grpc.CallOption) (*wire.ExpiryWatermark, error) {
	return &wire.ExpiryWatermark{UnixNs: c.watermarkUnixNs}, nil
}

// Before cluster version 5, a series derives from the caller's invocation ID, which differs in each try of a nested caller.
func TestLaterTryOfAnEarlierReleasesNestedCallIsFound(t *testing.T) {
	const failedID = "call-0123456789abcdef0123456789abcdef-0-0"
	shard := constantLedgerClient{equalID: "call-fedcba9876543210fedcba9876543210-0-0"}
	require.ErrorContains(t, checkShardHasNoTry(t.Context(), shard, 1, "payment", failedID, &wire.FailedEvent{}), shard.equalID)
	for _, failed := range []*wire.FailedEvent{{IsAsync: true}, {CallContext: &wire.CallContext{RequestId: failedID}}} {
		require.NoError(t, checkShardHasNoTry(t.Context(), shard, 1, "payment", failedID, failed))
	}
}

func TestReplayIsRefusedOnceAnUnrecordedTryMayHaveExpired(t *testing.T) {
	checkFailure := func(completionUnixNs int64) error {
		failed := &wire.FailedEvent{ArrivalUnixNs: 10, EarliestCompletionUnixNs: completionUnixNs}
		return checkShardHasNoTry(t.Context(), constantLedgerClient{watermarkUnixNs: 100}, 1, "payment", "call-1", failed)
	}
	require.ErrorContains(t, checkFailure(99), refusedReplayRemedy)
	require.NoError(t, checkFailure(100))
}

func TestOnlyEventsThatCanHaveAnUnrecordedTryAreChecked(t *testing.T) {
	for name, test := range map[string]struct {
		failed   *wire.FailedEvent
		expected bool
	}{
		"no replay":          {&wire.FailedEvent{IsReplayed: new(false)}, false},
		"only a chain ID":    {&wire.FailedEvent{IsReplayed: new(false), CallContext: &wire.CallContext{}}, false},
		"interrupted replay": {&wire.FailedEvent{IsReplayed: new(false), ReplayIntentUnixNs: 50}, true},
		"call":               {&wire.FailedEvent{IsReplayed: new(false), CallContext: &wire.CallContext{RequestId: "call-1"}}, true},
		"earlier release":    {&wire.FailedEvent{}, true},
	} {
		_, isPossible := getUnrecordedTryTime("order-1", test.failed)
		require.Equal(t, test.expected, isPossible, name)
	}
}

func TestInterruptedReplayIsRefusedOnceItMayHaveExpired(t *testing.T) {
	checkIntent := func(intentUnixNs int64) error {
		failed := &wire.FailedEvent{IsReplayed: new(false), EarliestCompletionUnixNs: 10, ReplayIntentUnixNs: intentUnixNs}
		return checkShardHasNoTry(t.Context(), constantLedgerClient{watermarkUnixNs: 100}, 1, "checkout", "order-1", failed)
	}
	require.ErrorContains(t, checkIntent(99), refusedReplayRemedy)
	require.NoError(t, checkIntent(100))
}

func TestUnprefixedReplayOfAURLsRequestIsRecognized(t *testing.T) {
	const urlEvent = `{"version": "2.0", "requestContext": {"requestId": "url:1"}}`
	for _, test := range []struct {
		id, event string
		expected  bool
	}{
		{"url:1", urlEvent, true},
		{"replay-1", urlEvent, true},
		{"replay-1", `{"requestContext": {"requestId": "1"}}`, false},
		{"replay-1", `[]`, false},
		{"order-1", urlEvent, false},
	} {
		require.Equal(t, test.expected, isURLRequest(test.id, []byte(test.event)), "%+v", test)
	}
}
