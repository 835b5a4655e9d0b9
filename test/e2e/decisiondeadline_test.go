//go:build slow

package e2e

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestDecisionsAreOnTimeWhenTheControlNodesAreSaturated(t *testing.T) {
	controlCoreCount := 2
	if runtime.NumCPU() < 2*controlCoreCount {
		controlCoreCount = 0 // They share the machine.
	}
	actual := decodeJSON[report.Report](t, runOnTemporaryCluster(t,
		fmt.Sprintf("bench rate-overload --hosts 2 --duration 5s --control-cores %d --seed 1 --ignore-timing --json", controlCoreCount)))
	knownfailure.ExpectIntermittent(t, "Decisions take over 50 ms on saturated processors", func(t require.TestingT) {
		require.Zero(t, actual.SlowDecisionCount)
	})
}
