//go:build slow

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/verify/history"
)

func TestPromisesHoldWhileZonesAreLost(t *testing.T) {
	for _, layout := range []string{"--stores 6 --combine-roles", "--stores 9"} {
		t.Run(layout, func(t *testing.T) {
			actual := decodeJSON[history.Summary](t, runOnTemporaryCluster(t, "verify --zones 3 --fault-kinds zone:* "+layout+
				" --hosts 3 --slots 16 --seed 1 --clients 8 --rate 30 --state-mb 2 --deploy-interval 10s --duration 0 --ignore-timing --json"))
			require.Equal(t, 4, actual.FaultCount)
			require.Contains(t, actual.Verdicts, history.Verdict{Rule: history.RuleServes})
		})
	}
}

// The catalog can lose its majority alone only if the stores hold few shards.
func TestPromisesHoldWithoutTheCatalogAndThroughACrashDuringAnOutage(t *testing.T) {
	for _, layout := range []string{"--stores 6 --node-flag=--shards=1", "--stores 9 --node-flag=--shards=2"} {
		t.Run(layout, func(t *testing.T) {
			actual := decodeJSON[history.Summary](t, runOnTemporaryCluster(t, "verify --zones 3 --fault-kinds outage:* --gateways 3 --schedulers 3 "+layout+
				" --hosts 3 --slots 16 --seed 1 --clients 8 --rate 30 --state-mb 2 --deploy-interval 10s --duration 0 --ignore-timing --json"))
			require.Equal(t, 3, actual.FaultCount)
			require.Empty(t, actual.SkippedFaults)
			require.Contains(t, actual.Verdicts, history.Verdict{Rule: history.RuleServes})
		})
	}
}
