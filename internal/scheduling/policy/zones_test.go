package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const zonedHostCount = 16

// newZonedWorld has three zones of one cell each.
func newZonedWorld(t *testing.T) *world {
	w := newWorld(t, 3, zonedHostCount, 1000)
	members := w.view.Schedulers()
	for index, h := range w.hosts {
		h.member.Zone, members = fmt.Sprint("zone-", index/zonedHostCount), append(members, h.member)
	}
	w.view = membership.NewView(members)
	for _, fleet := range w.fleets {
		fleet.SetView(w.view, w.now)
	}
	return w
}

func countByZone(o *outcomes) (counts [3]int) {
	for epoch, count := range o.hostCounts {
		counts[(epoch-1)/zonedHostCount] += count
	}
	return counts
}

func TestSurgeIsSpreadOverTheZones(t *testing.T) {
	w := newZonedWorld(t)
	o := w.startLoad(newTestVersion("sale"), 500, time.Hour, 3*time.Second)
	w.advanceTime(4 * time.Second)
	require.Zero(t, o.refusedCount)
	for _, count := range countByZone(o) {
		require.Less(t, float64(count), 0.4*float64(o.acceptedCount))
	}
}

func TestSparseTrafficStaysInOneZone(t *testing.T) {
	w, o := newZonedWorld(t), newOutcomes()
	request := &wire.PlaceRequest{Version: newTestVersion("rare")}
	for range 50 {
		w.submit(request, time.Millisecond, o)
		w.advanceTime(200 * time.Millisecond)
	}
	counts := countByZone(o)
	require.ElementsMatch(t, []int{0, 0, 50}, counts[:])
}

func TestSilentZoneGetsNoInvocationsUntilItAnswers(t *testing.T) {
	w, version := newZonedWorld(t), newTestVersion("sale")
	countInFirstZone := func(duration time.Duration) int {
		o := w.startLoad(version, 300, 100*time.Millisecond, duration)
		w.advanceTime(duration + 20*time.Millisecond)
		require.Zero(t, o.refusedCount)
		return countByZone(o)[0]
	}
	require.Positive(t, countInFirstZone(time.Second))
	for _, h := range w.hosts[:zonedHostCount] {
		h.isSilent = true
	}
	countInFirstZone(200 * time.Millisecond)
	require.Zero(t, countInFirstZone(time.Second))
	for _, h := range w.hosts {
		h.isSilent = false
	}
	w.reportAll()
	require.Positive(t, countInFirstZone(time.Second))
}
