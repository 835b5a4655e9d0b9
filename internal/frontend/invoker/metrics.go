package invoker

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/wire"
)

// Values of the decision label.
const (
	decisionAccepted    = "accepted"
	decisionRefused     = "refused"
	decisionUnconfirmed = "unconfirmed"
	decisionInvalid     = "invalid"
)

// Names of the metrics with the decision label.
const (
	MetricDecisions = "burst_gateway_decision_seconds"
	// MetricRecentDecisions lets a status request see refusals without an earlier sample.
	MetricRecentDecisions = "burst_gateway_recent_decisions"
)

// MetricRecovery lets a status request tell refusals that have ended.
const MetricRecovery = "burst_gateway_recovery_seconds"

// GetRecoveryAge reads MetricRecovery from one gateway's samples.
func GetRecoveryAge(samples []*wire.MetricSample) time.Duration {
	for _, sample := range samples {
		if sample.Name == MetricRecovery {
			return time.Duration(sample.Total * float64(time.Second))
		}
	}
	return 0
}

// CountDecisions reads the counts from one gateway's samples of metricName.
func CountDecisions(samples []*wire.MetricSample, metricName string) (acceptedCount, refusedCount, unconfirmedCount uint64) {
	counts := map[string]uint64{}
	for _, sample := range samples {
		if sample.Name == metricName {
			counts[sample.Labels["decision"]] = uint64(sample.Total)
		}
	}
	return counts[decisionAccepted], counts[decisionRefused], counts[decisionUnconfirmed]
}

type metrics struct {
	creationTime    time.Time
	recentCounts    map[string]*recentCount
	decisionSeconds map[string]prometheus.Observer
	shedRequests    prometheus.Counter
	// The times of the last acceptance, and of the last 429 or 503, in nanoseconds since creationTime.
	acceptedAt, declinedAt atomic.Int64
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	histogram := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    MetricDecisions,
		Help:    "Time from an event's last byte to the decision on it.",
		Buckets: []float64{.001, .002, .005, .01, .02, .035, .05, .1, .3, 1},
	}, []string{"decision"})
	m := &metrics{creationTime: time.Now(), recentCounts: map[string]*recentCount{}, decisionSeconds: map[string]prometheus.Observer{}}
	m.shedRequests = promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "burst_gateway_shed_total", Help: "Requests that were refused from their headers, because decisions were late.",
	})
	for _, decision := range []string{decisionAccepted, decisionRefused, decisionUnconfirmed, decisionInvalid} {
		m.decisionSeconds[decision] = histogram.WithLabelValues(decision)
		recent := new(recentCount)
		m.recentCounts[decision] = recent
		promauto.With(registerer).NewGaugeFunc(
			prometheus.GaugeOpts{Name: MetricRecentDecisions, Help: "Decisions in the last minute.", ConstLabels: prometheus.Labels{"decision": decision}},
			func() float64 { return float64(recent.countEvents(time.Since(m.creationTime))) })
	}
	promauto.With(registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: MetricRecovery, Help: "Time since the last 429 or 503 if a request has been accepted after it, and otherwise zero."},
		func() float64 {
			if declinedAt := m.declinedAt.Load(); m.acceptedAt.Load() > declinedAt {
				return (time.Since(m.creationTime) - time.Duration(declinedAt)).Seconds()
			}
			return 0
		})
	return m
}

// RecordShedding counts a request that was refused before it reached the Invoker, and returns its retry delay.
func (i *Invoker) RecordShedding(isDefinite bool, latency time.Duration) (retryAfter time.Duration) {
	var state *wire.InvocationState
	if isDefinite {
		state = &wire.InvocationState{Status: statusRefused}
	}
	i.metrics.recordDecision(state, latency)
	i.metrics.shedRequests.Inc()
	return drawRetryAfter()
}

// recordDecision takes nil for a request that ended unconfirmed.
func (m *metrics) recordDecision(state *wire.InvocationState, latency time.Duration) {
	decision := getDecision(state)
	m.decisionSeconds[decision].Observe(latency.Seconds())
	now := time.Since(m.creationTime)
	m.recentCounts[decision].addEvent(now)
	if decision == decisionAccepted {
		m.acceptedAt.Store(int64(now))
	} else if decision != decisionInvalid {
		m.declinedAt.Store(int64(now))
	}
}

func getDecision(state *wire.InvocationState) string {
	switch state.GetStatus() {
	case wire.InvocationStatus_INVOCATION_STATUS_UNSPECIFIED:
		return decisionUnconfirmed
	case statusAccepted, statusCompleted:
		return decisionAccepted
	case statusRefused:
		return decisionRefused
	default:
		return decisionInvalid
	}
}
