package report

import (
	"bytes"
	"encoding/xml"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// newRecording returns 100 correct samples, 10 ms apart, whose start latencies are 1 to 100 ms.
func newRecording(part, partCount int) Recording {
	recording := Recording{
		Settings:     Settings{Profile: ProfileBurst, StartCount: 100 * partCount, Duration: time.Second, SlotCount: 1000},
		Generator:    Generator{Part: part, PartCount: partCount},
		Observations: Observations{Versions: []VersionUse{{Function: "f", StoredBytes: 100, OriginReadBytes: 105}}},
	}
	for index := range time.Duration(100) {
		start := (index + 1) * ms
		recording.Samples = append(recording.Samples, Sample{
			Class: ClassMain, Scheduled: index * 10 * ms, Hold: 2 * time.Second, Outcome: OutcomeCorrect, FirstStatus: 200, Attempt: 1,
			Start: start, Entered: start, Returned: start + 2*time.Second, Finished: start + 2005*ms,
		})
	}
	return recording
}

func TestBuildMergesParts(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, newRecording(2, 2).Write(&file))
	second, err := ReadRecording(&file)
	require.NoError(t, err)
	first := newRecording(1, 2)
	first.Observations.Crash = &Crash{Host: "<host>", AtMs: 500}
	first.Samples[0].Attempt, first.Samples[0].Entered = 2, 620*ms

	report, err := Build(second, first)
	require.NoError(t, err)
	main := report.Traffic[ClassMain]
	require.Equal(t, Distribution{Count: 200, P50: 50, P90: 90, P99: 99, P999: 100, Max: 100}, main.Start)
	require.Equal(t, Distribution{Count: 199, P50: 56, P90: 96, P99: 105, P999: 105, Max: 105}, main.Overhead)
	require.Equal(t, Distribution{Count: 1, P50: 6, P90: 6, P99: 6, P999: 6, Max: 6}, main.InterruptedOverhead)
	require.Equal(t, 200, report.PeakConcurrency)
	require.Equal(t, 120.0, report.RerunDelay.Max)
	require.Len(t, report.Series, 10)
	require.NoError(t, report.GetViolation(false), "a missed goal is no violation")

	var text, plot strings.Builder
	require.NoError(t, report.WriteText(&text, false))
	require.Regexp(t, `missed +goal: p99 start \(ms\) +99 +<= 50`, text.String())
	require.NoError(t, report.WriteJSON(io.Discard))
	require.NoError(t, report.WriteSVG(&plot))
	require.NoError(t, xml.Unmarshal([]byte(plot.String()), new(struct{})))
}

func TestBuildRejectsIncompleteRuns(t *testing.T) {
	otherRun := newRecording(2, 2)
	otherRun.Settings.Seed++
	for _, recordings := range [][]Recording{{newRecording(1, 2)}, {newRecording(1, 2), newRecording(1, 2)}, {newRecording(1, 2), otherRun}} {
		_, err := Build(recordings...)
		require.Error(t, err)
	}
	_, err := ReadRecording(strings.NewReader("{}"))
	require.ErrorContains(t, err, "not a benchmark recording")
}

func TestGetViolationNamesThePromise(t *testing.T) {
	tests := map[string]struct {
		change   func(*Recording)
		isTiming bool
	}{
		"accepted and lost":            {change: func(r *Recording) { r.Samples[0].Outcome = OutcomeLost }},
		"neither accepted nor refused": {change: func(r *Recording) { r.Samples[0].Outcome = OutcomeUndecided }},
		"wrong answers":                {change: func(r *Recording) { r.Samples[0].Outcome = OutcomeWrong }},
		"invocations that completed":   {change: func(r *Recording) { r.Samples = []Sample{{Class: ClassMain}} }},
		"changed results":              {change: func(r *Recording) { r.ChangedCount = 1 }},
		"incomplete: kill host-1":      {change: func(r *Recording) { r.Observations.Failures = []string{"kill host-1: exit status 1"} }},
		"origin reads":                 {change: func(r *Recording) { r.Observations.Versions[0].OriginReadBytes = 300 }},
		"replaced version": {change: func(r *Recording) {
			r.Observations.Deploy, r.Observations.ReplacedAtMs, r.Samples[51].Version = &Deploy{AcknowledgedMs: 500}, map[string]float64{"v1": 500}, "v1"
		}},
		"starts on a replaced version is 1": {change: func(r *Recording) {
			r.Observations.Deploy, r.Observations.ReplacedAtMs = &Deploy{AcknowledgedMs: 100}, map[string]float64{"v1": 100, "v2": 500}
			r.Samples[49].Version, r.Samples[51].Version, r.Samples[52].Version = "v2", "v2", "v3"
		}},
		"starts of payment":    {change: func(r *Recording) { r.Samples[0] = Sample{Class: ClassMain, Example: "payment"} }},
		"decisions over 50 ms": {func(r *Recording) { r.Samples[0].Decision = 51 * ms }, true},
		"over 50 ms is 1": {func(r *Recording) {
			r.Settings.EventBytes, r.Samples[0].Decision, r.Samples[1].Decision = 1e6, 122*ms, 123*ms
		}, true},
		"p99 start": {func(r *Recording) { r.Samples[0].Start, r.Samples[1].Start = 300*ms, 300*ms }, true},
	}
	for expected, test := range tests {
		t.Run(expected, func(t *testing.T) {
			recording := newRecording(1, 1)
			test.change(&recording)
			report, err := Build(recording)
			require.NoError(t, err)
			require.ErrorContains(t, report.GetViolation(false), expected)
			require.Equal(t, test.isTiming, report.GetViolation(true) == nil)
		})
	}
}
