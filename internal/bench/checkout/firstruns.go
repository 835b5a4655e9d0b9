package checkout

import (
	"context"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const metricRuns = "burst_host_runs_total"

// countFirstRuns returns the number of runs that have had a fresh sandbox on nodes. A host that does not answer counts as zero.
func countFirstRuns(ctx context.Context, nodes ...localcluster.Node) (count int) {
	for _, node := range nodes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.MetricsURL+"?name[]="+metricRuns, nil)
		if err != nil || !node.HasRole(api.RoleHost) {
			continue
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, _ := parser.TextToMetricFamilies(response.Body) // an error leaves out the rest
		response.Body.Close()
		for _, metric := range families[metricRuns].GetMetric() {
			if metric.Label[0].GetValue() == "restore" {
				count += int(metric.GetCounter().GetValue())
			}
		}
	}
	return count
}
