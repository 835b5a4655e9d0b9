package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

func (s infoServer) GetMetrics(_ context.Context, request *wire.MetricsRequest) (*wire.MetricSamples, error) {
	families, err := s.node.metrics.Gather()
	if err != nil {
		return nil, fmt.Errorf("gather metrics: %w", err)
	}
	response := &wire.MetricSamples{}
	for _, family := range families {
		if !slices.Contains(request.Names, family.GetName()) {
			continue
		}
		for _, series := range family.Metric {
			sample := &wire.MetricSample{
				Name: family.GetName(), Labels: map[string]string{},
				Total: series.Counter.GetValue() + series.Gauge.GetValue() + float64(series.Histogram.GetSampleCount()),
			}
			for _, label := range series.Label {
				sample.Labels[label.GetName()] = label.GetValue()
			}
			for _, bucket := range series.Histogram.GetBucket() {
				sample.BucketBounds = append(sample.BucketBounds, bucket.GetUpperBound())
				sample.CumulativeCounts = append(sample.CumulativeCounts, bucket.GetCumulativeCount())
			}
			response.Samples = append(response.Samples, sample)
		}
	}
	return response, nil
}
