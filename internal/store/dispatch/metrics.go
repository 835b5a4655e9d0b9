package dispatch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/wire"
)

// stageMetrics times the steps of an invocation.
type stageMetrics struct {
	queue, acquirePermits, place, commitAccept, commitResult, commitOther, confirm prometheus.Observer
}

func newStageMetrics(registerer prometheus.Registerer) *stageMetrics {
	stages := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "burst_ledger_stage_seconds",
		Help:    "Duration of each step of a shard leader.",
		Buckets: coordinator.LatencyBuckets,
	}, []string{"stage"})
	return &stageMetrics{
		queue:          stages.WithLabelValues("queue"),
		acquirePermits: stages.WithLabelValues("acquire_permits"),
		place:          stages.WithLabelValues("place"),
		commitAccept:   stages.WithLabelValues("commit_accept"),
		commitResult:   stages.WithLabelValues("commit_result"),
		commitOther:    stages.WithLabelValues("commit_other"),
		confirm:        stages.WithLabelValues("confirm_leader"),
	}
}

func (m *stageMetrics) selectCommitStage(command *wire.LedgerCommand) prometheus.Observer {
	switch command.Kind.(type) {
	case *wire.LedgerCommand_Accept_:
		return m.commitAccept
	case *wire.LedgerCommand_Complete_:
		return m.commitResult
	default:
		return m.commitOther
	}
}

func (s *Service) registerLoopMetrics() {
	factory := promauto.With(s.config.Metrics)
	s.shedCalls = factory.NewCounter(prometheus.CounterOpts{
		Name: "burst_ledger_shed_total", Help: "Submits dropped because they had waited in this store beyond their deadline.",
	})
	s.detouredHosts = factory.NewGauge(prometheus.GaugeOpts{
		Name: "burst_ledger_detoured_hosts", Help: "Hosts that this store reaches only through a scheduler.",
	})
	s.budgetLimit = factory.NewGauge(prometheus.GaugeOpts{
		Name: "burst_ledger_budget_bytes", Help: "Limit on the bytes that are admitted and not committed.",
	})
}

// registerBacklogMetrics counts only the shards that this node leads, so a sum over the stores
// counts each invocation once.
func (s *Service) registerBacklogMetrics() {
	registerGauge := func(name, help string, fold func(total float64, backlog *wire.ShardStatus) float64) {
		promauto.With(s.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (total float64) {
			for l := range s.listLeaders {
				if backlog := l.describeBacklog(); backlog.UnfinishedCount > 0 {
					total = fold(total, backlog)
				}
			}
			return total
		})
	}
	registerGauge("burst_ledger_backlog", "Accepted invocations without a result.",
		func(total float64, backlog *wire.ShardStatus) float64 {
			return total + float64(backlog.UnfinishedCount)
		})
	registerGauge("burst_ledger_backlog_age_seconds", "Age of the oldest accepted invocation without a result.",
		func(oldest float64, backlog *wire.ShardStatus) float64 {
			return max(oldest, s.config.Clock.Now().Sub(time.Unix(0, backlog.OldestArrivalUnixNs)).Seconds())
		})
}

func (s *Service) registerSpaceMetrics() {
	if s.config.GetDiskSpace == nil {
		return
	}
	factory := promauto.With(s.config.Metrics)
	registerGauge := func(name, help string, getBytes func(*wire.StoreSpace) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			space, _ := s.measureSpace()
			return float64(getBytes(space))
		})
	}
	registerGauge("burst_ledger_result_bytes", "Size of the results in this store's replicas.", (*wire.StoreSpace).GetResultBytes)
	registerGauge("burst_ledger_available_bytes", "Room on this store before all new invocations are refused.", func(space *wire.StoreSpace) int64 {
		return max(0, countAvailableBytes(space))
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_ledger_space_shortage", Help: "1 while a shard that this store leads refuses a function or a public URL, because any store lacks space.",
	}, func() float64 {
		for l := range s.listLeaders {
			if l.describeShortages() != "" {
				return 1
			}
		}
		return 0
	})
}
