// Package runs fences the invocations that shard leaders release to a host, runs them, and delivers
// their outcomes.
//
// The first release of an assignment decides whether it runs, once, or is rejected. Repeats get
// the same answer, also from a tombstone after the run has ended.
package runs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/expiring"
	"github.com/burst-runtime/burst/internal/host/logexport"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A tombstone lasts one to two generations of running time, or maxTombstoneCount further runs.
	tombstoneGeneration = 10 * time.Minute
	maxTombstoneCount   = 200_000
)

var errEpochEnded = errors.New("host epoch ended")

// Sandbox runs invocations.
type Sandbox interface {
	slots.Sandbox
	Invoke(context.Context, runtimeapi.Invocation) (runtimeapi.Result, error)
	// StallTime is a cumulative count of the time for which the sandbox has waited for pages.
	StallTime() time.Duration
	// GetNetworkSetupTime is such a count for the setup of its network.
	GetNetworkSetupTime() time.Duration
}

// SelfTest is implemented by *selftest.Tester.
type SelfTest interface {
	RecordStart(*wire.Version)
	// Test returns an error if the host cannot start any sandbox.
	Test(ctx context.Context, failed *wire.Version) error
}

// Config configures a Table.
type Config[S Sandbox] struct {
	// Name is the host's node name.
	Name  string
	Slots *slots.Pool[S]
	// GetLease reads the clock, so after a pause it shows a lapse before SetLease does.
	GetLease func() membership.State
	// CanRun reports whether the version is well formed and suits this host.
	CanRun   func(*wire.Version) bool
	SelfTest SelfTest
	// WaitForOrigin returns once no outage of the origin withholds a chunk that the version has failed to fetch. It may be nil.
	WaitForOrigin func(context.Context, *wire.Version) (hasWaited bool)
	// GetLastArrivalTime returns when the host last received a chunk of a version. It may be nil.
	GetLastArrivalTime func(version chunk.Hash) time.Time
	// IsDraining reports whether the host is being drained. It may be nil.
	IsDraining func() bool
	// NewCaller returns nil if the run may make no calls.
	NewCaller func(*wire.ReleaseRequest) calls.Caller
	Clock     *clock.Clock
	// Logs is nil if output is not exported.
	Logs *logexport.Exporter
	// Followers may be nil.
	Followers *logexport.Followers
	// StageSeconds has one label, the stage.
	StageSeconds prometheus.ObserverVec
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Table holds the runs of the host's current epoch. It is safe for concurrent use.
type Table[S Sandbox] struct {
	config              Config[S]
	suspension          suspensionClock
	outcomes            *prometheus.CounterVec
	goroutines          sync.WaitGroup
	slotlessResultBytes *semaphore.Weighted
	// ticker has the period of suspension.interval.
	ticker *time.Ticker

	// mutex is taken before the locks of the slot pool.
	mutex    sync.Mutex
	epoch    uint64
	isClosed bool
	// ctx ends with the epoch.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// claims holds the highest Raft term seen from each shard.
	claims map[uint32]claim
	active map[runKey]*run
	// unacknowledged holds the active runs that have ended, by the ID of their outcome.
	unacknowledged map[uint64]*run
	lastOutcomeID  uint64
	tombstones     expiring.Map[runKey, tombstone]
	// rotatedAt is when tombstones last rotated, on a clock that stops during suspension.
	rotatedAt time.Time
}

// runKey is a 128-bit hash of an assignment, which keeps tombstones small.
type runKey [16]byte

type tombstone struct {
	status        wire.ReleaseStatus
	startedUnixNs int64
}

// New returns a table that accepts nothing until SetLease names an epoch.
func New[S Sandbox](config Config[S]) *Table[S] {
	t := &Table[S]{
		config: config, ticker: time.NewTicker(idleTickInterval), suspension: suspensionClock{interval: idleTickInterval},
		claims: map[uint32]claim{}, active: map[runKey]*run{}, unacknowledged: map[uint64]*run{},
		tombstones: expiring.Map[runKey, tombstone]{Limit: maxTombstoneCount}, rotatedAt: time.Now(), slotlessResultBytes: semaphore.NewWeighted(maxSlotlessResultBytes),
		outcomes: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "burst_host_runs_total", Help: "Assignments released to this host, by outcome.",
		}, []string{"outcome"}),
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	return t
}

// SetLease records a change of the lease. A new epoch kills every sandbox and abandons every run.
func (t *Table[S]) SetLease(state membership.State) {
	t.suspension.setSuspended(!state.Valid)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state.Epoch != t.epoch && !t.isClosed {
		t.startEpochLocked(state.Epoch)
	}
}

func (t *Table[S]) startEpochLocked(epoch uint64) {
	t.cancel(errEpochEnded)
	t.config.Slots.Reset()
	t.epoch = epoch
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	clear(t.claims)
	clear(t.unacknowledged)
	clear(t.active)
	t.tombstones = expiring.Map[runKey, tombstone]{Limit: maxTombstoneCount}
}

// Run calls Tick at the period that the table needs, until ctx ends.
func (t *Table[S]) Run(ctx context.Context) {
	for {
		select {
		case <-t.ticker.C:
			t.Tick()
		case <-ctx.Done():
			return
		}
	}
}

// Tick expires tombstones and detects pauses of the process.
func (t *Table[S]) Tick() {
	now := time.Now().Add(-t.suspension.advance())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.rotatedAt) > tombstoneGeneration {
		t.tombstones.Rotate()
		t.rotatedAt = now
	}
	if len(t.active) == len(t.unacknowledged) {
		t.setTickIntervalLocked(idleTickInterval)
	}
}

func (t *Table[S]) setTickIntervalLocked(interval time.Duration) {
	if t.suspension.interval != interval {
		t.suspension.setInterval(interval)
		t.ticker.Reset(interval)
	}
}

// Close ends the epoch and waits for its runs to return. No later lease starts another.
func (t *Table[S]) Close() {
	t.mutex.Lock()
	t.isClosed = true
	t.startEpochLocked(0)
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// admitRunLocked starts a run, or adopts or rejects it. It returns a run whose handler does not have the event
// yet, or else the answer to give.
func (t *Table[S]) admitRunLocked(peer *Peer, request *wire.ReleaseRequest, isLeaseValid bool) (*run, tombstone) {
	if t.epoch == 0 || request.HostEpoch != t.epoch || request.Run == nil {
		return nil, tombstone{status: wire.ReleaseStatus_RELEASE_STATUS_WRONG_EPOCH}
	}
	if !t.claimShardLocked(peer, request.Run.Shard, request.Term) {
		return nil, tombstone{status: wire.ReleaseStatus_RELEASE_STATUS_STALE_TERM}
	}
	key := getRunKey(request)
	if r := t.active[key]; r != nil && r.isAnswered {
		return nil, r.getAnswer()
	}
	if answer, found := t.tombstones.Get(key); found || t.active[key] != nil {
		return t.active[key], answer
	}
	if request.IsEventOmitted {
		return nil, tombstone{status: wire.ReleaseStatus_RELEASE_STATUS_EVENT_NEEDED}
	}
	var slot *slots.Claim[S]
	if isLeaseValid && t.config.CanRun(request.Version) {
		slot = t.config.Slots.Claim(request.ReservationId, request.Version)
	}
	if slot == nil {
		answer := tombstone{status: wire.ReleaseStatus_RELEASE_STATUS_REJECTED}
		t.tombstones.Set(key, answer)
		t.config.Slots.Cancel(request.ReservationId)
		t.outcomes.WithLabelValues("rejected").Inc()
		return nil, answer
	}
	slot.SetCallDepth(int(request.CallDepth))
	r, ctx := &run{key: key, id: request.Run, reservationID: request.ReservationId, shard: request.Run.Shard, releasedAt: time.Now(), isReleasedInDrain: t.isDraining()}, t.ctx
	t.active[key] = r
	t.setTickIntervalLocked(TickInterval)
	runCtx, detach := r.newContext(ctx)
	t.goroutines.Go(func() {
		defer detach()
		t.reportOutcome(r, t.execute(runCtx, r, request, slot))
	})
	return r, tombstone{}
}

// getRunKey includes the reservation ID, because an invocation ID can be used again once its result
// has expired. Every repeat of an assignment names the same reservation.
func getRunKey(request *wire.ReleaseRequest) runKey {
	id := request.Run
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %q %q", request.ReservationId, id.Shard, id.Assignment, id.Function, id.InvocationId))
	return runKey(digest[:])
}
