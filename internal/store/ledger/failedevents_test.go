package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestReplayMarksOnlyItsOwnUseOfAnID(t *testing.T) {
	for _, tracksReplay := range []bool{false, true} {
		shard, state, key := ledger.New(), ledgertest.State{}, ledger.Key{Function: "mail", InvocationID: "ticket-1"}
		setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: key.Function}})
		shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{
			Record: &wire.LedgerRecord{Function: key.Function, InvocationId: key.InvocationID, ArrivalUnixNs: 2}, Event: []byte("{}"),
		}}})
		shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{
			Run: &wire.RunID{Function: key.Function, InvocationId: key.InvocationID, Assignment: 1}, Result: &wire.Result{FunctionError: "KeyError"},
			KeepsEvent: true, TracksReplay: tracksReplay,
		}}})
		markAndRead := func(arrivalUnixNs int64) *wire.FailedEvent {
			mark := &wire.MarkReplayedRequest{Function: key.Function, InvocationId: key.InvocationID, ArrivalUnixNs: arrivalUnixNs}
			shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkReplayed{MarkReplayed: mark}})
			event, err := shard.FindFailedEvent(state, key)
			require.NoError(t, err)
			require.Equal(t, "{}", string(event.Event))
			return event
		}
		unmarked := markAndRead(1)
		require.Equal(t, tracksReplay, unmarked.IsReplayed != nil, "the log of an earlier release must give the same bytes")
		require.False(t, unmarked.GetIsReplayed())
		require.True(t, markAndRead(2).GetIsReplayed())
	}
}

func TestFailedEventKeepsItsFirstReplayIntent(t *testing.T) {
	shard, key := newCallerShard(), ledger.Key{Function: "renew", InvocationID: "renew-42"}
	shard.saveResult(&wire.LedgerRecord{Function: key.Function, InvocationId: key.InvocationID}, "KeyError")
	for _, intentUnixNs := range []int64{50, 70, 0} {
		mark := &wire.MarkReplayedRequest{Function: key.Function, InvocationId: key.InvocationID, IntentUnixNs: intentUnixNs}
		shard.ledger.Apply(shard.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkReplayed{MarkReplayed: mark}})
		event, err := shard.ledger.FindFailedEvent(shard.state, key)
		require.NoError(t, err)
		require.EqualValues(t, 50, event.ReplayIntentUnixNs)
		require.Equal(t, intentUnixNs == 0, event.GetIsReplayed())
	}
}

// A replay can arrive in a later period, and after the result of a named callee has expired. That callee then runs again, and
// must make its own calls under the same IDs.
func TestFailedEventKeepsItsChainID(t *testing.T) {
	const rootPeriod = 7
	buildContext := func(requestID string) *wire.CallContext {
		return &wire.CallContext{RequestId: requestID, ChainId: &wire.ChainID{RootPeriod: rootPeriod}}
	}
	for name, test := range map[string]struct {
		record   *wire.LedgerRecord
		expected *wire.CallContext
	}{
		"client's invocation": {&wire.LedgerRecord{CallContext: buildContext("")}, buildContext("")},
		"named call":          {&wire.LedgerRecord{CallContext: buildContext(""), CallDepth: 1}, buildContext("")},
		"asynchronous call":   {&wire.LedgerRecord{CallContext: buildContext("call-1"), CallDepth: 1, IsAsync: true}, buildContext("")},
		"synchronous call":    {&wire.LedgerRecord{CallContext: buildContext("call-1"), CallDepth: 1}, buildContext("call-1")},
		"earlier release":     {&wire.LedgerRecord{}, nil},
	} {
		shard, key := newCallerShard(), ledger.Key{Function: "renew", InvocationID: "renew-42"}
		test.record.Function, test.record.InvocationId = key.Function, key.InvocationID
		shard.saveResult(test.record, "KeyError")
		event, err := shard.ledger.FindFailedEvent(shard.state, key)
		require.NoError(t, err)
		require.Equal(t, test.expected.String(), event.CallContext.String(), name)
	}
}

// saveResult accepts and completes record, and keeps its event unless functionError is empty.
func (s callerShard) saveResult(record *wire.LedgerRecord, functionError string) {
	s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}})
	s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{
		Run: &wire.RunID{Function: record.Function, InvocationId: record.InvocationId, Assignment: 1}, Result: &wire.Result{FunctionError: functionError},
		UseParts: true, KeepsEvent: functionError != "", TracksReplay: true,
	}}})
}
