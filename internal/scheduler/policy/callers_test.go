package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func newCallerVersion(function, callee string) *wire.Version {
	version := newTestVersion(function)
	version.Config.AllowInvoke = []string{callee}
	return version
}

func TestStandbyCountsTheCallersThatItDidNotPlace(t *testing.T) {
	for _, isVersionKnown := range []bool{false, true} {
		w, shop := newWorld(t, 1, 3, 16), newCallerVersion("shop", "payment")
		require.Positive(t, w.submitAll(&wire.PlaceRequest{Version: shop}, 48).acceptedCount)
		w.advanceTime(time.Second)
		for _, s := range w.schedulers {
			if isVersionKnown {
				s.cells["cell-0"].placement.GetVersion(shop)
			}
		}
		w.getActiveScheduler().isSilent = true
		resale := w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("resale", "payment")}, 48)
		w.advanceTime(time.Second)
		require.Equal(t, 48, resale.refusedCount)
		require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("payment"), CallDepth: 1}, 1).acceptedCount)
	}
}

func TestDrainingHostTakesCallsOnlyWhileCallersFillTheOthers(t *testing.T) {
	for _, version := range []*wire.Version{newCallerVersion("shop", "payment"), newTestVersion("report")} {
		w := newWorld(t, 1, 2, 16)
		cell, drained := w.getActiveScheduler().cells["cell-0"], w.hosts[1].member
		cell.SetDraining(cell.hosts[1], true)
		for range 16 { // as if they had been placed there before the drain
			w.hosts[0].runningCounts[version]++
		}
		drained.Draining = true
		w.reportAll()
		cell.placement.GetVersion(version)
		payment := newTestVersion("payment")
		require.Zero(t, w.submitAll(&wire.PlaceRequest{Version: payment}, 1).acceptedCount)
		require.Zero(t, w.submitAll(&wire.PlaceRequest{Version: payment, Accepted: true}, 1).acceptedCount)
		call := w.submitAll(&wire.PlaceRequest{Version: payment, Accepted: true, CallDepth: 1}, 1)
		require.Equal(t, isCaller(version), call.hostCounts[drained.Epoch] == 1)
	}
}

func TestCallsOfOneFunctionLeaveSlotsToOthers(t *testing.T) {
	for _, test := range []struct{ flood, other *wire.Version }{
		{newCallerVersion("recursive", "recursive"), newTestVersion("echo")},
		{newCallerVersion("recursive", "recursive"), newCallerVersion("shop", "payment")},
		{newCallerVersion("ping", "pong"), newTestVersion("echo")},
	} {
		for _, slots := range []uint32{40, 128, 1000} {
			w := newWorld(t, 1, 1, slots)
			for depth := range uint32(api.MaxCallChainLength) {
				o := w.submitAll(&wire.PlaceRequest{Version: test.flood, CallDepth: depth, Accepted: depth > 0}, int(slots))
				w.advanceTime(2 * QueueTimeout)
				require.True(t, o.acceptedCount > 0 || depth > minCallLevels, "%s in %d slots, depth %d", test.flood.Function, slots, depth)
			}
			require.Equal(t, minKeptSlots, w.submitAll(&wire.PlaceRequest{Version: test.other}, minKeptSlots).acceptedCount, "%s in %d slots", test.flood.Function, slots)
		}
	}
}

// Each level takes all that it can and never ends.
func TestCellsWithFewUnreservedSlotsHoldAChainTogether(t *testing.T) {
	for _, unreservedSlots := range []uint32{4, 5, 8, 12, 16} {
		w := newWorld(t, 4, 1, 8)
		for _, s := range w.schedulers {
			for _, cell := range s.cells {
				cell.SetReservations(map[string]uint32{"reserved": 32 - unreservedSlots}, w.view.Cells())
			}
		}
		for depth := range uint32(minCallLevels + 1) {
			acceptedCount := 0
			for range 5 {
				o := w.submitAll(&wire.PlaceRequest{Version: newCallerVersion(fmt.Sprint("level-", depth), "callee"), CallDepth: depth}, 32)
				acceptedCount += o.acceptedCount
			}
			require.Positive(t, acceptedCount, "%d unreserved slots, depth %d", unreservedSlots, depth)
		}
	}
}

// Each level takes all that it can and never ends.
func TestCallersLeaveAHostWithMemoryForEachDeeperCall(t *testing.T) {
	for _, chainMB := range [][]int{{30, 500}, {30, 30, 500}, {30, 600, 600}, {300, 30, 30, 400}, {30, 2000}} {
		w, update := newWorld(t, 1, 3, 256), &wire.FunctionUpdate{}
		for depth, usedMB := range chainMB {
			version := newTestVersion(fmt.Sprint("level-", depth))
			if depth < len(chainMB)-1 {
				version.Config.AllowInvoke = []string{fmt.Sprint("level-", depth+1)}
			}
			update.Functions = append(update.Functions, &wire.FunctionState{Name: version.Function, Version: version})
			for _, h := range w.hosts {
				h.memoryBytes, h.usedBytes[version.Function] = 1<<30, usedMB<<20
			}
		}
		for _, s := range w.schedulers {
			s.planner.UpdateFunctions(update)
		}
		w.reportAll()
		for depth, function := range update.Functions {
			o := w.submitAll(&wire.PlaceRequest{Version: function.Version, CallDepth: uint32(depth)}, 200)
			require.Positive(t, o.acceptedCount, "%v, depth %d", chainMB, depth)
		}
	}
}

func TestFanOutLeavesSlotsToOthers(t *testing.T) {
	w := newWorld(t, 1, 1, 100)
	w.submitAll(&wire.PlaceRequest{Version: newTestVersion("mail"), CallDepth: 1, Accepted: true}, 200)
	require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("echo")}, 1).acceptedCount)
}

func TestExcludedHostIsNotUsedWhileAnotherCellHasOne(t *testing.T) {
	w, version := newWorld(t, 2, 1, 4), newTestVersion("a")
	request := &wire.PlaceRequest{Version: version, Accepted: true, ExcludedAddresses: []string{w.hosts[0].member.Address}}
	o := w.submitAll(request, 6)
	w.advanceTime(time.Second)
	require.Equal(t, map[uint64]int{2: 4}, o.hostCounts)
	request = &wire.PlaceRequest{Version: version, Accepted: true, ExcludedAddresses: []string{w.hosts[0].member.Address, w.hosts[1].member.Address}}
	require.Equal(t, map[uint64]int{1: 1}, w.submitAll(request, 1).hostCounts)
}
