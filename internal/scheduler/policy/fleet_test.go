package policy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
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
		Warmth:       map[uint64]wire.Warmth{placement.KeyOf(version.Manifest): warmth},
	})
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
	require.InDelta(t, warm.HostCount(), warm.unansweredCount, 5, "each host has one start in progress")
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

func newNamedEstimate(name string) *CellEstimate {
	estimate := new(CellEstimate)
	summary := &wire.CellSummary{Cell: name, HostCount: 10, Slots: 1000, FreeSlots: 1000, CpuFeatures: []uint64{0}}
	estimate.ApplySummary(summary)
	return estimate
}

func TestColdVersionGoesToItsHomeCell(t *testing.T) {
	cells := []*CellEstimate{newNamedEstimate("x"), newNamedEstimate("y")}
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
