package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestFreeSlotsLeaveOutReservations(t *testing.T) {
	w, version := newWorld(t, 1, 10, 100), newTestVersion("f")
	require.Equal(t, 1000, w.fleets[0].CountFreeSlots(version))
	for _, s := range w.schedulers {
		for _, cell := range s.cells {
			cell.SetReservations(map[string]uint32{"reserved": 800}, w.view.Cells())
		}
	}
	w.submitAll(&wire.PlaceRequest{Version: version}, 1)
	w.advanceTime(time.Second)
	require.Equal(t, 199, w.fleets[0].CountFreeSlots(version))
}

func TestFreeSlotsAreLimitedByTheFunctionsMemory(t *testing.T) {
	w, version := newWorld(t, 1, 10, 100), newTestVersion("f")
	for _, h := range w.hosts {
		h.memoryBytes, h.usedBytes["f"] = 4<<30, 128<<20
	}
	w.reportAll()
	w.advanceTime(time.Second)
	fleet := w.fleets[0]
	require.Equal(t, 40, fleet.CountFreeSlots(version), "by the limit of 1 GiB")
	fleet.Place(&wire.PlaceRequest{Version: version}, func(*wire.PlaceResponse) {}, w.now)
	w.advanceTime(30 * time.Millisecond)
	require.InDelta(t, 320, fleet.CountFreeSlots(version), 1, "by the measured 128 MiB")
}
