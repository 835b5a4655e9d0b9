package ledger_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestOversizedSettingOfAnEarlierReleaseIsStoredButNotSent(t *testing.T) {
	shard, state := ledger.New(), ledgertest.State{}
	address := strings.Repeat("a.", 1<<20) + "example:443"
	setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: "f", Generation: 1, Config: &wire.FunctionConfig{AllowEgress: []string{address}}}})
	accept := &wire.LedgerCommand_Accept{Record: &wire.LedgerRecord{Function: "f", InvocationId: "id"}}
	accepted := shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}})
	move := &wire.LedgerCommand_Move{Run: &wire.RunID{Function: "f", InvocationId: "id", Assignment: 1}}
	moved := shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Move_{Move: move}})
	require.NoError(t, shard.Load(state))
	for _, message := range []proto.Message{accepted.Record, moved.Record, shard.ListRecords()[0], shard.GetVersion("f")} {
		require.Less(t, proto.Size(message), 1000)
	}
	copyCount := 0
	for _, value := range state {
		copyCount += strings.Count(string(value), address)
	}
	require.Equal(t, 2, copyCount, "the function and the record must have the bytes that the earlier release wrote")
}
