package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// LatencyBuckets are histogram bounds in seconds, from 250 µs to 16 s.
var LatencyBuckets = prometheus.ExponentialBuckets(250e-6, 2, 17)

// startLatencyBuckets are fine enough for percentiles, and have a bound at the promised 300 ms.
var startLatencyBuckets = []float64{.001, .002, .003, .005, .007, .01, .015, .02, .03, .04, .05, .07, .1, .15, .2, .3, .5, .75, 1, 2, 5, 15, 60}

// Metrics is shared by the coordinators of one node.
type Metrics struct {
	acceptances         prometheus.Counter
	unplacedAcceptances prometheus.Counter
	promotions          prometheus.Counter
	attachments         prometheus.Counter
	abandonments        prometheus.Counter
	adoptions           prometheus.Counter
	rejectedReleases    prometheus.Counter
	supersededReports   prometheus.Counter
	suspensions         prometheus.Counter
	refusals            *prometheus.CounterVec
	reruns              *prometheus.CounterVec
	successes           prometheus.Counter
	functionErrors      prometheus.Counter
	platformErrors      prometheus.Counter
	cancellations       prometheus.Counter
	rerunDelay          prometheus.Histogram
	startLatency        prometheus.Histogram
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newCounterVector := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	completions := newCounterVector("burst_ledger_completed_total", "Committed results.", "outcome")
	return &Metrics{
		acceptances:         newCounter("burst_ledger_accepted_total", "Committed acceptances."),
		unplacedAcceptances: newCounter("burst_ledger_accepted_unplaced_total", "Acceptances proposed without a slot."),
		promotions:          newCounter("burst_ledger_dequeued_total", "Invocations that have left a queue to run."),
		attachments:         newCounter("burst_ledger_attached_total", "Requests answered from an existing invocation."),
		abandonments:        newCounter("burst_ledger_abandoned_total", "New invocations dropped before placement because their gateway had stopped waiting."),
		adoptions:           newCounter("burst_ledger_adopted_total", "Unfinished invocations inherited from an earlier leader."),
		rejectedReleases:    newCounter("burst_ledger_rejected_releases_total", "Releases that a host rejected without running them."),
		supersededReports:   newCounter("burst_ledger_superseded_reports_total", "Repeated or fenced reports from hosts."),
		suspensions:         newCounter("burst_ledger_suspended_total", "Runs that ended with unanswered calls, and are repeated once those are answered."),
		refusals:            newCounterVector("burst_ledger_refused_total", "Invocations refused with nothing recorded.", "cause"),
		reruns:              newCounterVector("burst_ledger_reruns_total", "Runs given up and started again.", "cause"),
		successes:           completions.WithLabelValues("success"),
		functionErrors:      completions.WithLabelValues("function_error"),
		platformErrors:      completions.WithLabelValues("attempts_exhausted"),
		cancellations:       completions.WithLabelValues("cancelled"),
		rerunDelay:          newHistogram("burst_ledger_rerun_delay_seconds", "Time from learning of a failed run until a host runs the invocation again.", LatencyBuckets),
		startLatency:        newHistogram("burst_ledger_start_latency_seconds", "Time from arrival at a gateway to a handler's entry.", startLatencyBuckets),
	}
}

// CountAttachment counts a request that was answered from a saved result without a coordinator.
func (m *Metrics) CountAttachment() { m.attachments.Inc() }

func (m *Metrics) observeCompletion(state *wire.InvocationState) {
	switch state.GetResult().GetFunctionError() {
	case "":
		m.successes.Inc()
	case api.ErrorAttemptsExhausted:
		m.platformErrors.Inc()
	case api.ErrorCancelled:
		m.cancellations.Inc()
	default:
		m.functionErrors.Inc()
	}
}
