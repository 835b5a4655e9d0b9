package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundsAreSpacedOnlyWhileTheStoreIsBusy(t *testing.T) {
	const commitTime = 500 * time.Microsecond
	p := roundPacer{commitTime: commitTime, lastStart: time.Now()}
	runTicks := func(commandsPerSecond, tickCount int) {
		for range tickCount {
			p.commandCount = commandsPerSecond / int(time.Second/tickInterval)
			p.updateRate()
		}
	}
	getInterval := func(hasRequestsInFlight, isWriteDue bool) time.Duration {
		return p.getDueTime(hasRequestsInFlight, isWriteDue).Sub(p.lastStart)
	}
	runTicks(700, 100)
	require.Zero(t, getInterval(false, false))
	require.Equal(t, commitTime, getInterval(true, false))
	runTicks(1500, 1)
	require.Equal(t, busyRoundInterval, getInterval(false, false))
	require.Equal(t, busyRoundInterval/2, getInterval(true, true))
	p.commitTime = 2 * busyRoundInterval
	require.Equal(t, p.commitTime, getInterval(true, true))
	runTicks(0, 1)
	require.Zero(t, getInterval(false, false))
	require.Equal(t, maxQuietRoundInterval, getInterval(true, false))
}

// While a round is scheduled, no request wakes the event loop, so it would wait for the next tick.
func TestRoundThatIsPostponedGetsANewTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &engine{rounds: roundPacer{timer: time.NewTimer(time.Hour), lastStart: time.Now()}}
		p := &e.rounds
		p.schedule(p.lastStart.Add(busyRoundInterval / 4))
		<-p.timer.C
		p.commandRate = busyCommandRate
		e.startRoundIfDue()
		require.Equal(t, busyRoundInterval, (<-p.timer.C).Sub(p.lastStart))
		e.startRoundIfDue()
		require.False(t, p.isScheduled.Load())
	})
}
