package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventsTakeOnlyTheProcessorTimeThatSynchronousRequestsLeave(t *testing.T) {
	const maxRate = 10_000 // At this rate the events alone use all of the processors.
	now, rate := time.Unix(1e9, 0), 0.0
	pacer := &eventPacer{}
	for _, phase := range []struct{ foregroundUtilization, expectedRate float64 }{{0, maxRate}, {0.2, 3000}, {0.9, minEventRate}, {0.1, 4000}, {0, maxRate}} {
		pacer.getUtilization = func() float64 { return phase.foregroundUtilization + rate/maxRate }
		total := 0.0
		for interval := range 200 {
			if phase.foregroundUtilization > 0 {
				pacer.lastForegroundTime = now
			}
			startTime, count := now, 0
			for ; now.Sub(startTime) < pacingInterval; count++ {
				now = now.Add(max(pacer.reserveStart(now), time.Second/maxRate))
			}
			if rate = float64(count) / now.Sub(startTime).Seconds(); interval >= 100 {
				total += rate
			}
		}
		require.InEpsilon(t, phase.expectedRate, total/100, 0.2, "%+v", phase)
	}
}
