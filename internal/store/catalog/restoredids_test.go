package catalog

import (
	"maps"
	"testing"
	"time"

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

func TestTwoRestoresOfOneBackupIssueDifferentChangeIDs(t *testing.T) {
	const changeCount = 100
	source := newMachine()
	source.issueID()
	issuedIDs := map[uint64]bool{}
	for restoreIndex := range 2 {
		store, restored := maps.Clone(source.store), newState()
		require.NoError(t, AmendRestored(store, store, nil))
		require.NoError(t, restored.Load(store))
		for range changeCount {
			unixMs := time.Date(2027, time.January, 1, 0, restoreIndex, 0, 0, time.UTC).UnixMilli()
			command := &wire.CatalogCommand{UnixMs: unixMs, Operation: &wire.CatalogCommand_IssueChange{IssueChange: &wire.Change{}}}
			id := restored.Apply(store, encodeRow(command)).(outcome).changeID
			require.False(t, issuedIDs[id], "ID %d of restore %d", id, restoreIndex)
			require.Less(t, id, uint64(1<<53), "a JSON number must hold it")
			issuedIDs[id] = true
		}
	}
}
