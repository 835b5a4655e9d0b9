package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/host/imagefs/pagecachetest"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// countStages returns how often the cluster's only host has finished a stage of burst_start_stage_seconds.
func (c *testCluster) countStages(t require.TestingT, stage string) int {
	return int(c.sumSeries(t, api.RoleHost, `burst_start_stage_seconds_count{stage="`+stage+`"}`))
}

// findVolumeDirectory returns the directory in which the cluster's only host serves the function "table".
func (c *testCluster) findVolumeDirectory(t *testing.T) string {
	node, err := c.GetNode("host-0")
	require.NoError(t, err)
	match := regexp.MustCompile(`/images(?:-extracted)?(/\w+/)`).FindSubmatch(c.invoke(t, "table", "", `"maps"`).Body)
	require.NotNil(t, match)
	return fmt.Sprintf("/proc/%d/root%s/images%s", node.PID, c.DataDirectory(node.Name), match[1])
}

func TestScanFillsTheVersionAndLaterCopiesDoNotFault(t *testing.T) {
	const tableBytes, stepBytes = 32 << 20, 32 << 10
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := newTableDeployment(t, tableBytes)
	deployment.NoPreseed = true // The host would otherwise install it ahead.
	function := tableFunction{cluster.deploy(t, deployment), computeTable(tableBytes)}
	invokeTable := func(ranges ...[2]int) {
		event, expected := function.getCase(ranges...)
		require.Equal(t, expected, string(cluster.invoke(t, "table", "", event).Body))
	}
	var scattered [][2]int
	for start := 0; start < tableBytes; start += stepBytes {
		scattered = append(scattered, [2]int{start, start + 1})
	}
	slices.Reverse(scattered)
	invokeTable(scattered...)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Positive(collect, cluster.countStages(collect, "fill_memory"))
	}, waitTimeout, pollInterval)

	pagecachetest.LockStoredPages(t, cluster.findVolumeDirectory(t))
	expected := cluster.getHostCounts(t, faultMetric)
	invokeTable([2]int{0, tableBytes})
	require.Equal(t, expected, cluster.getHostCounts(t, faultMetric))
}

func TestGoWorkingSetEndsAtTheHandlersEntry(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := client.Deployment{Function: "entry", Path: t.TempDir()}
	runCommand(t, exec.Command("go", "build", "-o", filepath.Join(deployment.Path, "bootstrap"), "./testdata/entryfaults"))
	for _, rawHandler := range []string{"", "1"} {
		deployment.Runtime, deployment.Env = api.RuntimeProvided, map[string]string{"RAW_HANDLER": rawHandler}
		deployment.NoPreseed = true
		require.Less(t, cluster.deploy(t, deployment).WorkingSetBytes, uint64(8<<20), "the deploy must not run the handler")
		faultCount, err := strconv.Atoi(string(cluster.invoke(t, "entry", "", `{"Seat": 7}`).Body))
		require.NoError(t, err)
		t.Logf("RAW_HANDLER=%q: %d faults before the handler", rawHandler, faultCount)
		require.Less(t, faultCount, 30)
	}
}
