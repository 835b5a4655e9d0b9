package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestPlanFaultsIsSeededAndCoversEveryKind(t *testing.T) {
	kinds := ListFaultKinds()
	nodes := []localcluster.Node{{Name: "store-0", Roles: []string{"store"}}, {Name: "store-1", Roles: []string{"store"}}}
	plan := planFaults(7, len(kinds), kinds, nodes)
	require.Equal(t, plan, planFaults(7, len(kinds), kinds, nodes))
	require.NotEqual(t, plan, planFaults(8, len(kinds), kinds, nodes))

	var actual []string
	for _, fault := range plan {
		actual = append(actual, fault.Role+":"+fault.Action)
	}
	require.ElementsMatch(t, kinds, actual)
}

func TestSelectFaultKinds(t *testing.T) {
	actual, err := SelectFaultKinds([]string{"admin:stall-*", "*:wipe"})
	require.NoError(t, err)
	require.Equal(t, []string{"store:wipe", "host:wipe", "admin:stall-deploy", "zone:wipe"}, actual)
	for _, pattern := range []string{"gateway:wipe", "[", ""} {
		_, err = SelectFaultKinds([]string{"*", pattern})
		require.ErrorContains(t, err, "must match one of")
	}
}

func TestFaultKindsCoverTheFaultModel(t *testing.T) {
	require.Subset(t, ListFaultKinds(), []string{"all:power-loss", "store:power-loss", "store:fill-disk", "host:fill-disk", "zone:kill", "zone:isolate", "zone:wipe"})
}

func TestEachKindOfZoneFaultHitsEveryZoneInTurn(t *testing.T) {
	nodes := []localcluster.Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}}
	var actual []string
	for _, fault := range planFaults(1, 6, []string{"zone:kill", "zone:wipe"}, nodes) {
		actual = append(actual, fault.Describe())
	}
	require.ElementsMatch(t, []string{"zone:kill a", "zone:kill b", "zone:kill c", "zone:wipe a", "zone:wipe b", "zone:wipe c"}, actual)
}
