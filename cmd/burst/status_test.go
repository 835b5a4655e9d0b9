package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestDoctorNamesWhyAClusterCannotLoseANode(t *testing.T) {
	status := api.Status{Findings: []api.Finding{{Severity: api.StateDegraded, Text: "draining: gateway-1"}}}
	require.Equal(t, []string{"draining: gateway-1"}, listProblems(status))
	status.FullyReplicated = true
	require.Empty(t, listProblems(status))
}
