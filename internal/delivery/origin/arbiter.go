package origin

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// The wait for an owner starts at minOwnerTimeout. When an owner that was taken for silent answers
	// a ping, it is maxOwnerTimeout for the next slowOwnerMemory.
	minOwnerTimeout = 300 * time.Millisecond
	maxOwnerTimeout = 5 * time.Second
	slowOwnerMemory = 30 * time.Second
	// ownerProbeTimeout bounds the opening of a TCP connection.
	ownerProbeTimeout = time.Second
	// timeoutStepCount is several times the number of goroutine hand-offs in a call.
	timeoutStepCount = 60
	// latenessFactor is the further wait as a multiple of the time that those steps have lost.
	latenessFactor = 4
	// silenceLifetime is how long a store counts as silent after a call to it has timed out.
	silenceLifetime = statusTimeout + time.Second
)

// arbiter gives each chunk one read budget: that of the best-ranked store which this store can reach.
//
// A reader's own timeout must not select the budget. Among many congested readers, some take each store
// for silent, and every store would then grant a first read of every chunk.
type arbiter struct {
	config Config
	counts *readCounts
	probes singleflight.Group

	mu     sync.Mutex
	budget *budget
	owners map[string]*ownerState // by name
	// olderVersions holds the stored bytes of the versions that existed when this store started, or when the list of stores last changed.
	olderVersions map[chunk.Hash]uint64
}

type ownerState struct {
	silentUntil, slowUntil time.Time
	isPinging              bool
}

func newArbiter(config Config, counts *readCounts) *arbiter {
	return &arbiter{config: config, counts: counts, budget: newBudget(), owners: map[string]*ownerState{}}
}

// decide returns the verdict on a claim, the holders of a redirect, and a function that undoes a grant.
func (a *arbiter) decide(ctx context.Context, c claim) (verdict, []string, func()) {
	request := &wire.ChunkClaim{Hash: c.hash[:], Version: c.version[:], Reader: c.reader, Report: c.report}
	owners := tree.RankStores(a.config.Router.Stores(), c.hash)
	for rank, store := range owners {
		if store.Name == a.config.Endpoint.Name() {
			owners = owners[:rank]
			break
		}
		// Only the first store is given up quickly.
		if reply, found := a.askOwner(ctx, store, request, rank == 0); found {
			return verdict(reply.Verdict), reply.Holders, func() {
				request.Report, request.Revoked = nil, reply
				a.askOwner(ctx, store, request, true)
			}
		}
	}
	if a.areTwoRunning(ctx, owners) {
		return redirectToHolders, nil, nil // Both may have granted a first read, and a third one would reach the bound.
	}
	if ctx.Err() != nil {
		return redirectToHolders, nil, nil // The reader is gone, and no owner has been found to be.
	}
	decision, holders := a.decideLocally(c)
	return decision, holders, func() { a.revokeLocally(c) }
}

// areTwoRunning reports whether two of stores accept connections, which the kernel does even for a starved process.
func (a *arbiter) areTwoRunning(ctx context.Context, stores []*wire.Store) bool {
	if len(stores) < 2 {
		return false
	}
	runningCount := 0
	for _, store := range stores {
		_, err, _ := a.probes.Do(store.Address, func() (any, error) { return nil, probeConnection(ctx, a.config.Endpoint, store.Address) })
		if err == nil {
			runningCount++
		}
	}
	return runningCount >= 2
}

// probeConnection outlasts ctx, because other callers share its result.
func probeConnection(ctx context.Context, endpoint *transport.Endpoint, address string) error {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	go cancelAfterScheduledTime(ctx, cancel, ownerProbeTimeout)
	return endpoint.ProbeConnection(ctx, address)
}

func (a *arbiter) decideLocally(c claim) (verdict, []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if storedBytes, isOlder := a.olderVersions[c.version]; isOlder {
		c.isVersionOlder, c.isVersionReread = true, a.counts.isReread(c.version, storedBytes)
	}
	return a.budget.decide(time.Now(), c)
}

func (a *arbiter) setOlderVersions(versions []*wire.Version) {
	older := map[chunk.Hash]uint64{}
	for _, version := range versions {
		if hash, err := chunk.HashFromBytes(version.Manifest); err == nil {
			older[hash] = version.StoredBytes
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.olderVersions = older
}

func (a *arbiter) revokeLocally(c claim) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.budget.revoke(c)
}

func (a *arbiter) askOwner(ctx context.Context, store *wire.Store, request *wire.ChunkClaim, isUrgent bool) (*wire.ClaimVerdict, bool) {
	a.mu.Lock()
	state := a.owners[store.Name]
	if state == nil {
		state = &ownerState{}
		a.owners[store.Name] = state
	}
	now, timeout := time.Now(), maxOwnerTimeout
	isSilent := isUrgent && now.Before(state.silentUntil)
	if isUrgent && now.After(state.slowUntil) {
		timeout = minOwnerTimeout
	}
	if isSilent {
		a.startPingLocked(store, state)
	}
	a.mu.Unlock()
	if isSilent {
		return nil, false
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go cancelAfterScheduledTime(ctx, cancel, timeout)
	reply, err := newControlClient(a.config.Endpoint, store).DecideClaim(ctx, request)
	if err != nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		a.mu.Lock()
		defer a.mu.Unlock()
		state.silentUntil = time.Now().Add(silenceLifetime)
		a.startPingLocked(store, state)
	}
	return reply, err == nil && verdict(reply.Verdict) <= grantExcessRead
}

// cancelAfterScheduledTime cancels ctx after timeout plus timeoutStepCount waits in this process's run queue,
// and latenessFactor times those waits again, up to maxOwnerTimeout, because a call also queues behind other messages.
// An overloaded store would otherwise take its own delay for the owner's silence, and start a second budget.
func cancelAfterScheduledTime(ctx context.Context, cancel context.CancelCauseFunc, timeout time.Duration) {
	expectedEnd := time.Now().Add(timeout)
	for range timeoutStepCount {
		select {
		case <-time.After(timeout / timeoutStepCount):
			runtime.Gosched()
		case <-ctx.Done():
			return
		}
	}
	if clock.Sleep(ctx, min(latenessFactor*time.Since(expectedEnd), maxOwnerTimeout-timeout)) {
		cancel(context.DeadlineExceeded)
	}
}

// startPingLocked finds out in the background whether a silent store is only slow.
func (a *arbiter) startPingLocked(store *wire.Store, state *ownerState) {
	if state.isPinging {
		return
	}
	state.isPinging = true
	go func() {
		_, err := getReplicationStatus(context.Background(), a.config.Endpoint, store)
		a.mu.Lock()
		defer a.mu.Unlock()
		if err == nil {
			*state = ownerState{slowUntil: time.Now().Add(slowOwnerMemory)}
		} else {
			*state = ownerState{silentUntil: time.Now().Add(silenceLifetime), slowUntil: state.slowUntil}
		}
	}()
}
