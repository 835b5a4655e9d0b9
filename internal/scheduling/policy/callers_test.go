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

func TestStandbyTakesNoOtherRunsForCallers(t *testing.T) {
	w := newWorld(t, 1, 2, 16)
	require.Equal(t, 24, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("report")}, 24).acceptedCount)
	w.advanceTime(time.Second)
	w.getActiveScheduler().isSilent = true
	shop := w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("shop", "payment")}, 2)
	w.advanceTime(time.Second)
	require.Equal(t, 2, shop.acceptedCount)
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

func TestHostThatWasDrainedBeforeTheLoadTakesNoCalls(t *testing.T) {
	w := newWorld(t, 1, 2, 16)
	cell, drained := w.getActiveScheduler().cells["cell-0"], w.hosts[1].member
	cell.SetDraining(cell.hosts[1], true)
	drained.Draining = true
	require.Positive(t, w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("shop", "seats")}, 32).acceptedCount)
	calls := w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("seats", "payment"), Accepted: true, CallDepth: 1}, 32)
	require.Positive(t, calls.acceptedCount)
	require.Zero(t, calls.hostCounts[drained.Epoch])
}

func (w *world) publishVersions(versions ...*wire.Version) {
	update := &wire.FunctionUpdate{}
	for _, version := range versions {
		update.Functions = append(update.Functions, &wire.FunctionState{Name: version.Function, Version: version})
	}
	for _, s := range w.schedulers {
		s.planner.UpdateFunctions(update)
	}
}

func TestRecursionLeavesSlotsToOthers(t *testing.T) {
	for _, cycle := range [][]*wire.Version{{newCallerVersion("self", "self")}, {newCallerVersion("ping", "pong"), newCallerVersion("pong", "ping")}} {
		for _, other := range []*wire.Version{newTestVersion("echo"), newCallerVersion("shop", "payment")} {
			for _, slots := range []uint32{40, 128, 1000} {
				w := newWorld(t, 1, 1, slots)
				w.publishVersions(cycle...)
				for depth := range api.MaxCallChainLength {
					o := w.submitAll(&wire.PlaceRequest{Version: cycle[depth%len(cycle)], CallDepth: uint32(depth), Accepted: depth > 0}, int(slots))
					w.advanceTime(2 * QueueTimeout)
					require.True(t, o.acceptedCount > 0 || depth > minCallLevels, "%s in %d slots, depth %d", cycle[0].Function, slots, depth)
				}
				require.Equal(t, minKeptSlots, w.submitAll(&wire.PlaceRequest{Version: other}, minKeptSlots).acceptedCount, "%s in %d slots", cycle[0].Function, slots)
			}
		}
	}
}

func TestTwoRecursiveFunctionsLeaveSlotsToOtherCallers(t *testing.T) {
	w, versions := newWorld(t, 1, 1, 100), []*wire.Version{newCallerVersion("crawl", "crawl"), newCallerVersion("index", "index")}
	for depth := range uint32(api.MaxCallChainLength) {
		for _, version := range versions {
			w.submitAll(&wire.PlaceRequest{Version: version, CallDepth: depth}, 100)
		}
	}
	require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("echo")}, 1).acceptedCount)
	shop := w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("shop", "payment")}, 1)
	require.Equal(t, 1, shop.acceptedCount)
}

// Each level takes all that it can and never ends.
func TestRunawayRecursionLeavesEveryLevelToAnother(t *testing.T) {
	for slots, levelCount := range map[uint32]uint32{40: 5, 128: api.MaxCallChainLength, 1000: api.MaxCallChainLength} {
		w := newWorld(t, 1, 1, slots)
		for _, version := range []*wire.Version{newCallerVersion("crawl", "crawl"), newCallerVersion("index", "index")} {
			for depth := range uint32(api.MaxCallChainLength) {
				o := w.submitAll(&wire.PlaceRequest{Version: version, CallDepth: depth}, int(slots))
				require.True(t, o.acceptedCount > 0 || depth >= levelCount, "%s in %d slots, depth %d", version.Function, slots, depth)
			}
		}
		require.Equal(t, minKeptSlots, w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("shop", "payment")}, minKeptSlots).acceptedCount, "%d slots", slots)
	}
}

func TestCallersOfEveryDepthLeaveSlotsToOtherFunctions(t *testing.T) {
	w := newWorld(t, 1, 1, 40)
	for depth := range uint32(api.MaxCallChainLength) {
		w.submitAll(&wire.PlaceRequest{Version: newCallerVersion(fmt.Sprint("level-", depth), "callee"), CallDepth: depth}, 40)
	}
	require.Equal(t, minKeptSlots, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("echo")}, minKeptSlots).acceptedCount)
}

func TestOverloadedCallerLeavesRoomToOtherCallers(t *testing.T) {
	for depth := range uint32(2) {
		w, shop := newWorld(t, 1, 1, 100), &wire.PlaceRequest{Version: newCallerVersion("shop", "payment")}
		heavy := &wire.PlaceRequest{Version: newCallerVersion("fulfil", "mail"), CallDepth: depth, Accepted: depth > 0}
		for _, request := range []*wire.PlaceRequest{heavy, shop} { // The two functions compete.
			w.submitAll(request, 1)
		}
		w.submitAll(heavy, 200)
		require.Equal(t, 1, w.submitAll(shop, 1).acceptedCount, "depth %d", depth)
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
			acceptedCount, version := 0, newCallerVersion(fmt.Sprint("level-", depth), "callee")
			for range 5 {
				o := w.submitAll(&wire.PlaceRequest{Version: version, CallDepth: depth}, 32)
				acceptedCount += o.acceptedCount
			}
			require.Positive(t, acceptedCount, "%d unreserved slots, depth %d", unreservedSlots, depth)
		}
	}
}

// Each level takes all that it can and never ends.
func TestCallersLeaveAHostWithMemoryForEachDeeperCall(t *testing.T) {
	for _, chainMB := range [][]int{{30, 500}, {30, 30, 500}, {30, 600, 600}, {300, 30, 30, 400}, {30, 2000}} {
		w, versions := newWorld(t, 1, 3, 256), []*wire.Version{}
		for depth, usedMB := range chainMB {
			version := newTestVersion(fmt.Sprint("level-", depth))
			if depth < len(chainMB)-1 {
				version.Config.AllowInvoke = []string{fmt.Sprint("level-", depth+1)}
			}
			versions = append(versions, version)
			for _, h := range w.hosts {
				h.memoryBytes, h.usedBytes[version.Function] = 1<<30, usedMB<<20
			}
		}
		w.publishVersions(versions...)
		w.reportAll()
		for depth, version := range versions {
			o := w.submitAll(&wire.PlaceRequest{Version: version, CallDepth: uint32(depth)}, 200)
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

func TestDrainingHostTakesTheCallsOfItsOwnRuns(t *testing.T) {
	for name, size := range map[string]struct{ cellCount, hostsPerCell, calleeCap, drainingIndex int }{
		"last host": {1, 1, 0, 0}, "last host, capped callee": {1, 1, 5, 0}, "full host": {1, 2, 0, 0}, "full cell": {2, 1, 0, 0},
		// One of the two cells is not the callee's home.
		"capped callee, first cell": {2, 2, 5, 0}, "capped callee, second cell": {2, 2, 5, 3},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, size.cellCount, size.hostsPerCell, 16)
			draining, shop := w.hosts[size.drainingIndex], newCallerVersion("shop", "payment")
			draining.member.Draining, draining.runningCounts[shop] = true, 1
			for index, s := range w.schedulers {
				s.cells[draining.member.Cell].SetDraining(draining.sessions[index], true)
			}
			w.publishVersions(shop)
			for _, h := range w.hosts {
				if h != draining {
					h.runningCounts[newTestVersion("report")] = 16
				}
			}
			w.reportAll()
			payment, mail := newTestVersion("payment"), newTestVersion("mail")
			payment.Config.MaxConcurrency = uint32(size.calleeCap)
			require.Zero(t, w.submitAll(&wire.PlaceRequest{Version: payment}, 1).acceptedCount)
			require.Zero(t, w.submitAll(&wire.PlaceRequest{Version: payment, Accepted: true}, 1).acceptedCount)
			// A shard repeats a refused placement, and each try samples one of the cells without a free slot.
			for try := 0; w.countRuns(payment) == 0; try++ {
				require.Less(t, try, 20)
				w.submitAll(&wire.PlaceRequest{Version: payment, Accepted: true, CallDepth: 1}, 1)
				w.submitAll(&wire.PlaceRequest{Version: mail, Accepted: true, CallDepth: 1}, 1)
				w.advanceTime(2 * QueueTimeout)
			}
			require.Equal(t, 1, draining.runningCounts[payment])
			require.Zero(t, w.countRuns(mail), "no run of the draining host may call it")
		})
	}
}
