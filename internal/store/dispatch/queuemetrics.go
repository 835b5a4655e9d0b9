package dispatch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/wire"
)

var (
	queueDepthDescription = prometheus.NewDesc("burst_queue_depth", "Queued invocations, due or not, in the shards that this store leads.", []string{"function"}, nil)
	queueAgeDescription   = prometheus.NewDesc("burst_queue_age_seconds", "Time since the earliest of them became due.", []string{"function"}, nil)
)

// queueCollector is a prometheus.Collector with series for each function that has queued invocations.
type queueCollector struct{ service *Service }

func (queueCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- queueDepthDescription
	descriptions <- queueAgeDescription
}

func (c queueCollector) Collect(metrics chan<- prometheus.Metric) {
	depths, ages := map[string]int64{}, map[string]time.Duration{}
	for l := range c.service.listLeaders {
		backlogs, _ := askLeader(l.ctx, l, func(reply func(map[string]*wire.BacklogStatus)) { reply(l.coordinator.DescribeBacklogs()) }) // nil after the term
		for function, backlog := range backlogs {
			if depths[function] += backlog.RecordCount; backlog.EarliestDueUnixNs != 0 {
				ages[function] = max(ages[function], l.GetClusterTime().Sub(time.Unix(0, backlog.EarliestDueUnixNs)))
			}
		}
	}
	for function, depth := range depths {
		metrics <- prometheus.MustNewConstMetric(queueDepthDescription, prometheus.GaugeValue, float64(depth), function)
		metrics <- prometheus.MustNewConstMetric(queueAgeDescription, prometheus.GaugeValue, ages[function].Seconds(), function)
	}
}
