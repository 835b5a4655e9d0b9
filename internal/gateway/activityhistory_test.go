package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/wire"
)

func summarizeReports(reports ...*wire.ActivityReport) activity.Summary {
	summaries := activity.Summaries{}
	if summaries.Add(reports...); summaries["f"] == nil {
		return activity.Summary{}
	}
	return *summaries["f"]
}

func TestReportOutlastsItsStoreByAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history activityHistory
		table := activity.NewTable()
		recordFailures := func(count int) {
			for range count {
				table.Record("f", &wire.InvocationState{Manifest: []byte{1}, Result: &wire.Result{FunctionError: "KeyError"}}, time.Now())
			}
		}
		countFailures := func(report *wire.ActivityReport) int {
			return int(summarizeReports(history.update("store-0", report)...).FailureCount)
		}
		time.Sleep(2 * time.Minute)
		recordFailures(50)
		require.Equal(t, 50, countFailures(table.ReportRecent()))
		time.Sleep(45 * time.Second)
		recordFailures(7)
		require.Equal(t, 57, countFailures(table.ReportRecent()))

		time.Sleep(8 * time.Second)
		require.Equal(t, 57, countFailures(nil), "the store is down")
		table = activity.NewTable()
		time.Sleep(2 * time.Second)
		recordFailures(1)
		require.Equal(t, 58, countFailures(table.ReportRecent()), "the store has restarted")
		time.Sleep(6 * time.Second)
		require.Equal(t, 8, countFailures(table.ReportRecent()), "the first failures are 61 s old")
		time.Sleep(45 * time.Second)
		require.Equal(t, 1, countFailures(table.ReportRecent()), "the previous process's report is 61 s old")
	})
}

func TestRateStaysLevelThroughAStoreRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history activityHistory
		stable, restarted := activity.NewTable(), activity.NewTable()
		for second := range 180 {
			isDown := 90 <= second && second < 100
			if second == 100 {
				restarted = activity.NewTable()
			}
			for index := range 30 {
				if isDown || index%3 > 0 {
					stable.Record("f", &wire.InvocationState{Manifest: []byte{1}, Result: &wire.Result{}}, time.Now())
				} else {
					restarted.Record("f", &wire.InvocationState{Manifest: []byte{1}, Result: &wire.Result{}}, time.Now())
				}
			}
			time.Sleep(time.Second)
			report := restarted.ReportRecent()
			if isDown {
				report = nil
			}
			reports := append(history.update("store-0", stable.ReportRecent()), history.update("store-1", report)...)
			require.InDelta(t, 30, summarizeReports(reports...).RatePerSecond, 2, "after %d s", second)
		}
	})
}
