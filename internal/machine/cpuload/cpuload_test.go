package cpuload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLoadCountsWaitingThreadsWhereTheCPUsAreBusy(t *testing.T) {
	for name, test := range map[string]struct {
		current                 sample
		runnableCount, expected float64
	}{
		"half used":                {sample{ownBusy: 1, machineBusy: 1}, 1, 1},
		"overloaded":               {sample{ownBusy: 2, machineBusy: 2}, 10, 10},
		"idle beside a busy host":  {sample{machineBusy: 2}, 10, 0},
		"busy beside another host": {sample{ownBusy: 2, machineBusy: 4}, 10, 5},
	} {
		test.current.ownCount, test.current.ownTotal = 2, 3
		require.InDelta(t, test.expected, computeLoad(sample{ownTotal: 1}, test.current, test.runnableCount), 0.01, name)
	}
}

func TestMonitorSeesASpinningThread(t *testing.T) {
	m := Monitor{GetIdleClassTime: func() time.Duration { return 0 }}
	deadline := time.Now().Add(time.Minute)
	for m.GetLoad(0) < 0.5 {
		require.True(t, time.Now().Before(deadline))
	}
}

func TestSampleSumsTheLinesOfTheAllowedCPUs(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	var actual sample
	actual.addCPUTimes("cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 100 0 0 700 0 0 0 0 0 0\ncpu1 100 200 300 4000 1000 100 100 200 50 50\nintr 1 2 3\nprocs_running 7\n", &allowed)
	require.Equal(t, sample{ownBusy: 10, ownTotal: 60, machineBusy: 11, ownWork: 10, ownStolen: 2, ownCount: 1, machineCount: 2}, actual)
}

func TestStolenShareFollowsTheLastSecondsAndDiscountsWakeUps(t *testing.T) {
	var average stealAverage
	current := sample{ownTotal: 1, ownCount: 8}
	runFor := func(seconds, busyCoreCount, stolenShare float64) float64 {
		for range int(10 * seconds) {
			previous := current
			current.ownTotal += 0.8
			current.ownWork += busyCoreCount / 10
			current.ownStolen += stolenShare * busyCoreCount / 10
			average.add(previous, current)
		}
		return average.getShare()
	}
	require.Less(t, runFor(1, 0.5, 0.5), 0.1)
	require.InDelta(t, 0.55, runFor(3, 6, 0.55), 0.05)
	require.Less(t, runFor(3, 4, 0), 0.05)
}
