package coordinator

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func newGigabitWorld(t *testing.T, slotCount int, runTime time.Duration) *world {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: slotCount}, 0, runTime)
	w.linkBitsPerSecond = 1e9
	return w
}

func TestExcessEventBytesAreRefusedBeforePlacement(t *testing.T) {
	for name, offerShare := range map[string]float64{"offered": 1, "sent": 0} {
		t.Run(name, func(t *testing.T) {
			w := newGigabitWorld(t, 1000, time.Minute)
			w.offerShare = offerShare
			largeEvent := make([]byte, 1_000_000)
			first := w.submitEvents(1, largeEvent)[0]
			w.advanceTime(time.Second)

			w.commitDelay = 20 * time.Millisecond
			require.Equal(t, statusCounts{statusAccepted: 3, statusRefused: 17}, w.submitAndDecide(20, largeEvent))
			require.Equal(t, 4, w.placeCount)

			w.submitEvents(20, largeEvent)
			w.advanceTime(2 * time.Millisecond)
			retry := w.sendRequest(first.key, largeEvent, false)
			require.Equal(t, statusCounts{statusAccepted: 100}, w.submitAndDecide(100, smallEvent))
			require.Equal(t, statusAccepted, retry.getLastReply().GetStatus())
		})
	}
}

func TestRefusalsForCapacityUseNoBandwidth(t *testing.T) {
	w := newGigabitWorld(t, 1, time.Minute)
	w.offerShare, w.extraEventBytes = 1, 6<<20
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	w.advanceTime(time.Second)
	for range 10 {
		require.Equal(t, statusCounts{statusRefused: 1}, w.submitAndDecide(1, smallEvent))
	}
	require.EqualValues(t, 10, testutil.ToFloat64(w.metrics.refusals.WithLabelValues(causeCapacity.label)))
}

func TestSimulationWithLargePayloads(t *testing.T) {
	metrics := NewMetrics(nil)
	for seed := range uint64(20) {
		w := newWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%4), hostCount: 4, slotCount: 8, maxAttempts: 3}, metrics)
		w.linkBitsPerSecond, w.offerShare, w.extraEventBytes = 1e9, 0.5, 1_000_000
		w.resultPadding = make([]byte, wire.SmallPayloadBytes)
		w.faults = faultRates{loss: 0.05, duplication: 0.05, longDelay: 0.02, platformError: 0.1, stalePlacement: 0.1}
		w.runLoadUntilQuiescent()
	}
	require.Positive(t, testutil.ToFloat64(metrics.refusals.WithLabelValues(causeOverload.label)))
}
