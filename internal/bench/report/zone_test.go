package report

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNationalReportSeparatesFirstStartsRerunsAndJoiningHosts(t *testing.T) {
	const ms = time.Millisecond
	newSample := func(scheduled, start, entered time.Duration, host string, attempt, firstStatus int) Sample {
		return Sample{Class: ClassMain, Outcome: OutcomeCorrect, Scheduled: scheduled, Start: start, Entered: entered, Host: host, Attempt: attempt, FirstStatus: firstStatus}
	}
	actual, err := Build(Recording{
		Settings: Settings{Profile: ProfileNational}, Generator: Generator{Part: 1, PartCount: 1},
		Observations: Observations{Crash: &Crash{AtMs: 1000}, Join: &Join{AtMs: 500, HostCount: 2, EarlierHosts: []string{"old"}}},
		Samples: []Sample{
			newSample(100*ms, 10*ms, 10*ms, "old", 1, http.StatusAccepted),
			newSample(200*ms, 20*ms, 3300*ms, "new", 2, http.StatusAccepted),
			newSample(300*ms, 3100*ms, 3100*ms, "old", 2, http.StatusAccepted),
			newSample(990*ms, 400*ms, 400*ms, "new", 1, 0),
			newSample(1200*ms, 100*ms, 100*ms, "old", 1, http.StatusServiceUnavailable),
			newSample(1900*ms, 50*ms, 50*ms, "old", 1, http.StatusTooManyRequests),
		},
	})
	require.NoError(t, err)
	require.Equal(t, []float64{20, 400, 200, 2500, 890},
		[]float64{actual.ZoneLoss.StartBefore.Max, actual.ZoneLoss.StartAfter.Max, actual.ZoneLoss.UnconfirmedMs, actual.RerunDelay.Max, actual.Join.FirstStart.Max})
	require.Equal(t, 1, actual.Join.FirstStart.Count)
	require.Contains(t, actual.Checks, Check{KindGoal, "longest rerun delay (ms)", 2500, "<=", 1500, false})
}
