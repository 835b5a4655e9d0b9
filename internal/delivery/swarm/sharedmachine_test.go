package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// Two hosts share saturated processors, and only the first has a sandbox. See journal/installing-once.md.
func TestFillOfAHostWithoutASandboxYieldsToAnotherHostsSandboxes(t *testing.T) {
	measureUtilization := func(hasRunningSandbox bool) float64 {
		return newFillSet(Config{MeasureUtilization: func() float64 { return 1 }, HasRunningSandbox: func() bool { return hasRunningSandbox }}).measureUtilization()
	}
	require.Greater(t, measureUtilization(true), aheadUtilization)
	knownfailure.Expect(t, "the fills of hosts without a sandbox take the CPU time of other hosts' sandboxes", func(t require.TestingT) {
		require.Greater(t, measureUtilization(false), aheadUtilization)
	})
}
