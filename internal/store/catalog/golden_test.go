package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/goldenlog"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestGoldenLogs(t *testing.T) {
	goldenlog.Check(t, &wire.CatalogCommand{}, func(store ledgertest.State) func([]byte) {
		catalog := newState()
		require.NoError(t, catalog.Load(store))
		return func(encoded []byte) { require.IsType(t, outcome{}, catalog.Apply(store, encoded)) }
	})
}
