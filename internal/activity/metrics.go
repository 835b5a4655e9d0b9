package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxHistogramCount bounds the functions whose durations are exported, at 18 series each.
	maxHistogramCount = 200
	// failurePriorityDuration is how long a failure ranks a function above those without one.
	failurePriorityDuration = 15 * time.Minute
)

var (
	invocationsDescription = prometheus.NewDesc("burst_invocations_total",
		"Committed results. A series starts with its first result, and ends after an hour without any for the function.",
		[]string{"function", "outcome"}, nil)
	durationDescription = prometheus.NewDesc("burst_invocation_duration_seconds",
		"Time from the handler's entry to the committed result, for 200 functions: failing ones first, then the busiest.",
		[]string{"function"}, nil)
)

type functionSample struct {
	function        string
	totals          counts[uint64]
	durationSeconds float64
	resultCount     uint64
	entry           *entry
}

// Describe implements prometheus.Collector.
func (*Table) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- invocationsDescription
	descriptions <- durationDescription
	descriptions <- versionInvocationsDescription
}

// Collect implements prometheus.Collector. Every function is counted under its own name.
func (t *Table) Collect(metrics chan<- prometheus.Metric) {
	var failing, healthy []*functionSample
	t.visitEntries(func(function string, e *entry) {
		sample := &functionSample{
			function: function, entry: e, totals: e.totals, durationSeconds: e.durationSeconds,
			resultCount: e.totals.outcomes[outcomeSuccess] + e.totals.countFailures(),
		}
		if time.Since(e.lastFailureTime) < failurePriorityDuration {
			failing = append(failing, sample)
		} else {
			healthy = append(healthy, sample)
		}
	})
	// Totals change their order more slowly than rates do, so few series start and end.
	compareSamples := func(a, b *functionSample) int {
		return cmp.Or(cmp.Compare(b.resultCount, a.resultCount), cmp.Compare(a.function, b.function))
	}
	slices.SortFunc(failing, compareSamples)
	slices.SortFunc(healthy, compareSamples)
	for rank, sample := range append(failing, healthy...) {
		for kind, count := range sample.totals.outcomes {
			if count > 0 {
				metrics <- prometheus.MustNewConstMetric(invocationsDescription, prometheus.CounterValue, float64(count), sample.function, outcomeLabels[kind])
			}
		}
		if rank < maxHistogramCount {
			metrics <- sample.buildHistogram()
			for _, metric := range sample.entry.buildVersionMetrics(sample.function) {
				metrics <- metric
			}
		}
	}
}

func (s *functionSample) buildHistogram() prometheus.Metric {
	var total uint64
	buckets := make(map[float64]uint64, len(DurationBounds))
	for index, count := range s.totals.durations {
		total += count
		if index < len(DurationBounds) {
			buckets[DurationBounds[index]] = total
		}
	}
	return prometheus.MustNewConstHistogram(durationDescription, total, s.durationSeconds, buckets, s.function)
}
