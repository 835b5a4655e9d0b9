package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestUnusedReservationIsFoundAmongManyCells(t *testing.T) {
	for _, test := range []struct {
		reservedCount, maxConcurrency uint32
		simultaneousCount             int
	}{{1, 0, 1}, {5, 0, 1}, {6, 0, 6}, {1, 1, 1}, {5, 5, 1}, {6, 6, 3}, {6, 6, 6}} {
		w, reservedCounts := newWorld(t, 12, 1, 16), map[string]uint32{}
		for index := range 12 {
			reservedCounts[fmt.Sprint("f", index)] = test.reservedCount
		}
		for _, s := range w.schedulers {
			for _, cell := range s.cells {
				cell.SetReservations(reservedCounts, w.view.Cells())
			}
		}
		for range 10 {
			w.submitAll(&wire.PlaceRequest{Version: newTestVersion("other")}, 200)
		}
		for index := range len(reservedCounts) {
			version := newTestVersion(fmt.Sprint("f", index))
			version.Config.MaxConcurrency = test.maxConcurrency
			for range int(test.reservedCount) / test.simultaneousCount {
				actual := w.submitAll(&wire.PlaceRequest{Version: version}, test.simultaneousCount)
				w.advanceTime(time.Second)
				require.Equal(t, test.simultaneousCount, actual.acceptedCount, "%+v, %s: %s", test, version.Function, actual.lastReason)
			}
		}
	}
}

// The coordinator queues a refused arrival of a function with a queue timeout, behind the requests of all shards.
func TestArrivalTakesNoSlotWhileARequestWaitsInAnotherCell(t *testing.T) {
	w, shop, other := newWorld(t, 3, 1, 2), newTestVersion("shop"), newTestVersion("other")
	shop.Config.QueueTimeoutMs = 20_000
	for range 6 {
		require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: shop, Accepted: true}, 1).acceptedCount)
	}
	waiting := newOutcomes()
	w.submit(&wire.PlaceRequest{Version: shop, BacklogPosition: &wire.BacklogPosition{Class: wire.BacklogClass_BACKLOG_CLASS_REQUEST}}, time.Hour, waiting)
	w.advanceTime(ReportDelay)
	for _, h := range w.hosts {
		if !slices.ContainsFunc(w.schedulers, func(s *testScheduler) bool { return len(s.cells[h.member.Cell].backlogs) > 0 }) {
			h.runningCounts[shop] = 0
		}
	}
	w.reportAll()
	require.Equal(t, 2, w.countRuns(shop))

	require.Zero(t, w.submitAll(&wire.PlaceRequest{Version: shop}, 10).acceptedCount)
	require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: shop, CallDepth: 1}, 1).acceptedCount, "a call does not wait")
	require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: other}, 1).acceptedCount, "another function does not wait")
	w.advanceTime(2 * QueueTimeout)
	require.Equal(t, 1, waiting.acceptedCount)
	require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: shop}, 1).acceptedCount, "no request waits")
}
