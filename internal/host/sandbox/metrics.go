package sandbox

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	alive          prometheus.Gauge
	spareMisses    prometheus.Counter
	startFailures  prometheus.Counter
	restoreSeconds prometheus.Histogram
	socketCalls    prometheus.Counter
	memoryCalls    prometheus.Counter
	remaps         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "burst_sandbox_" + name, Help: help})
	}
	return &metrics{
		alive: factory.NewGauge(prometheus.GaugeOpts{Name: "burst_sandbox_processes", Help: "Sandboxes whose function process is alive."}),
		restoreSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "burst_sandbox_restore_seconds", Help: "Time from a restore request until the copy has its threads.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
		spareMisses:   newCounter("spare_misses_total", "Starts that waited for a sandbox to be prepared."),
		startFailures: newCounter("start_failures_total", "Starts that failed because of the platform."),
		socketCalls:   newCounter("socket_calls_total", "socket calls that the host completed for sandboxes."),
		memoryCalls:   newCounter("memory_calls_total", "madvise and mremap calls that the host checked."),
		remaps:        newCounter("remaps_total", "madvise and mremap calls for which the host replaced snapshot memory."),
	}
}
