package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestUpdateDoesNotRevertAnEarlierDeploy(t *testing.T) {
	m := newMachine()
	commitUpdate := func(baseNumber byte) codes.Code {
		request := &wire.CommitDeployRequest{
			IntentId: m.openIntent(m.issueID()).intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(9)}, BaseManifest: newManifest(baseNumber),
		}
		return status.Code(m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}}).err)
	}
	require.Equal(t, codes.Aborted, commitUpdate(1))
	for _, number := range []byte{1, 2} {
		require.NoError(t, m.commitIntent(m.openIntent(m.issueID()).intentID, number).err)
	}
	require.Equal(t, codes.Aborted, commitUpdate(1))
	require.Equal(t, codes.OK, commitUpdate(2))
}

func TestControlsKeepTheSandboxesAndCannotBeReverted(t *testing.T) {
	m := newMachine()
	commitControls := func(baseGeneration uint64) outcome {
		request := &wire.CommitDeployRequest{
			IntentId: m.openIntent(m.issueID()).intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(2)}, BaseGeneration: baseGeneration,
		}
		return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}})
	}
	previous := m.commitIntent(m.openIntent(m.issueID()).intentID, 1).version
	deployed := m.commitIntent(m.openIntent(m.issueID()).intentID, 2).version
	changed := commitControls(commitControls(deployed.Generation).version.Generation)
	require.NoError(t, changed.err)
	require.Equal(t, codes.Aborted, status.Code(commitControls(deployed.Generation).err))

	command := &wire.CatalogCommand_MarkPropagated{Function: functionName, Sequence: changed.sequence}
	m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_MarkPropagated_{MarkPropagated: command}})
	require.True(t, m.isOutdatedLocked(functionName, previous.Generation))
	require.False(t, m.isOutdatedLocked(functionName, deployed.Generation))
}
