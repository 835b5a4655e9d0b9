package ledger_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestDemotionRestoresTheBacklogAndIgnoresEarlierAssignments(t *testing.T) {
	for _, enqueue := range []*wire.LedgerCommand_Enqueue{
		{Record: &wire.LedgerRecord{}, Event: []byte("{}")},
		{Record: &wire.LedgerRecord{EventPayload: wire.NewPayloadReference(kv.NewPayload(1 << 20))}},
	} {
		shard, state, key := ledger.New(), ledgertest.State{}, ledger.Key{Function: "mail", InvocationID: "a"}
		setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: key.Function}})
		enqueue.Record.Function, enqueue.Record.InvocationId, enqueue.Record.BacklogPosition = key.Function, key.InvocationID, &wire.BacklogPosition{DueUnixNs: 5}
		shard.Apply(state, &wire.LedgerCommand{Version: clusterversion.V8, Kind: &wire.LedgerCommand_Enqueue_{Enqueue: enqueue}})
		queuedState, queuedBytes := maps.Clone(state), shard.CountBacklogBytes()
		buildRun := func(assignment uint32) *wire.RunID {
			return &wire.RunID{Function: key.Function, InvocationId: key.InvocationID, Assignment: assignment}
		}
		demoteRecord := func(assignment uint32) *wire.LedgerRecord {
			return shard.Apply(state, &wire.LedgerCommand{Version: clusterversion.V8, Kind: &wire.LedgerCommand_Demote_{Demote: &wire.LedgerCommand_Demote{Run: buildRun(assignment)}}}).Record
		}
		for _, assignment := range []uint32{1, 3} {
			// A new leader may not have learned of the finalization yet.
			promote := &wire.LedgerCommand_Promote{Run: buildRun(assignment - 1), Slot: &wire.LedgerSlot{}}
			outcome := shard.Apply(state, &wire.LedgerCommand{Version: clusterversion.V7, Kind: &wire.LedgerCommand_Promote_{Promote: promote}})
			require.Equal(t, assignment, outcome.Record.Assignment)
			require.Equal(t, string(enqueue.Event), string(outcome.Event))
			require.False(t, ledger.IsInBacklog(demoteRecord(assignment/2)))
			require.True(t, ledger.IsInBacklog(demoteRecord(assignment)))

			require.NoError(t, shard.Load(state))
			require.False(t, shard.HasRecord(key))
			require.Equal(t, queuedBytes, shard.CountBacklogBytes())
			require.Len(t, state, len(queuedState))
			for storedKey := range queuedState {
				require.Contains(t, state, storedKey)
			}
		}
	}
}
