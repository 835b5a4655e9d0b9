package policy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func newEstimate(freeSlots uint32, version *wire.Version, warmth wire.Warmth) *CellEstimate {
	estimate := new(CellEstimate)
	estimate.ApplySummary(&wire.CellSummary{
		HostCount:    10,
		Slots:        1000,
		FreeSlots:    freeSlots,
		RetryAfterMs: 300,
		CpuFeatures:  []uint64{0b1},
		Warmth:       map[uint64]wire.Warmth{KeyOf(version.Manifest): warmth},
	}, time.Time{})
	return estimate
}

func newTestFleet() *Fleet { return NewFleet(Options{}, rand.New(rand.NewPCG(1, 2))) }

func TestWarmCellWinsUntilOwnRequestsFillIt(t *testing.T) {
	request := &wire.PlaceRequest{Version: newTestVersion("a")}
	warm := newEstimate(1000, request.Version, wire.Warmth_WARMTH_CACHED)
	cold := newEstimate(1000, request.Version, wire.Warmth_WARMTH_COLD)
	fleet := newTestFleet()
	for cold.unansweredCount == 0 {
		choice := fleet.ChooseCell([]*CellEstimate{cold, warm}, request, time.Time{})
		choice.Cell.RecordRequest()
	}
	require.InDelta(t, cellAffinityCap*1000, warm.unansweredCount, 10)
}

func TestFullFleetIsRefusedFromSummaries(t *testing.T) {
	request := &wire.PlaceRequest{Version: newTestVersion("heavy")}
	cell := newEstimate(20, request.Version, wire.Warmth_WARMTH_IDLE)
	cell.summary.Headroom, cell.summary.LimitedFunctions = 20, []string{"heavy"}
	fleet, cells, now := newTestFleet(), []*CellEstimate{cell}, time.Unix(1000, 0)
	for range fullFleetProbeBurst {
		require.NotNil(t, fleet.ChooseCell(cells, request, now).Cell)
	}
	require.Equal(t, Choice{RefusalReason: ReasonNoSlot, RetryAfter: 300 * time.Millisecond}, fleet.ChooseCell(cells, request, now))
	require.NotNil(t, fleet.ChooseCell(cells, &wire.PlaceRequest{Version: newTestVersion("light")}, now).Cell)
	require.NotNil(t, fleet.ChooseCell(cells, &wire.PlaceRequest{Version: request.Version, Accepted: true}, now).Cell)
}

func TestRefusalNamesItsCause(t *testing.T) {
	request := &wire.PlaceRequest{Version: newTestVersion("a")}
	request.Version.RequiredCpuFeatures = 0b10
	cells := []*CellEstimate{newEstimate(1000, request.Version, wire.Warmth_WARMTH_COLD)}
	require.Equal(t, ReasonCPUFeatures, newTestFleet().ChooseCell(cells, request, time.Time{}).RefusalReason)
	require.Equal(t, ReasonNoScheduler, newTestFleet().ChooseCell(nil, request, time.Time{}).RefusalReason)
}

func newLoadedEstimate(name string, loads map[string]*wire.FunctionLoad) *CellEstimate {
	estimate := new(CellEstimate)
	summary := &wire.CellSummary{Cell: name, HostCount: 10, Slots: 1000, FreeSlots: 1000, CpuFeatures: []uint64{0}, Loads: loads}
	estimate.ApplySummary(summary, time.Time{})
	return estimate
}

func TestCellsAreChosenByResidentFreeSlots(t *testing.T) {
	var cells []*CellEstimate
	for _, slots := range []uint32{0, 100, 300} {
		cells = append(cells, newLoadedEstimate("", map[string]*wire.FunctionLoad{"a": {ResidentFreeSlots: slots}}))
	}
	fleet, counts := newTestFleet(), make(map[*CellEstimate]int)
	for range 1000 {
		counts[fleet.ChooseCell(cells, &wire.PlaceRequest{Version: newTestVersion("a")}, time.Time{}).Cell]++
	}
	require.Zero(t, counts[cells[0]])
	require.InDelta(t, 750, counts[cells[2]], 50)
}

func TestColdVersionGoesToItsHomeCell(t *testing.T) {
	cells := []*CellEstimate{newLoadedEstimate("x", nil), newLoadedEstimate("y", nil)}
	cells[1].summary.HostCount = 30
	fleet, counts := newTestFleet(), make(map[*CellEstimate]int)
	for index := range 1000 {
		request := &wire.PlaceRequest{Version: newTestVersion(fmt.Sprint("function-", index))}
		home := fleet.ChooseCell(cells, request, time.Time{}).Cell
		require.Same(t, home, fleet.ChooseCell([]*CellEstimate{cells[1], cells[0]}, request, time.Time{}).Cell)
		counts[home]++
	}
	require.InDelta(t, 750, counts[cells[1]], 50)
}

func TestDemandIsSummedOverCellsAndSentWhenItGrowsOrIsDue(t *testing.T) {
	loads := map[string]*wire.FunctionLoad{"hot": {BusyCount: 2, StartRate: 1}, "sparse": {BusyCount: 1}}
	cells, fleet, now := []*CellEstimate{newLoadedEstimate("x", loads), newLoadedEstimate("y", loads)}, newTestFleet(), time.Time{}
	version := newTestVersion("hot")
	fleet.ChooseCell(cells, &wire.PlaceRequest{Version: version}, now)
	takeDemand := func() *wire.FleetDemand {
		demand, _ := fleet.TakeDemand(cells, now)
		return demand
	}
	require.EqualExportedValues(t, &wire.FleetDemand{Slots: 2000, Functions: []*wire.FunctionDemand{
		{Function: "hot", BusyCount: 4, StartRate: 2, Version: version}, {BusyCount: 2},
	}}, takeDemand())
	require.Nil(t, takeDemand())

	cells[0] = newLoadedEstimate("x", map[string]*wire.FunctionLoad{"hot": {BusyCount: 3}})
	require.EqualExportedValues(t, &wire.FunctionDemand{Function: "hot", BusyCount: 5, StartRate: 1}, takeDemand().Functions[0])
	now = now.Add(time.Hour)
	require.EqualExportedValues(t, &wire.FunctionDemand{Function: "hot", BusyCount: 5, Version: version}, takeDemand().Functions[0])

	cells, now = nil, now.Add(DemandRefreshInterval)
	require.Nil(t, takeDemand())
	require.Empty(t, fleet.demand.functions)
}
