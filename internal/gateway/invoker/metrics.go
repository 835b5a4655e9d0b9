package invoker

import (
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

type metrics struct {
	decisionSeconds map[string]prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	histogram := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "burst_gateway_decision_seconds",
		Help:    "Time from an event's last byte to the decision on it.",
		Buckets: []float64{.001, .002, .005, .01, .02, .035, .05, .1, .3, 1},
	}, []string{"decision"})
	m := &metrics{decisionSeconds: map[string]prometheus.Observer{}}
	for _, decision := range []string{decisionAccepted, decisionRefused, decisionUnconfirmed, decisionInvalid} {
		m.decisionSeconds[decision] = histogram.WithLabelValues(decision)
	}
	return m
}

func (m *metrics) recordDecision(decision string, latency time.Duration) {
	m.decisionSeconds[decision].Observe(latency.Seconds())
}

func getDecision(status wire.InvocationStatus) string {
	switch status {
	case wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED, wire.InvocationStatus_INVOCATION_STATUS_COMPLETED:
		return decisionAccepted
	case wire.InvocationStatus_INVOCATION_STATUS_REFUSED:
		return decisionRefused
	default:
		return decisionInvalid
	}
}
