package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestDemandHistoryOutlastsRestartsAndPassesToTheNextVersion(t *testing.T) {
	m, known := newMachine(), make(map[string]*wire.CatalogFunction)
	m.commitIntent(m.openIntent(m.issueID()).intentID, 1)
	for _, peakDemand := range []uint32{500, 20} {
		records := &wire.DemandRecords{Functions: map[string]*wire.DemandHistory{functionName: {PeakDemand: peakDemand}, "unknown": {PeakDemand: 1}}}
		m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_RecordDemand{RecordDemand: records}})
	}
	require.Len(t, m.listChangedFunctions(known), 1)
	require.NoError(t, m.Load(m.store))
	require.Empty(t, m.listChangedFunctions(known))

	m.commitIntent(m.openIntent(m.issueID()).intentID, 2)
	changed := m.listChangedFunctions(known)[0]
	require.Equal(t, newManifest(2), changed.Version.Manifest)
	require.EqualValues(t, 500, changed.History.PeakDemand)

	m.apply(newDeletion(m.issueID()))
	require.Nil(t, m.listChangedFunctions(known)[0].Version)
}
