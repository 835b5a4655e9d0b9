package host

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/host/slots"
)

func newStageHistogram(registerer prometheus.Registerer) *prometheus.HistogramVec {
	return promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "burst_start_stage_seconds",
		Help:    "Time in each stage of a start on a host.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 17),
	}, []string{"stage"})
}

func registerSandboxGauges(registerer prometheus.Registerer, getCounts func() slots.Counts) {
	for state, getCount := range map[string]func() int{
		"reserved": func() int { return getCounts().Reserved },
		"running":  func() int { return getCounts().Running },
		"idle":     func() int { return getCounts().Idle },
	} {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "burst_sandboxes", Help: "Sandboxes on this host.", ConstLabels: prometheus.Labels{"state": state},
		}, func() float64 { return float64(getCount()) })
	}
}
