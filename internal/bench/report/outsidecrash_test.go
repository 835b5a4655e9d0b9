package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASilentOutsideCrashMayDelayARerunByASecond(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		var recording Recording
		recording.SetOutsideCrash(time.Unix(1, 0), isSilent)
		var report Report
		report.Crash, report.RerunDelay.Max = recording.Observations.Crash, 1000
		goals := report.checkGoals()
		require.Equal(t, isSilent, goals[len(goals)-1].Passed)
	}
}
