package e2e

import (
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// countStages returns how often the cluster's only host has finished a stage of burst_start_stage_seconds.
func (c *testCluster) countStages(t require.TestingT, stage string) int {
	node, err := c.GetNode(c.NodeNames(api.RoleHost)[0])
	require.NoError(t, err)
	response, err := http.Get(node.MetricsURL)
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	for _, metric := range families["burst_start_stage_seconds"].GetMetric() {
		if metric.GetLabel()[0].GetValue() == stage {
			return int(metric.GetHistogram().GetSampleCount())
		}
	}
	return 0
}

func TestScanFillsTheVersionAndLaterCopiesDoNotFault(t *testing.T) {
	const tableBytes, stepBytes = 32 << 20, 32 << 10
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	function := cluster.deployTable(t, tableBytes)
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

	expected := cluster.getHostCounts(t, faultMetric)
	invokeTable([2]int{0, tableBytes})
	require.Equal(t, expected, cluster.getHostCounts(t, faultMetric))
}
