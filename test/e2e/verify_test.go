package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/verify/history"
)

// Every kind of these faults would take ten minutes, so each test has a sample. `burst verify` runs all.
func TestPromisesHoldWithCombinedRoles(t *testing.T) {
	t.Parallel()
	for name, kinds := range map[string][]string{
		"nodes":   {"store:kill", "store:pause", "store:isolate", "store:wipe", "store:stop", "store:clean-rollback"},
		"files":   {"store:flip-manifest-tail", "store:truncate-log", "store:delete-chunks", "store:flip-index"},
		"disks":   {"store:rollback-ungrown", "all:rollback-ungrown", "store:drop-results-and-wipe"},
		"changes": {"admin:stall-deploy", "admin:repeat-deploy", "admin:delay-rollback", "admin:repeat-delete", "admin:abandon-drain", "admin:delay-prewarm"},
	} {
		t.Run(name, func(t *testing.T) {
			actual := decodeJSON[history.Summary](t, runOnTemporaryCluster(t,
				"verify --combine-roles --seed 1 --hosts 3 --clients 8 --rate 40 --state-mb 4 --deploy-interval 10s --duration 0 --ignore-timing --json "+
					"--fault-kinds "+strings.Join(kinds, ",")))
			require.Equal(t, len(kinds), actual.FaultCount)
			// A prewarm's trial is skipped when a busy machine delays its cancellation.
			require.Subset(t, []string{"admin:delay-prewarm"}, actual.SkippedFaults)
		})
	}
}
