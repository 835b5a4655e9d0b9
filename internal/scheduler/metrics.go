package scheduler

import "github.com/prometheus/client_golang/prometheus"

var (
	eventsDescription = prometheus.NewDesc("burst_scheduler_events_total",
		"Credits that were placed, refused, returned or expired, and hosts that joined a replica set (delivered_ahead).",
		[]string{"event"}, nil)
	hostSessionsDescription = prometheus.NewDesc("burst_scheduler_host_sessions",
		"Hosts that have a session with this scheduler.", nil, nil)
)

// collector reads the cells' counters at scrape time, which keeps metrics out of package policy.
type collector struct {
	scheduler *Scheduler
}

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- eventsDescription
	descriptions <- hostSessionsDescription
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	totals := make(map[string]uint64)
	c.scheduler.mu.Lock()
	hostCount := len(c.scheduler.hosts)
	for name, cell := range c.scheduler.cells {
		totals["placed"] += cell.Counters.Granted
		totals["refused"] += cell.Counters.Refused
		totals["returned"] += cell.Counters.Returned
		totals["expired"] += cell.Counters.Expired
		totals["delivered_ahead"] += c.scheduler.planner.GetCell(name).FillCount
	}
	c.scheduler.mu.Unlock()

	metrics <- prometheus.MustNewConstMetric(hostSessionsDescription, prometheus.GaugeValue, float64(hostCount))
	for event, total := range totals {
		metrics <- prometheus.MustNewConstMetric(eventsDescription, prometheus.CounterValue, float64(total), event)
	}
}
