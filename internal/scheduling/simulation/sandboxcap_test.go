package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func (w *world) countSandboxes(function string) (count int) {
	for _, h := range w.hosts {
		for version, held := range h.holdings {
			count += (held.busyCount + held.idleCount) * countIf(!h.isDead && version.Function == function)
		}
		for _, reserved := range h.reservations {
			count += countIf(!h.isDead && reserved.version.Function == function)
		}
	}
	return count
}

// As many clients as the cap call in sequence, which is all that the ledger admits. They pause together, so that sandboxes
// become idle. Meanwhile a new version is deployed, a host crashes, and with odd seeds the function's cell loses its other slots.
func TestSandboxesStayWithinMaxConcurrency(t *testing.T) {
	t.Parallel()
	const start, end = time.Second, 4 * time.Second
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(defaultStrategy, fleet{hostCount: 3 * cellSize, slotsPerHost: 4, coreCount: 2, planBytes: 1 << 30, releaseTime: 3 * time.Millisecond}, seed)
			limit := []int{1, 8, 50}[seed%3]
			versions := appendVersions(nil, 3, smallWorkingSetBytes, smallStoredBytes)
			current, next, filler := versions[0], versions[1], versions[2]
			current.Config.MaxConcurrency, current.Config.NoReuse = uint32(limit), seed%8 == 6
			next.Function, next.Config, next.Generation = current.Function, current.Config, 1
			w.deployVersions([]*wire.Version{current, filler}, false, 0)

			var peakCount int
			w.onRestore = func() { w.schedule(0, func() { peakCount = max(peakCount, w.countSandboxes(current.Function)) }) }
			var calls []*invocation
			var invoke func()
			invoke = func() {
				if phase := w.elapsed % (500 * time.Millisecond); phase >= 400*time.Millisecond {
					w.schedule(500*time.Millisecond-phase, invoke)
				} else if w.elapsed < end {
					call := &invocation{version: current, arrivedAt: w.elapsed, onEnd: func() { w.schedule(2*networkDelay, invoke) }}
					call.cpuTime, call.duration = 10*time.Millisecond, time.Duration(w.arrivals.Int64N(int64(40*time.Millisecond)))
					calls = append(calls, call)
					w.place(call)
				}
			}
			for range limit {
				w.schedule(start+time.Duration(w.arrivals.Int64N(int64(time.Second))), invoke)
			}
			w.runUntil(start + 700*time.Millisecond)
			if index := slices.IndexFunc(w.hosts, func(h *host) bool { return len(h.running) > 0 }); index >= 0 && seed%2 == 1 {
				for _, h := range w.hosts[index/cellSize*cellSize:][:cellSize] {
					for len(h.running)+len(h.reservations)+len(h.idle) < h.slotsPerHost {
						h.start(&invocation{version: filler, duration: time.Second}, 0)
					}
				}
			}
			w.runUntil(start + 1200*time.Millisecond)
			current = next
			w.deployVersions([]*wire.Version{current, filler}, false, 0)
			w.runUntil(start + 2200*time.Millisecond)
			for _, call := range slices.MaxFunc(w.hosts, func(a, b *host) int { return len(a.running) - len(b.running) }).crash() {
				rerun := &invocation{version: call.version, arrivedAt: w.elapsed, isRerun: true, onEnd: call.onEnd}
				calls, call.onEnd = append(calls, rerun), nil
				w.place(rerun)
			}
			w.runUntil(end + time.Second)

			actual := describe(calls)
			t.Logf("cap %d: %d invocations, at most %d sandboxes, start p50 %s and p99 %s", limit, len(calls), peakCount, actual.p50, actual.p99)
			require.Equal(t, limit, peakCount)
			require.Zero(t, actual.refusedPercent)
			require.Less(t, actual.p99, 150*time.Millisecond)
		})
	}
}
