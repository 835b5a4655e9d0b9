// Package catalog is the state machine and the services of Raft group 0: members and their leases,
// functions and their versions, deploy intents, and the order of administrative changes. It is off the start path.
//
// The replicated state changes only in Apply, which is deterministic. Everything that depends on time
// or on other nodes belongs to the leader of one term, and is rebuilt by the next: lease deadlines, the
// propagation of versions to the shards, and scheduled prewarming.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	defaultCellSize = 64
	// defaultLeaseDuration, with the expiry margin and a commit, keeps the rerun after a silent
	// failure under 3 s.
	defaultLeaseDuration = 2500 * time.Millisecond
	// dutyInterval is the period at which a leader looks for due prewarms, unfinished removals of stores and hosts to forget.
	dutyInterval = time.Second
)

// Config configures a Service. Zero values of tuning fields select the defaults.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	// Clock gives the times that are stored, and those that are compared with them. Nil is the wall clock.
	Clock *clock.Clock
	// CellSize is the number of hosts without a cell label that share a cell. The default is 64.
	CellSize int
	// LeaseDuration must be the same on every store. The default is 2.5 s.
	LeaseDuration time.Duration
	// AbsentHostRetention is how long a host that is down stays listed. The default is one hour.
	AbsentHostRetention time.Duration
	// IsReread, if set, selects FunctionState.RereadVersions.
	IsReread func(*wire.Version) bool
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Service answers while this store leads the catalog group.
type Service struct {
	config      Config
	state       *state
	leader      atomic.Pointer[leader]
	endedEpochs *prometheus.CounterVec
}

// server implements the catalog's gRPC services, whose definitions document the methods.
type server struct {
	wire.UnimplementedCatalogServer
	wire.UnimplementedFunctionsServer
	wire.UnimplementedMembershipServer
	wire.UnimplementedRosterServer
	wire.UnimplementedTokensServer
	wire.UnimplementedVersionAgeServer
	wire.UnimplementedVersionInventoryServer
	*Service
}

// New registers the catalog's services on the endpoint.
func New(config Config) (*Service, error) {
	if config.Endpoint == nil || config.Router == nil {
		return nil, errors.New("create catalog: Endpoint and Router are required")
	}
	config.CellSize = cmp.Or(config.CellSize, defaultCellSize)
	config.LeaseDuration = cmp.Or(config.LeaseDuration, defaultLeaseDuration)
	config.AbsentHostRetention = cmp.Or(config.AbsentHostRetention, defaultAbsentHostRetention)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Service{
		config: config,
		state:  newState(),
		endedEpochs: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "burst_catalog_ended_epochs_total",
			Help: "Epochs that this store ended as the catalog's leader, by cause: process_gone, connection_refused or lease_expired.",
		}, []string{"cause"}),
	}
	services := server{Service: s}
	wire.RegisterVersionAgeServer(config.Endpoint, services)
	wire.RegisterVersionInventoryServer(config.Endpoint, services)
	wire.RegisterRosterServer(config.Endpoint, services)
	wire.RegisterFunctionsServer(config.Endpoint, services)
	wire.RegisterTokensServer(config.Endpoint, services)
	wire.RegisterCatalogServer(config.Endpoint, services)
	wire.RegisterMembershipServer(config.Endpoint, services)
	return s, nil
}

// NewStateMachine returns the state machine of the catalog group.
func (s *Service) NewStateMachine(uint32) replication.StateMachine {
	return stateMachine{state: s.state, service: s}
}

type stateMachine struct {
	*state
	service *Service
}

// leader is this store's leadership of the catalog for one term.
type leader struct {
	*Service
	// termCtx ends with the term.
	termCtx context.Context
	group   *replication.Group
	leases  *leaseTable
	// storeDrains is held from reading the store directory to proposing what was decided from it.
	storeDrains *semaphore.Weighted
	// deployCommits is held with weight 1 from the check of a deploy's stores until its command is applied.
	deployCommits *semaphore.Weighted
	// unreachableAddresses holds those of the members whose lease was revoked.
	unreachableAddresses sync.Map
}

// Lead implements replication.StateMachine.
func (m stateMachine) Lead(ctx context.Context, group *replication.Group, term uint64) {
	l := &leader{
		Service: m.service,
		termCtx: ctx,
		group:   group,
		leases:  newLeaseTable(m.service.config.LeaseDuration, time.Now()),

		storeDrains:   semaphore.NewWeighted(1),
		deployCommits: semaphore.NewWeighted(math.MaxInt64),
	}
	if !l.skipLostHistory(term) {
		return
	}
	m.service.leader.Store(l)
	defer m.service.leader.Store(nil)
	var loops sync.WaitGroup
	loops.Go(l.expireLeases)
	loops.Go(l.probeMembers)
	loops.Go(l.propagateFunctions)
	loops.Go(l.syncShards)
	for _, duty := range []func(context.Context){l.runDuePrewarms, l.removeStores, l.forgetAbsentHosts} {
		loops.Go(func() {
			for clock.Sleep(ctx, dutyInterval) {
				duty(ctx)
			}
		})
	}
	loops.Wait()
}

func (s *Service) getLeader() (*leader, error) {
	if l := s.leader.Load(); l != nil {
		return l, nil
	}
	return nil, router.NotLeaderError(router.CatalogGroup)
}

// getConfirmedLeader returns the leader once the state includes everything committed before the call.
func (s *Service) getConfirmedLeader(ctx context.Context) (*leader, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	return l, l.group.ConfirmLeader(ctx)
}

// propose commits a command and returns what Apply made of it.
func (l *leader) propose(ctx context.Context, command *wire.CatalogCommand) (outcome, error) {
	command.UnixMs = l.config.Clock.Now().UnixMilli()
	command.Version = l.config.Endpoint.GetClusterVersion()
	encoded, err := proto.Marshal(command)
	if err != nil {
		return outcome{}, fmt.Errorf("encode catalog command: %w", err)
	}
	applied, err := l.group.Propose(ctx, encoded)
	if err != nil {
		return outcome{}, err
	}
	result := applied.(outcome)
	return result, result.err
}

// commit is propose on the current leader.
func (s *Service) commit(ctx context.Context, command *wire.CatalogCommand) (outcome, error) {
	l, err := s.getLeader()
	if err != nil {
		return outcome{}, err
	}
	return l.propose(ctx, command)
}

// waitForChange returns nil when changed is closed, or an error when the call or the term ends first.
func (l *leader) waitForChange(ctx context.Context, changed <-chan struct{}) error {
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.termCtx.Done():
		return router.NotLeaderError(router.CatalogGroup)
	}
}

// readState runs read under the state's lock. A follower may discard its state, so what read found counts only if the
// term has outlasted it.
func (l *leader) readState(read func(*state) error) error {
	l.state.mu.RLock()
	defer l.state.mu.RUnlock()
	if err := read(l.state); l.termCtx.Err() == nil {
		return err
	}
	return router.NotLeaderError(router.CatalogGroup)
}

// readLatestState is readState on a state that includes everything committed before the call.
func (s *Service) readLatestState(ctx context.Context, read func(*state) error) error {
	l, err := s.getConfirmedLeader(ctx)
	if err != nil {
		return err
	}
	return l.readState(read)
}
