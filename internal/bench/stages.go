package bench

import (
	"maps"
	"math"
	"slices"

	dto "github.com/prometheus/client_model/go"

	"github.com/burst-runtime/burst/internal/bench/report"
)

// stageMetricRoles names the role that exports each histogram of stages.
var stageMetricRoles = map[string]string{"burst_ledger_stage_seconds": "store", "burst_start_stage_seconds": "host"}

// histogram maps each bucket's upper bound, in seconds, to its cumulative count.
type histogram struct {
	count, sumSeconds float64
	buckets           map[float64]float64
}

// add adds other, times factor.
func (h *histogram) add(other histogram, factor float64) {
	h.count, h.sumSeconds = h.count+factor*other.count, h.sumSeconds+factor*other.sumSeconds
	if h.buckets == nil {
		h.buckets = map[float64]float64{}
	}
	for bound, count := range other.buckets {
		h.buckets[bound] += factor * count
	}
}

// getQuantileBoundMs returns the upper bound of the bucket that holds the quantile, or the highest finite bound.
func (h *histogram) getQuantileBoundMs(quantile float64) (boundMs float64) {
	for _, bound := range slices.Sorted(maps.Keys(h.buckets)) {
		if !math.IsInf(bound, 1) {
			boundMs = 1000 * bound
		}
		if h.buckets[bound] >= quantile*h.count {
			break
		}
	}
	return boundMs
}

// parseStages returns the histograms of stageMetricRoles by role and stage.
func parseStages(families map[string]*dto.MetricFamily) map[string]histogram {
	stages := map[string]histogram{}
	for name, role := range stageMetricRoles {
		for _, metric := range families[name].GetMetric() {
			parsed := histogram{float64(metric.GetHistogram().GetSampleCount()), metric.GetHistogram().GetSampleSum(), map[float64]float64{}}
			for _, bucket := range metric.GetHistogram().GetBucket() {
				parsed.buckets[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
			}
			for _, label := range metric.GetLabel() {
				stages[role+" "+label.GetValue()] = parsed
			}
		}
	}
	return stages
}

// summarizeStages covers what each node observed between its first and last scrape, or since its restart.
func (s *scraper) summarizeStages() (stages []report.Stage) {
	totals, slowestNodes := map[string]*histogram{}, map[string]report.Stage{}
	for index, readings := range s.readings {
		if len(readings) < 2 || readings[0].stages == nil {
			continue
		}
		for name, last := range readings[len(readings)-1].stages {
			var increase histogram
			increase.add(last, 1)
			if first := readings[0].stages[name]; first.count <= last.count {
				increase.add(first, -1)
			}
			if increase.count == 0 {
				continue
			}
			if totals[name] == nil {
				totals[name] = &histogram{}
			}
			totals[name].add(increase, 1)
			if meanMs := 1000 * increase.sumSeconds / increase.count; meanMs > slowestNodes[name].SlowestNodeMeanMs {
				slowestNodes[name] = report.Stage{SlowestNode: s.nodes[index].Name, SlowestNodeMeanMs: meanMs}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		total, stage := totals[name], slowestNodes[name]
		stage.Name, stage.Count, stage.MeanMs = name, int(total.count), 1000*total.sumSeconds/total.count
		stage.P50BoundMs, stage.P99BoundMs = total.getQuantileBoundMs(0.5), total.getQuantileBoundMs(0.99)
		stages = append(stages, stage)
	}
	return stages
}
