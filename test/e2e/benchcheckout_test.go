//go:build thirdparty

package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bench/checkout"
)

func TestCheckoutSurvivesHostCrash(t *testing.T) {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	application := t.TempDir()
	runCommand(t, exec.CommandContext(t.Context(), "../../examples/checkout/build.sh", application, cacheDirectory+"/burst-ci/python-applications/bin/python"))

	actual := decodeJSON[checkout.Report](t, runOnTemporaryCluster(t, "bench checkout --application "+application+
		" --hosts 2 --combine-roles --rate 5 --duration 2s --lead-in 0s --recovery 0s --floor-warmup 0s --crash-at 0.5 --retries 1000 --json"))
	for _, result := range []*checkout.Result{actual.Cluster, actual.Floor} {
		require.Positive(t, result.Step.Ticket.Count)
		require.Positive(t, result.CPUMs)
	}
}
