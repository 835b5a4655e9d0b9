package slots_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/wire"
)

type fakeSandbox struct {
	version   *wire.Version
	exited    context.Context
	exit      context.CancelFunc
	isFrozen  bool
	isRunning atomic.Bool
}

func (s *fakeSandbox) Kill()     { s.exit() }
func (s *fakeSandbox) Freeze()   { s.isFrozen = true }
func (s *fakeSandbox) WaitExit() { <-s.exited.Done() }

type fixture struct {
	*slots.Pool[*fakeSandbox]
	settledIDs  []uint64
	urgentCount int
	restoreErr  error
	restoreTime time.Duration
	// restoreQueue, if set, lets one restore finish for each value.
	restoreQueue <-chan time.Time
	mutex        sync.Mutex
	sandboxes    []*fakeSandbox
}

func newVersion(id byte) *wire.Version { return &wire.Version{Manifest: append(make([]byte, 31), id)} }

var versionA, versionB = newVersion(1), newVersion(2)

func newFixture(capacity int, options ...func(*slots.Config[*fakeSandbox])) *fixture {
	f := &fixture{}
	config := slots.Config[*fakeSandbox]{
		Capacity: capacity, OnChange: func(chunk.Hash) {},
		OnSettle: func(id uint64) { f.settledIDs = append(f.settledIDs, id) }, OnScarceSlotFreed: func() { f.urgentCount++ },
		Restore: func(ctx context.Context, version *wire.Version) (*fakeSandbox, error) {
			time.Sleep(f.restoreTime)
			if f.restoreQueue != nil {
				select {
				case <-f.restoreQueue:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			if f.restoreErr != nil {
				return nil, f.restoreErr
			}
			sandbox := &fakeSandbox{version: version}
			sandbox.exited, sandbox.exit = context.WithCancel(context.Background())
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.sandboxes = append(f.sandboxes, sandbox)
			return sandbox, nil
		},
	}
	for _, option := range options {
		option(&config)
	}
	f.Pool = slots.New(config)
	return f
}

func (f *fixture) claimRestored(id uint64, version *wire.Version) *slots.Claim[*fakeSandbox] {
	defer synctest.Wait()
	return f.Claim(id, version)
}

func isUsed(claim *slots.Claim[*fakeSandbox]) bool {
	_, isUsed, _ := claim.WaitRestored(context.Background())
	return isUsed
}

func (f *fixture) countAlive() (aliveCount int) {
	synctest.Wait()
	for _, sandbox := range f.sandboxes {
		if sandbox.exited.Err() == nil {
			aliveCount++
		}
	}
	return aliveCount
}

func runWithPool(t *testing.T, capacity int, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(capacity)
		defer f.Close()
		test(t, f)
	})
}

func TestReservationRestoresAtOnceAndExpires(t *testing.T) {
	runWithPool(t, 1, func(t *testing.T, f *fixture) {
		f.Reserve(1, versionA, 0)
		f.Reserve(1, versionA, 0)
		f.Reserve(2, versionA, 0)
		require.Equal(t, 1, f.countAlive())

		time.Sleep(slots.ReservationTimeout + 1)
		f.Expire(time.Now())
		require.Equal(t, slots.Counts{Idle: 1}, f.GetCounts())
		time.Sleep(slots.UnusedTimeout + 1)
		f.Expire(time.Now())
		require.Zero(t, f.countAlive())
	})
}

func TestReserveAfterItsClaimTakesNoSlot(t *testing.T) {
	runWithPool(t, 2, func(t *testing.T, f *fixture) {
		require.NotNil(t, f.Claim(1, versionA))
		f.Reserve(1, versionA, 0)
		require.Equal(t, 1, f.GetCounts().Busy())
	})
}

func TestIdleSandboxIsReusedOrEvicted(t *testing.T) {
	runWithPool(t, 1, func(t *testing.T, f *fixture) {
		f.claimRestored(1, versionA).Free(true)
		reused := f.Claim(3, versionA)
		require.True(t, isUsed(reused))
		reused.Free(true)

		require.False(t, isUsed(f.Claim(4, versionB)))
		require.Equal(t, 1, f.countAlive())
		require.Equal(t, []chunk.Hash{chunk.Hash(versionB.Manifest)}, f.ListVersions())
	})
}

func TestEveryCreditIsSettledAndOnlyScarceSlotsAreUrgent(t *testing.T) {
	runWithPool(t, 100, func(t *testing.T, f *fixture) {
		f.Reserve(1, versionA, 0)
		f.Reserve(9, versionA, 0)
		f.Cancel(9)
		claimed := []*slots.Claim[*fakeSandbox]{f.Claim(1, versionA), f.Claim(2, versionA), f.Claim(3, versionA), f.Claim(4, versionA)}
		require.Equal(t, []uint64{9, 1, 2, 3, 4}, f.settledIDs)
		synctest.Wait()
		for _, slot := range claimed {
			slot.Free(true)
		}
		require.Equal(t, 2, f.urgentCount)
	})
}

func TestReservationLeavesPromisedIdleSandboxes(t *testing.T) {
	runWithPool(t, 3, func(t *testing.T, f *fixture) {
		f.claimRestored(1, versionA).Free(true)
		f.Reserve(2, versionA, 1)
		require.Equal(t, 2, f.countAlive())
		f.Reserve(3, versionA, 0)
		require.Equal(t, 2, f.countAlive())
	})
}

func TestSurgeOfShortRunsDoesNotWaitForItsRestores(t *testing.T) {
	const runCount, restoreInterval = 500, 10 * time.Millisecond
	runWithPool(t, runCount, func(t *testing.T, f *fixture) {
		startedAt := time.Now()
		f.restoreQueue = time.Tick(restoreInterval)
		var runs sync.WaitGroup
		for id := range uint64(runCount) {
			claim := f.Claim(id, versionA)
			runs.Go(func() {
				sandbox, _, err := claim.WaitRestored(t.Context())
				assert.NoError(t, err)
				assert.False(t, sandbox.isRunning.Swap(true), "two runs share a sandbox")
				time.Sleep(time.Millisecond)
				sandbox.isRunning.Store(false)
				claim.Free(true)
			})
		}
		runs.Wait()
		require.Less(t, time.Since(startedAt), runCount*restoreInterval/20)
		time.Sleep(time.Second)
		require.Equal(t, slots.Counts{Idle: f.countAlive()}, f.GetCounts())
		require.Less(t, f.countAlive(), runCount/10)
	})
}

func TestFailedRestoreFreesItsReservation(t *testing.T) {
	runWithPool(t, 1, func(t *testing.T, f *fixture) {
		f.restoreErr = errors.New("no manifest")
		f.Reserve(1, versionA, 0)
		synctest.Wait()
		require.Zero(t, f.GetCounts())
		_, _, err := f.Claim(1, versionA).WaitRestored(t.Context())
		require.ErrorIs(t, err, f.restoreErr)
	})
}

func TestPrewarmedSandboxesAreHeld(t *testing.T) {
	runWithPool(t, 3, func(t *testing.T, f *fixture) {
		require.Len(t, f.Prewarm(versionA, 2, time.Hour), 2)
		require.Len(t, f.Prewarm(versionA, 5, time.Hour), 3)
		f.Expire(time.Now().Add(time.Hour - 1))
		require.False(t, isUsed(f.Claim(1, versionA)))
		require.Equal(t, 3, f.countAlive())
		require.Len(t, f.sandboxes, 3)
	})
}

func TestOnlyIdleSandboxesAreFrozen(t *testing.T) {
	runWithPool(t, 3, func(t *testing.T, f *fixture) {
		listFrozen := func() (states []bool) {
			synctest.Wait()
			for _, sandbox := range f.sandboxes {
				states = append(states, sandbox.isFrozen)
			}
			return states
		}
		running := f.Claim(1, versionA)
		synctest.Wait()
		f.Reserve(2, versionA, 0)
		synctest.Wait()
		f.Prewarm(versionB, 1, time.Hour)
		require.Equal(t, []bool{false, false, true}, listFrozen())
		running.Free(true)
		f.Cancel(2)
		require.Equal(t, []bool{true, true, true}, listFrozen())
	})
}

func TestRetiredVersionKeepsNoIdleSandboxUntilARollback(t *testing.T) {
	runWithPool(t, 5, func(t *testing.T, f *fixture) {
		retired, current, rolledBack := newVersion(1), newVersion(2), newVersion(1)
		retired.Generation, current.Generation, rolledBack.Generation = 1, 2, 3
		first, second := f.Claim(1, retired), f.Claim(2, retired)
		f.Prewarm(retired, 1, time.Hour)
		f.Prewarm(current, 1, time.Hour)
		require.Len(t, f.ListGenerations(), 2)

		f.Retire([]uint64{1})
		require.Equal(t, map[uint64]string{2: ""}, f.ListGenerations())
		require.Empty(t, f.Prewarm(retired, 1, time.Hour))
		require.Equal(t, 3, f.countAlive())
		first.Free(true)
		require.Equal(t, 2, f.countAlive())

		require.Len(t, f.Prewarm(rolledBack, 1, time.Hour), 1)
		f.Retire([]uint64{1}) // an answer that was delayed
		second.Free(true)
		require.Equal(t, 3, f.countAlive())
	})
}

func TestCapacityAndVersionHoldUnderRandomOperations(t *testing.T) {
	const capacity = 3
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			f := newFixture(capacity)
			defer f.Close()
			var running []*slots.Claim[*fakeSandbox]
			for range 60 {
				id, version := rapid.Uint64Range(0, 20).Draw(t, "id"), newVersion(rapid.ByteRange(0, 2).Draw(t, "version"))
				switch operation := rapid.IntRange(0, 8).Draw(t, "operation"); {
				case operation == 0:
					f.Reserve(id, version, 0)
				case operation == 1:
					f.Cancel(id)
				case operation == 2:
					if slot := f.Claim(id, version); slot != nil {
						require.False(t, slices.Contains(running, slot))
						sandbox, _, _ := slot.WaitRestored(context.Background())
						require.Equal(t, version.Manifest, sandbox.version.Manifest)
						require.NoError(t, sandbox.exited.Err())
						running = append(running, slot)
					}
				case operation == 3 && len(running) > 0:
					running[0].Free(id%2 == 0)
					running = running[1:]
				case operation == 4:
					f.Expire(time.Now().Add(time.Duration(id) * time.Second))
				case operation == 5 && len(f.sandboxes) > 0:
					f.sandboxes[int(id)%len(f.sandboxes)].exit()
				case operation == 6:
					f.Prewarm(version, int(id%3), time.Second)
				case operation == 7 && id == 0:
					f.Reset()
				case operation == 8:
					f.Retire([]uint64{0})
				}
				aliveCount := f.countAlive()
				counts := f.GetCounts()
				require.LessOrEqual(t, aliveCount, counts.Busy()+counts.Idle)
				require.LessOrEqual(t, counts.Busy()+counts.Idle, capacity)
			}
		})
	})
}
