//go:build slow

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/verify/history"
)

func TestPromisesHoldOverPowerLossesAndFullDisks(t *testing.T) {
	actual := decodeJSON[history.Summary](t, runOnTemporaryCluster(t,
		"verify --fault-kinds *:power-loss,*:fill-disk --stores 4 --hosts 3 --slots 16 --seed 1 --clients 8 --rate 30 --state-mb 2 --deploy-interval 10s --duration 0 --ignore-timing --json"))
	require.Positive(t, actual.PayloadCount)
	require.Equal(t, 5, actual.FaultCount)
	if len(actual.SkippedFaults) == actual.FaultCount {
		t.Skip("this machine cannot mount an ext4 image")
	}
	require.Empty(t, actual.SkippedFaults)
}
