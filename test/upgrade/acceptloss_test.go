//go:build upgrade

package upgrade

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// The founder of the lost shard is upgraded, and every store that keeps the catalog's data runs the previous release.
func TestShardThatIsFoundedDuringAnUpgradeHasItsFunctions(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{
		Directory: t.TempDir(), Binary: previousVersion.getBinary(), Stores: 6, Hosts: 2, NodeFlags: []string{"--shards", "2"},
	})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	d := c.deployExample(t, previousVersion, examples.Payment, 1)
	previousVersion.run(t, c.environment, "alias", "set", d.Function, "live", d.Version.Version)
	c.deployExample(t, previousVersion, examples.Payment, 2)
	waitForStatus := func(isExpected func(api.Status) bool) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status, err := c.client.GetStatus(t.Context())
			require.NoError(collect, err)
			require.True(collect, isExpected(status), "findings: %v", status.Findings)
		}, waitTimeout, 50*time.Millisecond)
	}
	waitForStatus(func(status api.Status) bool { return status.FullyReplicated })

	lostStores := []string{"store-3", "store-4", "store-5"}
	for _, store := range lostStores {
		require.NoError(t, c.Kill(t.Context(), store))
	}
	for _, store := range lostStores {
		require.NoError(t, c.Wipe(t.Context(), store))
		require.NoError(t, c.RestartWithBinary(t.Context(), store, current.getBinary()))
	}
	var remedy []string
	waitForStatus(func(status api.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding api.Finding) bool {
			remedy = regexp.MustCompile("`burst (accept-loss [a-z ]*2)`").FindStringSubmatch(finding.Text)
			return remedy != nil
		})
	})
	current.run(t, c.environment, strings.Fields(remedy[1])...)

	// The three disks may also have had the only copies of some chunks. The status names that cause only once the groups are replicated.
	waitForStatus(func(status api.Status) bool {
		return status.FullyReplicated || strings.Contains(fmt.Sprint(status.Findings), "not every chunk has three replicas")
	})
	for _, store := range lostStores {
		require.NoError(t, c.Stop(t.Context(), store))
		require.NoError(t, c.RestartWithBinary(t.Context(), store, previousVersion.getBinary()))
	}
	for index := range 8 { // These reach both shards, and need no chunk.
		request := d.newRequest(fmt.Sprint("after-", index), workload.Event{}, 0)
		request.IsQueued, request.Delay = true, time.Hour
		_, err := c.client.Enqueue(newContext(t), request)
		require.NoError(t, err)
		request.Function, request.ID = d.Function+":live", fmt.Sprint("aliased-", index)
		_, err = c.client.Enqueue(newContext(t), request)
		require.NoError(t, err)
	}
}
