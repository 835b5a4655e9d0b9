// Package selftest decides whether a failed run was the fault of the host as a whole.
//
// It knows no list of causes. Every version was restored once at its deploy, so a host that can restore
// none of several is at fault, whatever the reason. The states are:
//
//	healthy -> (a run fails) -> testing -> (a restore succeeds) -> healthy
//	                            testing -> (all restores fail)  -> faulty -> (a later test passes) -> healthy
//
// A host takes work while it is testing, so one version that no host can restore takes none of them out.
package selftest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// restoreTimeout exceeds the time for which a host tries to fetch a page while no other arrives.
	restoreTimeout = 20 * time.Second
	// retestInterval is the pause between two tests of a faulty host.
	retestInterval = time.Second
)

// Config configures a Tester.
type Config struct {
	// Restore starts a sandbox of the version and kills it.
	Restore func(context.Context, *wire.Version) error
	// DrawVersion returns a random current version other than the given one, or nil.
	DrawVersion func(ctx context.Context, excluded *wire.Version) *wire.Version
	// CheckStores returns an error if the host reaches no store.
	CheckStores func(context.Context) error
	// EvictIdle follows each failed test. Idle sandboxes may hold what a restore lacks, and a faulty host gets no work that would evict them.
	EvictIdle func()
	// OnChange is called when the host becomes faulty or healthy.
	OnChange func()
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Tester is safe for concurrent use.
type Tester struct {
	config                  Config
	lastStarted, lastFailed atomic.Pointer[wire.Version]
	fault                   atomic.Pointer[error]
	// testing is held by the caller of Test that performs a test.
	testing *semaphore.Weighted
	// callCount numbers the calls of Test. passedCount, which testing guards, is its value when the last passed test began.
	callCount   atomic.Int64
	passedCount int64
}

// New returns the tester of a healthy host.
func New(config Config) *Tester {
	t := &Tester{config: config, testing: semaphore.NewWeighted(1)}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_host_faulty", Help: "1 while this host cannot start any sandbox, and therefore takes no work.",
	}, func() float64 {
		if t.GetFault() != nil {
			return 1
		}
		return 0
	})
	return t
}

// RecordStart names a version whose handler has just received an event.
func (t *Tester) RecordStart(version *wire.Version) { t.lastStarted.Store(version) }

// GetFault returns nil unless the host is faulty.
func (t *Tester) GetFault() error {
	if fault := t.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// Test follows a failed run of a version. It returns the fault, or else the result of a test that begins
// after the call.
func (t *Tester) Test(ctx context.Context, failed *wire.Version) error {
	number := t.callCount.Add(1)
	if t.testing.Acquire(ctx, 1) == nil {
		defer t.testing.Release(1)
		if callCount := t.callCount.Load(); number > t.passedCount && t.GetFault() == nil {
			t.lastFailed.Store(failed)
			if t.runTest(ctx) {
				t.passedCount = callCount
			}
		}
	}
	return t.GetFault()
}

// Run repeats the test while the host is faulty, until ctx ends.
func (t *Tester) Run(ctx context.Context) {
	for clock.Sleep(ctx, retestInterval) {
		if t.GetFault() != nil {
			t.runTest(ctx)
		}
	}
}

// runTest changes nothing if ctx ends.
func (t *Tester) runTest(ctx context.Context) (hasPassed bool) {
	fault := t.restoreAny(ctx, t.lastFailed.Load())
	if ctx.Err() == nil {
		t.setFault(fault)
		if fault != nil {
			t.config.EvictIdle()
		}
	}
	return fault == nil
}

// restoreAny returns nil if the host can restore the failed version, or can restore another one and reach a
// store. The version that it started last comes first, because that needs no fetch.
func (t *Tester) restoreAny(ctx context.Context, failed *wire.Version) error {
	storesErr := t.config.CheckStores(ctx)
	if last := t.lastStarted.Load(); storesErr == nil && last != nil && t.restore(ctx, last) == nil {
		return nil
	}
	err := t.restore(ctx, failed)
	if err == nil {
		return nil
	}
	if storesErr == nil {
		if other := t.config.DrawVersion(ctx, failed); other != nil && t.restore(ctx, other) == nil {
			return nil
		}
	}
	return fmt.Errorf("self-test with function %s: %w", failed.Function, errors.Join(err, storesErr))
}

func (t *Tester) restore(ctx context.Context, version *wire.Version) error {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	return t.config.Restore(ctx, version)
}

func (t *Tester) setFault(fault error) {
	wasFaulty := t.GetFault() != nil
	t.fault.Store(&fault)
	switch {
	case fault != nil && !wasFaulty:
		t.config.Logger.Error("the host cannot start sandboxes, and takes no work until it can", "error", fault)
		t.config.OnChange()
	case fault == nil && wasFaulty:
		t.config.Logger.Info("the host can start sandboxes again")
		t.config.OnChange()
	}
}
