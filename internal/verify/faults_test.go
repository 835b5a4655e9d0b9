package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanFaultsIsSeededAndCoversEveryKind(t *testing.T) {
	kinds := ListFaultKinds()
	listNodes := func(role string) []string { return []string{role + "-0", role + "-1"} }
	plan := planFaults(7, len(kinds), kinds, listNodes)
	require.Equal(t, plan, planFaults(7, len(kinds), kinds, listNodes))
	require.NotEqual(t, plan, planFaults(8, len(kinds), kinds, listNodes))

	var actual []string
	for _, fault := range plan {
		actual = append(actual, fault.Role+":"+fault.Action)
	}
	require.ElementsMatch(t, kinds, actual)
}
