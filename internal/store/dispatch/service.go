// Package dispatch runs the ledger shards of a store node.
//
// Every replica of a shard applies its log to a ledger.Ledger. While the node leads the shard, a
// leader connects a coordinator.Coordinator, which makes every decision, to Raft, the schedulers,
// the hosts and the other shards. All of a leader's work ends with its term; the next leader
// continues from the ledger alone.
//
// One loop (loop.go) runs all of the store's coordinators, on batches from the streams of gateways (calls.go)
// and hosts (hostlink.go, runs.go) and from Raft (leader.go). No invocation has a goroutine, a runtime timer or a
// context of its own. Requests that are off the invocation path use gRPC (server.go).
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/machine/cpuload"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// DefaultResultRetention is the least time for which a result is kept.
	DefaultResultRetention = 24 * time.Hour
	// DefaultMaxAttempts is the number of runs that the platform may fail.
	DefaultMaxAttempts = 6
)

// gatewayStreamOptions has room for a small result for each of thousands of waiting calls.
var gatewayStreamOptions = transport.StreamOptions{MaxPendingBytes: 256 << 20, IsLossless: true, FlushInterval: transport.BatchInterval, MaxDeferral: time.Second, HasShortRetransmissions: true}

// Placer reserves slots. No method blocks.
type Placer interface {
	// Place calls done once, before it returns or on any goroutine, with nil if no scheduler answered.
	Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse))
	Cancel(credit *wire.Credit)
	CountFreeSlots(version *wire.Version) int
}

// Config configures a Service. Zero values of the fields after Placer select the defaults.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Members  *membership.Watcher
	Placer   Placer

	// LinkBitsPerSecond is the rate of the node's link, and zero if that is unknown.
	LinkBitsPerSecond int64
	// GetDiskSpace and ExchangeSpace are those of replication.Node. Without them, space does not limit admission.
	GetDiskSpace  func() *wire.StoreSpace
	ExchangeSpace func(own *wire.StoreSpace) (_ map[string]*wire.StoreSpace, isRedundant bool)
	// ResultQuotaBytes limits the results in this store's replicas. Zero leaves only the disk's limit.
	ResultQuotaBytes int64
	// Clock decides when a queued invocation is due or has expired.
	Clock           *clock.Clock
	ResultRetention time.Duration
	MaxAttempts     int
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
	// FunctionMetrics receives the metrics that have series for each function.
	FunctionMetrics prometheus.Registerer
}

// Service holds the shards of one store node.
type Service struct {
	config             Config
	stages             *stageMetrics
	activity           *activity.Table
	coordinatorMetrics *coordinator.Metrics
	shedCalls          prometheus.Counter
	detouredHosts      prometheus.Gauge
	budgetLimit        prometheus.Gauge

	loop *loop
	// The fields of this block belong to the loop. ctx ends with Run.
	ctx      context.Context
	budget   *bytebudget.Budget
	pacer    eventPacer
	gateways map[*gatewayStream]struct{}
	// hosts is keyed by epoch. sweepTime is the clock of their failure detectors.
	hosts     map[uint64]*hostLink
	sweepTime time.Time
	// hasNewLeader is set if a shard's leadership has begun since the last sweep of hosts.
	hasNewLeader bool
	largeResults map[outcomeKey]*largeResult
	// resultQueues is keyed by function.
	resultQueues map[string]*resultQueue

	// leaders maps a shard's group ID to its *leader while this node leads it.
	leaders sync.Map
	// shards maps every shard's group ID to its *shard.
	shards sync.Map

	spaceVerdict atomic.Pointer[spaceVerdict]
	shortageLog  rate.Sometimes
}

// New registers the Ledger service on the endpoint.
func New(config Config) (*Service, error) {
	if config.ResultRetention < 0 || config.MaxAttempts < 0 {
		return nil, fmt.Errorf("result retention %v and max attempts %d must not be negative", config.ResultRetention, config.MaxAttempts)
	}
	if config.Endpoint == nil || config.Router == nil || config.Members == nil || config.Placer == nil {
		return nil, errors.New("dispatch needs an endpoint, a router, a member watcher and a placer")
	}
	config.ResultRetention = cmp.Or(config.ResultRetention, DefaultResultRetention)
	config.MaxAttempts = cmp.Or(config.MaxAttempts, DefaultMaxAttempts)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Service{
		config:             config,
		stages:             newStageMetrics(config.Metrics),
		activity:           activity.NewTable(),
		coordinatorMetrics: coordinator.NewMetrics(config.Metrics),
		loop:               newLoop(),
		pacer:              eventPacer{getUtilization: new(cpuload.Monitor).GetUtilization},
		budget:             bytebudget.New(config.LinkBitsPerSecond, runtime.GOMAXPROCS(0)),
		gateways:           map[*gatewayStream]struct{}{},
		hosts:              map[uint64]*hostLink{},
		largeResults:       map[outcomeKey]*largeResult{},
		resultQueues:       map[string]*resultQueue{},
	}
	s.spaceVerdict.Store(evaluateSpace(nil))
	s.shortageLog.Interval = time.Minute
	s.registerLoopMetrics()
	s.registerBacklogMetrics()
	s.registerSpaceMetrics()
	if config.FunctionMetrics != nil {
		config.FunctionMetrics.MustRegister(s.activity, queueCollector{s})
	}
	config.Endpoint.RegisterStream(wire.LedgerService, gatewayStreamOptions, s.serveGateway)
	wire.RegisterLedgerServer(config.Endpoint, &server{service: s})
	wire.RegisterFencesServer(config.Endpoint, fence.Server{GetShard: s.getFenceShard})
	wire.RegisterJournalsServer(config.Endpoint, &journalServer{service: s})
	return s, nil
}

// NewStateMachine returns the state machine of the shard with groupID.
func (s *Service) NewStateMachine(groupID uint32) replication.StateMachine {
	replica := &shard{service: s, groupID: groupID, ledger: ledger.New()}
	s.shards.Store(groupID, replica)
	return replica
}

// Run runs the loop, follows the member view and polls the stores' space, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.pollSpace(ctx) })
	tasks.Go(func() {
		s.config.Members.Follow(ctx, func(view *membership.View) { s.loop.post(func() { s.applyView(view) }) })
	})
	s.ctx = ctx
	s.loop.post(s.sweepLinks)
	s.loop.run(ctx, func() {
		s.requestLargeResults()
		for l := range s.listLeaders {
			l.flushToGroup()
		}
		s.budgetLimit.Set(float64(s.budget.GetLimit()))
	})
	return nil
}

// listLeaders is an iterator over the shards that this node leads.
func (s *Service) listLeaders(yield func(*leader) bool) {
	for _, value := range s.leaders.Range {
		if l := value.(*leader); l.isCurrent() && !yield(l) {
			return
		}
	}
}

// findLeader returns nil unless this node leads the shard.
func (s *Service) findLeader(groupID uint32) *leader {
	if value, found := s.leaders.Load(groupID); found && value.(*leader).isCurrent() {
		return value.(*leader)
	}
	return nil
}

// getLeader is findLeader with a not-leader error.
func (s *Service) getLeader(groupID uint32) (*leader, error) {
	if l := s.findLeader(groupID); l != nil {
		return l, nil
	}
	return nil, router.NotLeaderError(groupID)
}

// getConfirmedLeader returns a leader whose ledger has everything that was acknowledged before the call.
func (s *Service) getConfirmedLeader(ctx context.Context, groupID uint32) (*leader, error) {
	l, err := s.getLeader(groupID)
	if err != nil {
		return nil, err
	}
	return l, l.group.ConfirmLeader(ctx)
}
