package activity

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func recordResult(table *Table, function, errorType string, duration time.Duration) {
	table.Record(function, &wire.InvocationState{Manifest: []byte{1}, Result: &wire.Result{FunctionError: errorType, StartedUnixNs: time.Now().Add(-duration).UnixNano()}}, time.Now())
}

func TestFailingFunctionKeepsItsNameAmong6000(t *testing.T) {
	table := NewTable()
	for index := range 6000 * 3 {
		recordResult(table, fmt.Sprint("healthy-", index%6000), "", time.Millisecond)
	}
	recordResult(table, "rare", "KeyError", time.Second)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(table)
	families, err := registry.Gather()
	require.NoError(t, err)

	histograms, counters := families[0].Metric, families[1].Metric
	require.Len(t, histograms, maxHistogramCount)
	require.Len(t, counters, 6001)
	histogram, counter := histograms[len(histograms)-1], counters[len(counters)-1]
	require.Equal(t, "rare", histogram.Label[0].GetValue())
	require.InDelta(t, 1, histogram.Histogram.GetSampleSum(), 0.5)
	require.Equal(t, []string{"rare", "function_error"}, []string{counter.Label[0].GetValue(), counter.Label[1].GetValue()})
	require.EqualValues(t, 1, counter.Counter.GetValue())
}

func TestSummaryCoversTheLastMinuteOfEveryStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := []*Table{NewTable(), NewTable()}
		recordResult(tables[0], "old", "OldError", time.Second)
		for second := range 200 {
			time.Sleep(time.Second)
			recordResult(tables[0], "checkout", "", 40*time.Millisecond)
			if second == 100 || second == 190 {
				recordResult(tables[second/190], "checkout", fmt.Sprint("Error", second), 3*time.Second)
			}
		}
		summaries := Summaries{}
		for _, table := range tables {
			summaries.Add(table.ReportRecent())
		}
		require.Len(t, summaries, 1)
		summary := summaries["checkout"]
		require.InDelta(t, 1, summary.RatePerSecond, 0.05)
		require.EqualValues(t, 1, summary.FailureCount)
		require.Equal(t, "Error190", summary.LastErrorType)
		require.Equal(t, 9*time.Second, summary.LastFailureAge)
		median, _ := summary.EstimateDuration(0.5)
		require.InDelta(t, 0.0375, median.Seconds(), 0.0125)
		slowest, _ := summary.EstimateDuration(1)
		require.Equal(t, 3*time.Second, slowest)

		time.Sleep(idleTimeout + time.Second)
		require.Zero(t, testutil.CollectAndCount(tables[0]))
	})
}

func Benchmark6000Functions(b *testing.B) {
	table, result := NewTable(), &wire.Result{StartedUnixNs: 1}
	for index := range 6000 {
		table.Record(fmt.Sprint(index), &wire.InvocationState{Manifest: []byte{1}, Result: result}, time.Now())
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(table)
	for name, operation := range map[string]func(){
		"Record": func() {
			table.Record("1", &wire.InvocationState{Manifest: []byte{1}, Result: result}, time.Time{})
		},
		"ReportRecent": func() { table.ReportRecent() },
		"Gather":       func() { _, _ = registry.Gather() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}

func TestEstimatesStayWithinTheDurations(t *testing.T) {
	table, now := NewTable(), time.Now()
	for _, duration := range []time.Duration{time.Second, 41 * time.Second, 42 * time.Second} {
		table.Record("f", &wire.InvocationState{Result: &wire.Result{StartedUnixNs: now.Add(-duration).UnixNano()}}, now)
	}
	summaries := Summaries{}
	summaries.Add(table.ReportRecent())
	estimate, _ := summaries["f"].EstimateDuration(0.99)
	require.InDelta(t, 42, estimate.Seconds(), 0.5)
}

func TestCancellationIsNoFailure(t *testing.T) {
	table := NewTable()
	recordResult(table, "release-hold", "", time.Millisecond)
	recordResult(table, "release-hold", api.ErrorCancelled, time.Millisecond)
	recent := table.ReportRecent().Functions[0]
	require.EqualValues(t, 1, recent.SuccessCount)
	require.Zero(t, recent.FailureCount+recent.Versions["01"].FailureCount)
	exposition, err := testutil.CollectAndFormat(table, expfmt.TypeTextPlain, "burst_invocations_total")
	require.NoError(t, err)
	require.Contains(t, string(exposition), `{function="release-hold",outcome="cancelled"} 1`)
	require.NotContains(t, string(exposition), "function_error")
}
