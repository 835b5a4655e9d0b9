package origin

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/delivery/exchange"
)

var verdictLabels = map[verdict]string{
	redirectToHolders: "redirect",
	searchHolders:     "search",
	grantFirstRead:    "first_read",
	grantSecondRead:   "second_read",
	grantExcessRead:   "excess_read",
}

type metrics struct {
	readBytes, readErrors, hashFailures, repairedChunks, collectedChunks prometheus.Counter
	verdicts                                                             map[verdict]prometheus.Counter
	collections                                                          *prometheus.CounterVec
	readWarnings                                                         rate.Sometimes
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		readBytes:       RegisterReadBytes(registerer),
		readErrors:      newCounter("burst_origin_read_errors_total", "Origin reads that failed."),
		repairedChunks:  newCounter("burst_origin_repaired_chunks_total", "Chunks copied to a store that lacked its replica."),
		collectedChunks: newCounter("burst_origin_collected_chunks_total", "Unreferenced chunks deleted."),
		hashFailures:    exchange.RegisterHashFailures(registerer),
		verdicts:        map[verdict]prometheus.Counter{},
		readWarnings:    rate.Sometimes{Interval: 10 * time.Second},
	}
	m.collections = factory.NewCounterVec(prometheus.CounterOpts{Name: "burst_origin_collections_total", Help: "Collections of unreferenced chunks, by outcome."}, []string{"outcome"})
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "burst_origin_requests_total",
		Help: "Chunk requests by the read budget's verdict. An excess_read means that the fleet lost every copy of a chunk twice.",
	}, []string{"verdict"})
	for decision, label := range verdictLabels {
		m.verdicts[decision] = requests.WithLabelValues(label)
	}
	return m
}

// RegisterReadBytes returns the counter of origin reads. Nodes without an origin export it as zero.
func RegisterReadBytes(registerer prometheus.Registerer) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "burst_origin_read_bytes_total", Help: "Chunk bytes that the origin sent for hosts, including aborted reads.",
	})
}
