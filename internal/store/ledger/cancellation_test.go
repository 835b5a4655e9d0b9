package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestCountOfACancellationOutlastsLaterOnes(t *testing.T) {
	shard, state, version := ledger.New(), ledgertest.State{}, &wire.Version{Function: "mail"}
	setFunction(shard, state, &wire.SetFunctionRequest{Version: version})
	var expectedCounts []int64
	for sequence := uint64(1); sequence <= 20; sequence++ {
		expectedCounts = append(expectedCounts, int64(sequence%3))
		for index := range sequence % 3 {
			record := &wire.LedgerRecord{Function: "mail", InvocationId: fmt.Sprint(sequence, "-", index), BacklogPosition: &wire.BacklogPosition{}}
			shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Enqueue_{Enqueue: &wire.LedgerCommand_Enqueue{Record: record, QuotaBytes: 1 << 20}}})
		}
		routing := &wire.FunctionRouting{Sequence: sequence, Cancellations: &wire.Cancellations{WaitingSequence: sequence, WaitingChangeId: sequence}}
		setFunction(shard, state, &wire.SetFunctionRequest{Version: version, Routing: routing})
		require.NoError(t, shard.Load(state))
		for index, expected := range expectedCounts {
			require.Equal(t, expected, shard.CountCancelled("mail", uint64(index+1)), "cancellation %d of %d", index+1, sequence)
		}
	}
}
