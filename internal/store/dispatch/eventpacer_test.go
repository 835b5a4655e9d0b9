package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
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
				now = now.Add(max(pacer.reserveStart(true, now), time.Second/maxRate))
			}
			if rate = float64(count) / now.Sub(startTime).Seconds(); interval >= 100 {
				total += rate
			}
		}
		require.InEpsilon(t, phase.expectedRate, total/100, 0.2, "%+v", phase)
	}
}

func TestBacklogDrainsLittleFasterThanSubmitsArrive(t *testing.T) {
	const maxRate = 10_000
	now, pacer := time.Unix(1e9, 0), &eventPacer{getUtilization: func() float64 { return 0 }}
	for _, phase := range []struct {
		foregroundRate, queuedRate, expectedRate float64
		isLate                                   bool
	}{
		{0, 0, maxRate, false}, {10, 0, catchUpRate + 10, false}, {10, 1000, catchUpRate + 1010, false}, {3000, 0, catchUpRate + 3000, false},
		{10, 0, maxRate, true}, {10, 0, catchUpRate + 10, false}, {0, 1000, maxRate, false},
	} {
		const warmupTime, measuredTime = 10 * time.Second, 10 * time.Second
		startTime, startCount, foregroundCount, queuedCount := now, 0, 0.0, 0.0
		for elapsed := time.Duration(0); elapsed < warmupTime+measuredTime; elapsed = now.Sub(startTime) {
			for ; foregroundCount < phase.foregroundRate*elapsed.Seconds(); foregroundCount++ {
				pacer.recordSubmit(&wire.SubmitRequest{}, now)
			}
			for ; queuedCount < phase.queuedRate*elapsed.Seconds(); queuedCount++ {
				pacer.recordSubmit(&wire.SubmitRequest{IsQueued: true}, now)
			}
			if now = now.Add(max(pacer.reserveStart(phase.isLate, now), time.Second/maxRate)); elapsed >= warmupTime {
				startCount++
			}
		}
		require.InEpsilon(t, phase.expectedRate, float64(startCount)/measuredTime.Seconds(), 0.05, "%+v", phase)
	}
}

func TestErrorsOfEventsFollowTheProcessorsAndOutpaceSubmits(t *testing.T) {
	const maxRate, submitRate = 10_000, 200
	for foregroundUtilization, expectedRate := range map[float64]float64{0.2: 3000, 0.9: catchUpRate + submitRate} {
		startTime, endingCount, submitCount := time.Unix(1e9, 0), 0, 0.0
		now, pacer := startTime, &eventPacer{}
		pacer.getUtilization = func() float64 { return foregroundUtilization + pacer.endings.rate/maxRate }
		for ; now.Sub(startTime) < time.Minute; endingCount++ {
			for ; submitCount < submitRate*now.Sub(startTime).Seconds(); submitCount++ {
				pacer.recordSubmit(&wire.SubmitRequest{}, now)
			}
			now = now.Add(max(pacer.reserveEnding(now), time.Second/maxRate))
		}
		require.InEpsilon(t, expectedRate, float64(endingCount)/time.Minute.Seconds(), 0.2)
	}
}

func TestEventsOfHandlersKeepUpWithTheirRequestsOnABusyStore(t *testing.T) {
	const orderRate = 400
	startTime, startCount, orderCount := time.Unix(1e9, 0), 0, 0.0
	now, pacer := startTime, &eventPacer{getUtilization: func() float64 { return 1 }}
	for ; now.Sub(startTime) < time.Minute; startCount++ {
		for ; orderCount <= orderRate*now.Sub(startTime).Seconds(); orderCount++ {
			pacer.recordSubmit(&wire.SubmitRequest{}, now)
			pacer.recordSubmit(&wire.SubmitRequest{IsQueued: true, CallDepth: 1}, now)
		}
		now = now.Add(max(pacer.reserveStart(false, now), time.Millisecond))
	}
	require.InEpsilon(t, orderRate+minEventRate, float64(startCount)/time.Minute.Seconds(), 0.04)
}

func TestEventsOfHandlersDoNotWaitAfterAStepInTheirRate(t *testing.T) {
	now, pacer := time.Unix(1e9, 0), &eventPacer{getUtilization: func() float64 { return 1 }}
	sendOrder := func() {
		pacer.recordSubmit(&wire.SubmitRequest{}, now)
		pacer.recordSubmit(&wire.SubmitRequest{IsQueued: true, CallDepth: 1}, now)
	}
	for _, interval := range []time.Duration{time.Second, 5 * time.Millisecond} {
		for range 100 {
			sendOrder()
			require.Zero(t, pacer.reserveStart(false, now.Add(time.Millisecond)))
			now = now.Add(interval)
		}
	}

	// Events that could not start, as those of a paused function, earn no later burst.
	for range 100 {
		sendOrder()
	}
	now = now.Add(time.Minute)
	pacer.recordSubmit(&wire.SubmitRequest{}, now)
	pacer.reserveStart(false, now)
	require.Positive(t, pacer.reserveStart(false, now))
}
