package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestAPublishedVersionKeepsItsNumberWhileItIsRetained(t *testing.T) {
	m := newMachine()
	changeLabels := func(change *wire.LabelChange) error {
		change.Function = functionName
		return m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_ChangeLabels{ChangeLabels: change}}).err
	}
	require.ErrorContains(t, changeLabels(&wire.LabelChange{Set: map[string]string{"a": "b"}}), "does not exist")
	for number := byte(1); number <= retainedVersionCount+1; number++ {
		require.NoError(t, m.commitIntent(m.openIntent(m.issueID()).intentID, number).err)
		for range 2 {
			require.NoError(t, changeLabels(&wire.LabelChange{PublishedManifest: newManifest(number)}))
		}
	}
	published := m.functions.rows[functionName].Labels.PublishedManifests
	require.Len(t, published, retainedVersionCount)
	for number, manifest := range published {
		require.Equal(t, newManifest(byte(number)), manifest)
	}
	require.ErrorContains(t, changeLabels(&wire.LabelChange{PublishedManifest: newManifest(1)}), "no retained version")
	require.ErrorContains(t, changeLabels(&wire.LabelChange{Set: map[string]string{"a": strings.Repeat("x", maxLabelBytes)}}), "above the limit")

	m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_DeleteFunction{DeleteFunction: &wire.VersionKey{Function: functionName}}})
	require.Nil(t, m.functions.rows[functionName].GetLabels())
}

func TestOnlyOneOfTwoOverlappingCreationsSucceeds(t *testing.T) {
	m := newMachine()
	var errs []error
	for number, intent := range []outcome{m.openIntent(m.issueID()), m.openIntent(m.issueID())} {
		request := &wire.CommitDeployRequest{IntentId: intent.intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(byte(number))}, IsCreation: true}
		errs = append(errs, m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}}).err)
	}
	require.NoError(t, errs[0])
	require.ErrorContains(t, errs[1], "already exists")
}
