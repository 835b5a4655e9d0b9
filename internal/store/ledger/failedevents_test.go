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
