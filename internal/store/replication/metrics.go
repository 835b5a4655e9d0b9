package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/wire"
)

type metrics struct {
	commands, overloads, leaderships, droppedMessages, snapshotBytes, divergences, hedges prometheus.Counter
	payloadBytes                                                                          prometheus.Counter
	commitDuration, syncDuration                                                          prometheus.Histogram
	ledGroups, recoveringReplicas, diskStalled                                            prometheus.Gauge
	delays                                                                                *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "burst_raft_" + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "burst_raft_" + name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "burst_raft_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 15)})
	}
	return &metrics{
		commands:           newCounter("commands_total", "Commands that this store proposed and applied."),
		overloads:          newCounter("overloads_total", "Commands rejected at the limit of uncommitted bytes."),
		leaderships:        newCounter("leaderships_total", "Terms in which this store began to lead a group."),
		droppedMessages:    newCounter("dropped_messages_total", "Messages dropped because the queue to a peer was full."),
		snapshotBytes:      newCounter("snapshot_sent_bytes_total", "Bytes of states sent to other stores and to backups."),
		payloadBytes:       newCounter("payload_bytes_total", "Bytes of large events and results that this store proposed outside the log."),
		divergences:        newCounter("divergences_total", "Replicas discarded because they lacked records that the leader has."),
		hedges:             newCounter("hedges_total", "Late commits for which this store turned to its other follower."),
		commitDuration:     newHistogram("commit_duration_seconds", "Time from the first command of an entry until it is applied."),
		syncDuration:       newHistogram("sync_duration_seconds", "Time of one synced log write."),
		ledGroups:          newGauge("led_groups", "Groups that this store leads."),
		recoveringReplicas: newGauge("recovering_replicas", "Replicas that wait for their peers or are catching up."),
		diskStalled:        newGauge("disk_stalled", "1 while log writes make no progress."),
		delays: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "burst_raft_delay_seconds", Help: "Mean delays of this store's writes, event loop and best link, by whose sum the stores choose leaders.",
		}, []string{"part"}),
	}
}

func (m *metrics) observeReport(report *wire.StoreReport, isDiskStalled bool) {
	summary := summarizeReport(report)
	m.ledGroups.Set(float64(summary.LeaderCount))
	m.recoveringReplicas.Set(float64(summary.RecoveringCount))
	if isDiskStalled {
		m.diskStalled.Set(1)
	} else {
		m.diskStalled.Set(0)
	}
}

func (m *metrics) observeDelays(meter *delayMeter) {
	m.delays.WithLabelValues("write").Set(meter.write.Seconds())
	m.delays.WithLabelValues("loop").Set(meter.loop.Seconds())
	m.delays.WithLabelValues("link").Set(meter.link.Seconds())
}
