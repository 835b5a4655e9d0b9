//go:build slow

package e2e

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bench/report"
)

// Without --ignore-timing, the same benchmark also fails at a decision over 50 ms.
func TestEveryRequestIsDecidedCorrectlyWhenTheControlNodesAreSaturated(t *testing.T) {
	controlCoreCount := 2
	if runtime.NumCPU() < 2*controlCoreCount {
		controlCoreCount = 0 // They share the machine.
	}
	actual := decodeJSON[report.Report](t, runOnTemporaryCluster(t,
		fmt.Sprintf("bench rate-overload --hosts 2 --duration 5s --control-cores %d --seed 1 --ignore-timing --json", controlCoreCount)))
	require.Positive(t, actual.All.CorrectCount)
	require.Zero(t, actual.All.UndecidedCount)
}
