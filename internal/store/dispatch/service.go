// Package dispatch runs the ledger shards of a store node and serves them over gRPC.
//
// Every replica of a shard applies its log to a ledger.Ledger. While the node leads the shard, a
// leader connects a coordinator.Coordinator, which makes every decision, to Raft, the schedulers,
// the hosts and the other shards. All of a leader's work ends with its term; the next leader
// continues from the ledger alone.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler/relay"
	"github.com/burst-runtime/burst/internal/store/dispatch/activity"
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

	// maxStoredEventBytes bounds the events that a node has read back for releases in flight. A new
	// leader repeats the release of every unfinished invocation.
	maxStoredEventBytes = 128 << 20
	// maxCommittingResultBytes bounds the large results that a node replicates at a
	// time. The others wait outside the logs, where they delay no acceptance.
	maxCommittingResultBytes = 1 << 20
)

// Placer reserves slots. *placer.Placer implements it.
type Placer interface {
	// Place returns a *placer.RefusedError if there is no slot. It bounds its own wait.
	Place(ctx context.Context, request *wire.PlaceRequest) (*wire.Placement, error)
	Cancel(placement *wire.Placement, reservationID uint64)
}

// Config configures a Service. Zero values of the fields after Placer select the defaults.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Members  *membership.Watcher
	Placer   Placer

	// LinkBitsPerSecond is the rate of the node's link, and zero if that is unknown.
	LinkBitsPerSecond int64
	// DataDirectory is on the disk whose free space limits admission. If it is empty, nothing does.
	DataDirectory string
	// CountTableBytes returns the bytes that the store's compactions may rewrite. DataDirectory requires it.
	CountTableBytes func() int64
	// ResultQuotaBytes limits the results in this store's replicas. Zero leaves only the disk's limit.
	ResultQuotaBytes int64
	// Clock is read only for metrics.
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
	config                Config
	stages                *stageMetrics
	activity              *activity.Table
	coordinatorMetrics    *coordinator.Metrics
	storedEventBytes      *semaphore.Weighted
	committingResultBytes *semaphore.Weighted
	byteBudget            *bytebudget.Budget
	hosts                 *membership.HostConnections
	relay                 *relay.Client

	// leaders maps a shard's group ID to its *leader while this node leads it.
	leaders sync.Map
	// shards maps every shard's group ID to its *shard.
	shards sync.Map

	// lastSpaces maps a store's name to its datedSpace.
	lastSpaces   sync.Map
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
		config:                config,
		stages:                newStageMetrics(config.Metrics),
		activity:              activity.NewTable(),
		coordinatorMetrics:    coordinator.NewMetrics(config.Metrics),
		storedEventBytes:      semaphore.NewWeighted(maxStoredEventBytes),
		committingResultBytes: semaphore.NewWeighted(maxCommittingResultBytes),
		byteBudget:            bytebudget.New(config.LinkBitsPerSecond),
		hosts:                 membership.NewHostConnections(config.Endpoint, config.Router),
		relay:                 relay.NewClient(relay.Config{Endpoint: config.Endpoint, Router: config.Router, Members: config.Members}),
	}
	s.spaceVerdict.Store(&spaceVerdict{})
	s.shortageLog.Interval = time.Minute
	s.registerBacklogMetrics()
	s.registerSpaceMetrics()
	if config.FunctionMetrics != nil {
		config.FunctionMetrics.MustRegister(s.activity)
	}
	wire.RegisterLedgerServer(config.Endpoint, &server{service: s})
	return s, nil
}

// NewStateMachine returns the state machine of the shard with groupID.
func (s *Service) NewStateMachine(groupID uint32) replication.StateMachine {
	replica := &shard{service: s, groupID: groupID, ledger: ledger.New()}
	s.shards.Store(groupID, replica)
	return replica
}

// Run keeps a connection open to every host until ctx ends, so that no release waits for a
// handshake, not even the first one after this node has become a leader. It also polls the stores' space.
func (s *Service) Run(ctx context.Context) error {
	var poller sync.WaitGroup
	defer poller.Wait()
	poller.Go(func() { s.pollSpace(ctx) })
	s.config.Members.Follow(ctx, func(view *membership.View) {
		for _, host := range view.Hosts() {
			s.hosts.Connect(host.Address)
		}
		s.hosts.DisconnectDeparted(view)
	})
	return nil
}

// getLeader returns a not-leader error unless this node leads the shard.
func (s *Service) getLeader(groupID uint32) (*leader, error) {
	if value, found := s.leaders.Load(groupID); found && value.(*leader).ctx.Err() == nil {
		return value.(*leader), nil
	}
	return nil, router.NotLeaderError(groupID)
}
