package checkout

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/machine/cpuload"
)

// The step's first surgeDuration, in which its sandboxes are restored, is reported in intervals of surgeInterval.
const surgeDuration, surgeInterval = 2 * time.Second, 250 * time.Millisecond

// Interval describes the orders that were sent in a part of the step.
type Interval struct {
	FromMs int64 `json:"from_ms"`
	Traffic
	// Utilization is the share of the benchmark's CPUs that any process used in the interval.
	Utilization float64 `json:"utilization"`
}

// listIntervalEnds divides the step into the intervals of the surge and one for the rest.
func listIntervalEnds(stepDuration time.Duration) (ends []time.Duration) {
	for end := surgeInterval; end <= surgeDuration && end < stepDuration; end += surgeInterval {
		ends = append(ends, end)
	}
	return append(ends, stepDuration)
}

// measureUtilizations returns a value for each of listIntervalEnds.
func (t *trial) measureUtilizations(ctx context.Context) (utilizations []float64) {
	var monitor cpuload.Monitor
	probe.Sleep(ctx, time.Until(t.generator.stepStart))
	monitor.GetUtilization()
	for _, end := range listIntervalEnds(t.Settings.Duration) {
		probe.Sleep(ctx, time.Until(t.generator.stepStart.Add(end)))
		utilizations = append(utilizations, monitor.GetUtilization())
	}
	return utilizations
}

func summarizeIntervals(t *trial, utilizations []float64) (intervals []Interval) {
	var from time.Duration
	for index, end := range listIntervalEnds(t.Settings.Duration)[:len(utilizations)] {
		traffic := summarizeTraffic(t, func(o *order) bool { return o.phase == phaseStep && o.sendAt >= from && o.sendAt < end })
		intervals, from = append(intervals, Interval{from.Milliseconds(), traffic, utilizations[index]}), end
	}
	return intervals
}

func (i Interval) writeRow(w io.Writer) {
	i.Traffic.writeRow(w, fmt.Sprintf("  from %d ms, CPUs %.0f%% busy", i.FromMs, 100*i.Utilization))
}
