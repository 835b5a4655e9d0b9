package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func (m *machine) addRuntime(name string, number byte) error {
	key := wire.FormatRuntimeKey(name)
	begun := m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_BeginDeploy{BeginDeploy: &wire.BeginDeployRequest{Function: key}}})
	request := &wire.CommitDeployRequest{IntentId: begun.intentID, Version: &wire.Version{Function: key, Manifest: newManifest(number)}}
	return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}}).err
}

func TestReplacedRuntimeStaysARootWhileAnEarlierIntentIsOpen(t *testing.T) {
	m := newMachine()
	requireRoots := func(numbers ...byte) {
		t.Helper()
		expected, actual := map[string]bool{}, map[string]bool{}
		for _, number := range numbers {
			expected[string(newManifest(number))] = true
		}
		for _, root := range m.listRuntimeRootsLocked() {
			actual[string(root.Manifest)] = true
		}
		require.Equal(t, expected, actual)
	}
	deleteRuntime := func() error {
		key := &wire.VersionKey{Function: wire.FormatRuntimeKey("python")}
		return m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_DeleteFunction{DeleteFunction: key}}).err
	}
	require.NoError(t, m.addRuntime("python", 1))
	intent := m.openIntent(m.issueID())
	require.NoError(t, m.addRuntime("python", 2))
	require.NoError(t, deleteRuntime())
	require.Equal(t, codes.NotFound, status.Code(deleteRuntime()))
	require.NoError(t, m.addRuntime("python", 3))
	requireRoots(1, 2, 3)
	for id := intent.intentID; id <= m.counters.LastIntentId; id++ {
		m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_DeleteIntent{DeleteIntent: &wire.DeployIntent{Id: id}}})
	}
	requireRoots(3)
	require.Empty(t, m.functions.rows, "no shard may learn of a runtime")
}

func TestRuntimeCountIsLimited(t *testing.T) {
	m := newMachine()
	for index := range api.MaxRuntimeCount {
		require.NoError(t, m.addRuntime(fmt.Sprint("python", index), 1))
	}
	require.ErrorContains(t, m.addRuntime("java", 1), "which is the limit")
	require.NoError(t, m.addRuntime("python0", 2))
}
