package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// submitAfterRecursions submits version once to a cell in which each level of each of recursiveFunctions has taken all that it can.
func submitAfterRecursions(t *testing.T, slotCount uint32, version *wire.Version, recursiveFunctions ...string) *outcomes {
	w := newWorld(t, 1, 1, slotCount)
	for _, function := range recursiveFunctions {
		recursive := newCallerVersion(function, function)
		for depth := range uint32(api.MaxCallChainLength) {
			w.submitAll(&wire.PlaceRequest{Version: recursive, CallDepth: depth}, int(slotCount))
		}
		require.Positive(t, w.countRuns(recursive), function)
	}
	o := w.submitAll(&wire.PlaceRequest{Version: version}, 1)
	require.Equal(t, 1, o.acceptedCount+o.refusedCount)
	return o
}

func TestTwoRunawayRecursionsLeaveSlotsToAThird(t *testing.T) {
	const slotCount = 128
	third := newCallerVersion("render", "render")
	require.Equal(t, 1, submitAfterRecursions(t, slotCount, third, "crawl").acceptedCount)
	o := submitAfterRecursions(t, slotCount, third, "crawl", "index")
	require.Equal(t, 1, o.acceptedCount, o.lastReason)
}

func TestTwoRunawayRecursionsLeaveSlotsToOtherCallersInASmallCell(t *testing.T) {
	const slotCount = 32
	shop := newCallerVersion("shop", "payment")
	require.Equal(t, 1, submitAfterRecursions(t, slotCount, shop, "crawl").acceptedCount)
	o := submitAfterRecursions(t, slotCount, shop, "crawl", "index")
	require.Equal(t, 1, o.acceptedCount, o.lastReason)
}

func TestThreeRunawayRecursionsLeaveSlotsToAFourth(t *testing.T) {
	o := submitAfterRecursions(t, 128, newCallerVersion("render", "render"), "crawl", "index", "mirror")
	knownfailure.Expect(t, "Three runaway recursive functions stop a fourth recursive one", func(t require.TestingT) {
		require.Equal(t, 1, o.acceptedCount, o.lastReason)
	})
}

// Each runaway function has an endless backlog of its own events.
func TestRunawayEventsOfManyCyclesLeaveAChainToAnother(t *testing.T) {
	for _, test := range []struct{ slotCount, cycleCount, chainLength int }{{32, 3, 4}, {64, 5, 16}, {128, 3, 16}, {128, 12, 16}, {512, 8, 16}} {
		w := newWorld(t, 1, 1, uint32(test.slotCount))
		var backlogs []*[]int
		for index := range test.cycleCount {
			name := fmt.Sprint("crawl-", index)
			backlogs = append(backlogs, w.startBacklog(newCallerVersion(name, name), wire.BacklogClass_BACKLOG_CLASS_EVENT, 20_000, 500*time.Millisecond))
			w.advanceTime(100 * time.Millisecond)
		}
		w.advanceTime(time.Second)
		for index, started := range backlogs {
			require.NotEmpty(t, *started, "%+v: cycle %d", test, index)
		}
		for depth := range uint32(test.chainLength) {
			o := w.submitAll(&wire.PlaceRequest{Version: newCallerVersion("render", "render"), CallDepth: depth}, 1)
			require.Equal(t, 1, o.acceptedCount, "%+v: depth %d: %s", test, depth, o.lastReason)
		}
	}
}
