package cpuload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadCountsWaitingThreadsWhereTheCPUsAreBusy(t *testing.T) {
	for name, test := range map[string]struct {
		current  sample
		expected float64
	}{
		"half used":                {sample{ownBusy: 1, machineBusy: 1, runnableCount: 1}, 1},
		"overloaded":               {sample{ownBusy: 2, machineBusy: 2, runnableCount: 10}, 10},
		"idle beside a busy host":  {sample{machineBusy: 2, runnableCount: 10}, 0},
		"busy beside another host": {sample{ownBusy: 2, machineBusy: 4, runnableCount: 10}, 5},
	} {
		test.current.ownCount, test.current.ownTotal = 2, 3
		require.InDelta(t, test.expected, computeLoad(sample{ownTotal: 1}, test.current), 0.01, name)
	}
}

func TestMonitorSeesASpinningThread(t *testing.T) {
	m := Monitor{GetIdleClassTime: func() time.Duration { return 0 }}
	deadline := time.Now().Add(time.Minute)
	for m.GetLoad(0) < 0.5 {
		require.True(t, time.Now().Before(deadline))
	}
}
