package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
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
		hasReplay, err := g.hasUnprefixedReplay(httptest.NewRequest(http.MethodPost, "/", nil), &wire.FailedEvent{}, "replay-1")
		require.NoError(t, err)
		require.Equal(t, expected, hasReplay, state)
	}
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
