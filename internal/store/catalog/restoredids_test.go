package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestRestoredCatalogReissuesNoChangeID(t *testing.T) {
	issueID := func(s *state, store kv.ReadWriter) uint64 {
		return s.Apply(store, encodeRow(&wire.CatalogCommand{Operation: &wire.CatalogCommand_IssueChange{IssueChange: &wire.Change{}}})).(outcome).changeID
	}
	source, backup := newState(), ledgertest.State{}
	issueID(source, backup)
	laterID := issueID(source, ledgertest.State{})

	require.NoError(t, AmendRestored(backup, backup, nil))
	restored := newState()
	require.NoError(t, restored.Load(backup))
	require.Greater(t, issueID(restored, backup), laterID)
	require.Error(t, restored.checkChangeIDLocked(laterID))
}
