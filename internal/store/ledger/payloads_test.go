package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// Repeated IDs and superseded runs propose payloads that the ledger must not keep.
func TestStateKeepsExactlyThePayloadsThatCanBeRead(t *testing.T) {
	ids := []string{"a", "b", "c"}
	rapid.Check(t, func(t *rapid.T) {
		shard, state := ledger.New(), ledgertest.State{}
		setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: "mail"}})
		for range 30 {
			id, reference := rapid.SampledFrom(ids).Draw(t, "id"), wire.NewPayloadReference(kv.NewPayload(1<<20))
			record := &wire.LedgerRecord{Function: "mail", InvocationId: id, EventPayload: reference}
			run := &wire.RunID{Function: "mail", InvocationId: id, Assignment: rapid.Uint32Range(0, 1).Draw(t, "assignment")}
			command := &wire.LedgerCommand{Version: clusterversion.Latest}
			switch rapid.IntRange(0, 4).Draw(t, "kind") {
			case 0:
				command.Kind = &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}
			case 1:
				record.BacklogPosition = &wire.BacklogPosition{Class: wire.BacklogClass_BACKLOG_CLASS_EVENT}
				command.Kind = &wire.LedgerCommand_Enqueue_{Enqueue: &wire.LedgerCommand_Enqueue{Record: record, QuotaBytes: 5 << 19}}
			case 2:
				command.Kind = &wire.LedgerCommand_Promote_{Promote: &wire.LedgerCommand_Promote{Run: run, Slot: &wire.LedgerSlot{}}}
			case 3:
				result := &wire.Result{FunctionError: rapid.SampledFrom([]string{"", "KeyError"}).Draw(t, "error")}
				command.Kind = &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{Run: run, Result: result, BodyPayload: reference}}
			default:
				command.Kind = &wire.LedgerCommand_AdvanceTime_{AdvanceTime: &wire.LedgerCommand_AdvanceTime{ElapsedNs: 2, RetentionNs: 4}}
			}
			shard.Apply(state, command)

			readable, queuedCount, resultCount := map[kv.Payload]bool{}, 0, 0
			for _, id := range ids {
				key := ledger.Key{Function: "mail", InvocationID: id}
				queued, result := shard.FindBacklogRecord(state, key), shard.FindResult(state, key)
				failed, err := shard.FindFailedEvent(state, key)
				require.NoError(t, err)
				references := []*wire.PayloadReference{shard.GetEventPayload(key), queued.GetEventPayload(), result.GetState().GetBodyReference().GetPayload(), failed.GetEventPayload()}
				for index, isExpected := range []bool{shard.HasRecord(key), queued != nil, result != nil, result.GetState().GetResult().GetFunctionError() != ""} {
					if require.Equal(t, isExpected, references[index] != nil); isExpected {
						readable[references[index].GetPayload()] = true
						queuedCount, resultCount = queuedCount+[]int{0, 1, 0, 0}[index], resultCount+[]int{0, 0, 1, 1}[index]
					}
				}
			}
			var kept []kv.Payload
			kv.ScanPayloads(state, func(_ []byte, named kv.Payload) { kept = append(kept, named) })
			require.ElementsMatch(t, slices.Collect(maps.Keys(readable)), kept)
			_, queuedBytes := shard.MeasureBacklog("mail", wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED)
			require.LessOrEqual(t, queuedCount, 2, "the quota counts payloads")
			require.EqualValues(t, queuedCount, queuedBytes>>20)
			require.EqualValues(t, resultCount, shard.CountResultBytes()>>20)
		}
	})
}
