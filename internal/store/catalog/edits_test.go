package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

func newDeployedMachine(t *testing.T) machine {
	m := newMachine()
	require.NoError(t, m.commitIntent(m.openIntent(m.issueID()).intentID, 1).err)
	return m
}

// applyEdit gives edit the present revision, unless it has one.
func (m machine) applyEdit(id uint64, edit *wire.FunctionEdit) outcome {
	if edit.Function = functionName; edit.Revision == nil {
		edit.Revision = computeRevision(m.functions.rows[functionName])
	}
	return m.apply(&wire.CatalogCommand{ChangeId: id, Operation: &wire.CatalogCommand_EditFunction{EditFunction: edit}})
}

func newPause(isPaused bool) *wire.RoutingChange {
	return &wire.RoutingChange{Function: functionName, Kind: &wire.RoutingChange_SetPaused{SetPaused: isPaused}}
}

func TestEditAppliesOnlyToTheRevisionThatWasRead(t *testing.T) {
	for _, other := range []*wire.FunctionEdit{
		{Routing: newPause(true)}, {Labels: &wire.LabelChange{Set: map[string]string{"a": "b"}}}, {Config: &wire.FunctionConfig{MaxConcurrency: 1}},
	} {
		m := newDeployedMachine(t)
		otherID, id, revision := m.issueID(), m.issueID(), computeRevision(m.functions.rows[functionName])
		require.NoError(t, m.applyEdit(otherID, other).err)
		require.True(t, m.applyEdit(id, &wire.FunctionEdit{Revision: revision, Answer: []byte("stale")}).isStale)
		require.Equal(t, "first", string(m.applyEdit(id, &wire.FunctionEdit{Answer: []byte("first")}).answer))
		for _, repeat := range []*wire.FunctionEdit{{Revision: revision}, {Refusal: newRefusal(codes.NotFound, "gone")}, {Routing: newPause(false), Answer: []byte("second")}} {
			result := m.applyEdit(id, repeat)
			require.NoError(t, result.err)
			require.Equal(t, "first", string(result.answer))
		}
	}
}

func TestRefusedChangeAppliesNoPart(t *testing.T) {
	m := newDeployedMachine(t)
	oversized, tags := &wire.LabelChange{Set: map[string]string{"a": strings.Repeat("x", maxLabelBytes)}}, &wire.LabelChange{Set: map[string]string{"a": "b"}}
	supersededID := m.issueID()
	require.NoError(t, m.applyEdit(m.issueID(), &wire.FunctionEdit{Routing: newPause(true)}).err)
	revision := computeRevision(m.functions.rows[functionName])

	require.ErrorContains(t, m.applyEdit(m.issueID(), &wire.FunctionEdit{Config: &wire.FunctionConfig{}, Labels: oversized}).err, "above the limit")
	require.ErrorContains(t, m.applyEdit(m.issueID(), &wire.FunctionEdit{Config: &wire.FunctionConfig{ReservedConcurrency: 1}, Routing: newPause(false), Labels: tags}).err, "cannot reserve")
	require.ErrorContains(t, m.applyEdit(supersededID, &wire.FunctionEdit{Config: &wire.FunctionConfig{}, Routing: newPause(false)}).err, "superseded")
	require.Equal(t, codes.Aborted, status.Code(m.applyEdit(supersededID, &wire.FunctionEdit{Labels: tags}).err))
	deploy := &wire.CommitDeployRequest{IntentId: m.openIntent(m.issueID()).intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(2)}, Labels: oversized}
	require.ErrorContains(t, m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: deploy}}).err, "above the limit")
	require.Equal(t, revision, computeRevision(m.functions.rows[functionName]))
}
