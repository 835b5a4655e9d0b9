package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/goldenlog"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestGoldenLogs(t *testing.T) {
	goldenlog.Check(t, &wire.LedgerCommand{}, func(state ledgertest.State) func([]byte) {
		shard := ledger.New()
		require.NoError(t, shard.Load(state))
		return func(encoded []byte) {
			command, err := ledger.DecodeCommand(encoded)
			require.NoError(t, err)
			shard.Apply(state, command)
		}
	})
}
