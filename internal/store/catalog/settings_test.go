package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

// commitConfig deploys the manifest with a number, or changes its settings if it is current.
func (m machine) commitConfig(changeID uint64, hash string, number byte, config *wire.FunctionConfig) outcome {
	begin := &wire.BeginDeployRequest{Function: functionName, RequestHash: []byte(hash)}
	intent := m.apply(&wire.CatalogCommand{ChangeId: changeID, Operation: &wire.CatalogCommand_BeginDeploy{BeginDeploy: begin}})
	if intent.intentID == 0 {
		return intent
	}
	current, _ := m.getVersionLocked(&wire.VersionKey{Function: functionName})
	request := &wire.CommitDeployRequest{
		IntentId: intent.intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(number), Config: config}, BaseGeneration: current.GetGeneration(),
	}
	return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}})
}

func TestChangeIDOfOneUpdateCannotAcknowledgeAnother(t *testing.T) {
	m := newMachine()
	id := m.issueID()
	require.NoError(t, m.commitConfig(id, "cap", 1, nil).err)
	require.NoError(t, m.Load(m.store))
	require.NoError(t, m.commitConfig(id, "cap", 1, nil).err)
	require.Equal(t, codes.InvalidArgument, status.Code(m.commitConfig(id, "url", 1, nil).err))
}

func TestChangeThatWasDelayedInItsGatewayYieldsToALaterOne(t *testing.T) {
	m := newMachine()
	issueID := func(request *wire.Change) uint64 {
		return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_IssueChange{IssueChange: request}}).changeID
	}
	require.NoError(t, m.commitConfig(issueID(&wire.Change{RequestedUnixNs: 20}), "", 1, nil).err)
	require.NoError(t, m.Load(m.store))
	require.Equal(t, codes.Aborted, status.Code(m.apply(newDeletion(issueID(&wire.Change{RequestedUnixNs: 30, ArrivalUnixNs: 10}))).err))
	require.NoError(t, m.apply(newDeletion(issueID(&wire.Change{RequestedUnixNs: 30, ArrivalUnixNs: 25}))).err)
}

func TestOversizedSettingsOfAnEarlierReleaseAreShortenedEverywhere(t *testing.T) {
	m := newMachine()
	config := &wire.FunctionConfig{AllowEgress: []string{strings.Repeat("a.", 1<<15) + "example:443"}}
	for _, number := range []byte{1, 2, 3, 4, 5, 6, 6} {
		require.NoError(t, m.commitConfig(m.issueID(), "", number, config).err)
	}
	before := m.getFunction(functionName)
	m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_ShortenSettings{ShortenSettings: &wire.Empty{}}})
	m.store.Scan(nil, nil, func(key, value []byte) bool {
		require.Less(t, len(value), 4<<10, "row %q", key)
		return true
	})
	after := m.getFunction(functionName)
	require.Greater(t, after.Sequence, before.Sequence)
	require.Equal(t, before.Versions[0].Generation, after.Versions[0].Generation)
}

type urlFilter bool

func (urlFilter) KeepsToken(*wire.Token) bool   { return true }
func (f urlFilter) KeepsURL(*wire.Version) bool { return bool(f) }

func TestRollbackAfterARestoreUndoesTheLastUpdate(t *testing.T) {
	for _, keepsURL := range []bool{false, true} {
		m := newMachine()
		require.NoError(t, m.commitConfig(m.issueID(), "", 1, nil).err)
		require.NoError(t, m.commitConfig(m.issueID(), "", 2, &wire.FunctionConfig{MaxConcurrency: 7, Url: &wire.FunctionURL{IsPublic: true}}).err)
		require.NoError(t, m.commitConfig(m.issueID(), "", 2, &wire.FunctionConfig{}).err)
		require.NoError(t, AmendRestored(m.store, m.store, urlFilter(keepsURL)))
		require.NoError(t, m.Load(m.store))
		result := m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_Rollback{Rollback: &wire.VersionKey{Function: functionName}}})
		require.Equal(t, newManifest(2), result.version.Manifest)
		require.EqualValues(t, 7, result.version.Config.MaxConcurrency)
		require.Equal(t, keepsURL, result.version.Config.Url != nil)
	}
}
