package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// slowestDivisor selects the slowest 1% of the invocations.
	slowestDivisor = 100
	// The slowest invocations are counted by the slowestInterval in which they were scheduled.
	slowestInterval  = 500 * time.Millisecond
	listedGroupCount = 3
	// The first startPhaseCount of phaseNames add up to an invocation's start latency, and all of them to its overhead.
	startPhaseCount = 4
)

var phaseNames = [...]string{"send", "retries", "decision", "restore", "work", "wake-up", "result"}

// Breakdown divides the latency of the correct invocations that ran once into consecutive phases.
type Breakdown struct {
	Phases          []Phase `json:"phases"`
	SlowestStart    Slowest `json:"slowest_start"`
	SlowestOverhead Slowest `json:"slowest_overhead"`
}

// Phase is the distribution of one phase, with its means over Breakdown.SlowestStart and Breakdown.SlowestOverhead.
type Phase struct {
	Name string `json:"name"`
	Distribution
	SlowestStartMeanMs    float64 `json:"slowest_start_mean_ms"`
	SlowestOverheadMeanMs float64 `json:"slowest_overhead_mean_ms"`
}

// Slowest counts the slowest 1% of the invocations by several keys.
type Slowest struct {
	Count          int            `json:"count"`
	MajorFaultMean float64        `json:"major_faults_mean"`
	ByLongestPhase map[string]int `json:"by_longest_phase"`
	ByExample      map[string]int `json:"by_example"`
	ByHost         map[string]int `json:"by_host"`
	// ByInterval is keyed by the beginning of a slowestInterval.
	ByInterval map[string]int `json:"by_interval"`
}

// splitOverhead returns the duration of each of phaseNames. No phase is negative: a run that an earlier try
// had started, or a clock error, shortens the phases before it.
func (s *Sample) splitOverhead() (durations [len(phaseNames)]time.Duration) {
	ends := [...]time.Duration{s.Lag, s.Submitted, s.Accepted, s.Entered, s.Entered + s.Work, s.Returned - s.Hold, s.Finished - s.Hold}
	end := ends[len(ends)-1]
	for index := len(ends) - 1; index > 0; index-- {
		beginning := min(max(ends[index-1], 0), end)
		durations[index], end = end-beginning, beginning
	}
	durations[0] = end
	return durations
}

func buildBreakdown(samples []*Sample) Breakdown {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample *Sample) bool { return sample.Outcome != OutcomeCorrect || sample.Attempt > 1 })
	var breakdown Breakdown
	var startMeansMs, overheadMeansMs [len(phaseNames)]float64
	breakdown.SlowestStart, startMeansMs = summarizeSlowest(samples, startPhaseCount, func(sample *Sample) time.Duration { return sample.Start })
	breakdown.SlowestOverhead, overheadMeansMs = summarizeSlowest(samples, len(phaseNames), func(sample *Sample) time.Duration { return sample.Finished - sample.Hold })
	for index, name := range phaseNames {
		var durations []time.Duration
		for _, sample := range samples {
			durations = append(durations, sample.splitOverhead()[index])
		}
		breakdown.Phases = append(breakdown.Phases, Phase{name, Summarize(durations), startMeansMs[index], overheadMeansMs[index]})
	}
	return breakdown
}

// summarizeSlowest sorts samples by getLatency, which is the sum of the first phaseCount phases.
func summarizeSlowest(samples []*Sample, phaseCount int, getLatency func(*Sample) time.Duration) (slowest Slowest, meansMs [len(phaseNames)]float64) {
	slices.SortFunc(samples, func(a, b *Sample) int { return cmp.Compare(getLatency(b), getLatency(a)) })
	slowest = Slowest{
		Count:          (len(samples) + slowestDivisor - 1) / slowestDivisor,
		ByLongestPhase: map[string]int{}, ByExample: map[string]int{}, ByHost: map[string]int{}, ByInterval: map[string]int{},
	}
	for _, sample := range samples[:slowest.Count] {
		durations := sample.splitOverhead()
		for index, duration := range durations {
			meansMs[index] += ToMilliseconds(duration) / float64(slowest.Count)
		}
		slowest.MajorFaultMean += float64(sample.MajorFaults) / float64(slowest.Count)
		slowest.ByLongestPhase[phaseNames[slices.Index(durations[:], slices.Max(durations[:phaseCount]))]]++
		slowest.ByExample[sample.Example]++
		slowest.ByHost[sample.Host]++
		slowest.ByInterval[sample.Scheduled.Truncate(slowestInterval).String()]++
	}
	return slowest, meansMs
}

func (r *Report) writeBreakdowns(w io.Writer) {
	for _, class := range slices.Sorted(maps.Keys(r.Breakdowns)) {
		breakdown := r.Breakdowns[class]
		if class != ClassMain {
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "Phase of %s (ms)\tp50\tp99\tmean of the 1%% slowest starts\tand overheads\n", class)
		for _, phase := range breakdown.Phases {
			fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", phase.Name, phase.P50, phase.P99, phase.SlowestStartMeanMs, phase.SlowestOverheadMeanMs)
		}
		fmt.Fprintln(w)
		breakdown.SlowestStart.write(w, "starts")
		breakdown.SlowestOverhead.write(w, "overheads")
	}
}

func (s Slowest) write(w io.Writer, latencyName string) {
	fmt.Fprintf(w, "The %d slowest %s\tlongest phase: %s; %.1f major faults each\n", s.Count, latencyName, formatLargestGroups(s.ByLongestPhase), s.MajorFaultMean)
	fmt.Fprintf(w, "  functions\t%s\n", formatLargestGroups(s.ByExample))
	fmt.Fprintf(w, "  hosts\t%s\n", formatLargestGroups(s.ByHost))
	fmt.Fprintf(w, "  sent in the %s from\t%s\n", slowestInterval, formatLargestGroups(s.ByInterval))
}

func formatLargestGroups(counts map[string]int) string {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var entries []string
	for _, key := range keys[:min(len(keys), listedGroupCount)] {
		entries = append(entries, fmt.Sprintf("%s x%d", key, counts[key]))
	}
	if len(keys) > listedGroupCount {
		entries = append(entries, fmt.Sprintf("%d others", len(keys)-listedGroupCount))
	}
	return strings.Join(entries, ", ")
}
