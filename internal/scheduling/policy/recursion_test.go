package policy

import (
	"testing"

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
