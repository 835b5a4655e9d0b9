package imagefs

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	volumes, extractedBytes          prometheus.Gauge
	requests, readErrors             prometheus.Counter
	workingSetPages, readaheadPages  prometheus.Counter
	samplePages, fillPages           prometheus.Counter
	skippedWorkingSets, queuedFaults prometheus.Counter
	faultSeconds                     prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	installedPages := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "burst_image_installed_pages_total", Help: "Pages pushed into the page cache ahead of a fault.",
	}, []string{"reason"})
	return &metrics{
		volumes:            factory.NewGauge(prometheus.GaugeOpts{Name: "burst_image_volumes", Help: "Versions that are open."}),
		extractedBytes:     factory.NewGauge(prometheus.GaugeOpts{Name: "burst_image_extracted_bytes", Help: "Memory of the data files that are extracted to huge pages."}),
		requests:           newCounter("burst_image_requests_total", "FUSE requests for names, attributes and pages."),
		readErrors:         newCounter("burst_image_read_errors_total", "Page faults that could not be served."),
		skippedWorkingSets: newCounter("burst_image_skipped_working_sets_total", "Working sets that were missing or invalid."),
		queuedFaults:       newCounter("burst_image_queued_faults_total", "Page faults that waited for a free CPU during a fill of their version."),
		workingSetPages:    installedPages.WithLabelValues("working_set"),
		readaheadPages:     installedPages.WithLabelValues("readahead"),
		samplePages:        installedPages.WithLabelValues("sample"),
		fillPages:          installedPages.WithLabelValues("fill"),
		faultSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "burst_image_fault_seconds", Help: "Time to serve a page fault.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2, 18),
		}),
	}
}
