package report

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"
)

const seriesInterval = 100 * time.Millisecond

// Distribution summarizes durations, in milliseconds. Percentiles use the nearest rank.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Summarize sorts durations and returns their distribution.
func Summarize(durations []time.Duration) Distribution {
	if len(durations) == 0 {
		return Distribution{}
	}
	slices.Sort(durations)
	getPercentile := func(perMille int) float64 {
		return ToMilliseconds(durations[(len(durations)*perMille+999)/1000-1])
	}
	return Distribution{len(durations), getPercentile(500), getPercentile(900), getPercentile(990), getPercentile(999), getPercentile(1000)}
}

// ToMilliseconds converts a duration, to a precision of one microsecond.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

// Traffic summarizes a set of invocations. Latencies cover those with a correct result.
type Traffic struct {
	OfferedCount   int `json:"offered"`
	CorrectCount   int `json:"correct"`
	RefusedCount   int `json:"refused"`
	WrongCount     int `json:"wrong"`
	LostCount      int `json:"lost"`
	UndecidedCount int `json:"undecided"`
	RestoreCount   int `json:"restores"`
	ReuseCount     int `json:"reuses"`
	RerunCount     int `json:"reruns"`
	HostCount      int `json:"hosts_used"`
	// FirstStatusCounts counts the first tries by HTTP status; 0 is a transport error.
	FirstStatusCounts map[int]int `json:"first_statuses"`
	// FirstTryPercent is the share of the offered invocations that was accepted at the first try.
	FirstTryPercent float64      `json:"accepted_first_try_percent"`
	Start           Distribution `json:"start"`
	// Overhead covers the invocations that ran once, and InterruptedOverhead those that a fault made run again.
	Overhead            Distribution `json:"overhead"`
	InterruptedOverhead Distribution `json:"interrupted_overhead"`
	Work                Distribution `json:"work"`
	// StartError is the difference between Burst-Start-Latency-Ms and the handler's own entry time.
	StartError Distribution `json:"start_error"`
	// FaultFreePercent of the invocations waited for no page, and MajorFaultMean is the mean number of such waits.
	FaultFreePercent float64      `json:"fault_free_percent"`
	MajorFaultMean   float64      `json:"major_faults_mean"`
	Decision         Distribution `json:"decision"`
	// ClientDecision covers the samples that have one, and OnTimePercent of them are within DecisionLimit.
	ClientDecision Distribution `json:"client_decision"`
	OnTimePercent  float64      `json:"client_decisions_on_time_percent"`
	Lag            Distribution `json:"generator_lag"`
}

func summarizeTraffic(samples []*Sample) Traffic {
	traffic := Traffic{OfferedCount: len(samples), FirstStatusCounts: map[int]int{}}
	outcomeCounts := map[Outcome]int{}
	hosts := map[string]bool{}
	var starts, startErrors, overheads, interruptedOverheads, works, decisions, clientDecisions, lags []time.Duration
	var majorFaultCount, faultFreeCount, onTimeCount float64
	for _, sample := range samples {
		outcomeCounts[sample.Outcome]++
		traffic.FirstStatusCounts[sample.FirstStatus]++
		decisions, lags = append(decisions, sample.Decision), append(lags, sample.Lag)
		if sample.ClientDecision > 0 {
			if clientDecisions = append(clientDecisions, sample.ClientDecision); sample.ClientDecision <= DecisionLimit {
				onTimeCount++
			}
		}
		if sample.Outcome != OutcomeCorrect {
			continue
		}
		starts, works = append(starts, sample.Start), append(works, sample.Work)
		if majorFaultCount += float64(sample.MajorFaults); sample.MajorFaults == 0 {
			faultFreeCount++
		}
		hosts[sample.Host] = true
		if sample.Reused {
			traffic.ReuseCount++
		}
		if sample.Attempt > 1 {
			traffic.RerunCount++
			interruptedOverheads = append(interruptedOverheads, sample.Finished-sample.Hold)
		} else {
			overheads = append(overheads, sample.Finished-sample.Hold)
			startErrors = append(startErrors, (sample.Start - sample.ReportedStart).Abs())
		}
	}
	traffic.CorrectCount, traffic.RefusedCount = outcomeCounts[OutcomeCorrect], outcomeCounts[OutcomeRefused]
	traffic.WrongCount, traffic.LostCount = outcomeCounts[OutcomeWrong], outcomeCounts[OutcomeLost]
	traffic.UndecidedCount = outcomeCounts[OutcomeUndecided]
	traffic.RestoreCount, traffic.HostCount = traffic.CorrectCount-traffic.ReuseCount, len(hosts)
	acceptedCount := traffic.FirstStatusCounts[http.StatusOK] + traffic.FirstStatusCounts[http.StatusAccepted]
	traffic.FirstTryPercent = 100 * divide(float64(acceptedCount), float64(len(samples)))
	traffic.Start, traffic.Overhead = Summarize(starts), Summarize(overheads)
	traffic.InterruptedOverhead, traffic.Work, traffic.StartError = Summarize(interruptedOverheads), Summarize(works), Summarize(startErrors)
	traffic.FaultFreePercent = 100 * divide(faultFreeCount, float64(traffic.CorrectCount))
	traffic.MajorFaultMean = divide(majorFaultCount, float64(traffic.CorrectCount))
	traffic.Decision, traffic.Lag = Summarize(decisions), Summarize(lags)
	traffic.ClientDecision, traffic.OnTimePercent = Summarize(clientDecisions), 100*divide(onTimeCount, float64(len(clientDecisions)))
	return traffic
}

// Interval summarizes the invocations that were scheduled in one 100 ms interval.
type Interval struct {
	AtMs            float64 `json:"at_ms"`
	OfferedCount    int     `json:"offered"`
	FirstTryPercent float64 `json:"accepted_first_try_percent"`
	StartP50        float64 `json:"start_p50_ms"`
	StartP99        float64 `json:"start_p99_ms"`
	OverheadP99     float64 `json:"overhead_p99_ms"`
	GeneratorLagP99 float64 `json:"generator_lag_p99_ms"`
	MajorFaultMean  float64 `json:"major_faults_mean"`
}

func buildSeries(samples []*Sample) []Interval {
	var buckets [][]*Sample
	for _, sample := range samples {
		index := int(sample.Scheduled / seriesInterval)
		for len(buckets) <= index {
			buckets = append(buckets, nil)
		}
		buckets[index] = append(buckets[index], sample)
	}
	var series []Interval
	for index, bucket := range buckets {
		if len(bucket) > 0 {
			traffic := summarizeTraffic(bucket)
			series = append(series, Interval{
				ToMilliseconds(time.Duration(index) * seriesInterval), len(bucket), traffic.FirstTryPercent,
				traffic.Start.P50, traffic.Start.P99, traffic.Overhead.P99, traffic.Lag.P99, traffic.MajorFaultMean,
			})
		}
	}
	return series
}

// countPeakConcurrency returns the largest number of handlers that ran at one instant, by their own clocks.
func countPeakConcurrency(samples []*Sample) int {
	var periods []Period
	for _, sample := range samples {
		if sample.Outcome == OutcomeCorrect {
			periods = append(periods, Period{sample.Scheduled + sample.Entered, sample.Scheduled + sample.Returned})
		}
	}
	return CountPeakOverlap(periods)
}

// Period is a half-open interval of time.
type Period struct{ From, To time.Duration }

// CountPeakOverlap returns the largest number of periods that share an instant.
func CountPeakOverlap(periods []Period) int {
	type change struct {
		at    time.Duration
		delta int
	}
	var changes []change
	for _, period := range periods {
		changes = append(changes, change{period.From, 1}, change{period.To, -1})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), a.delta-b.delta) })
	runningCount, peakCount := 0, 0
	for _, change := range changes {
		runningCount += change.delta
		peakCount = max(peakCount, runningCount)
	}
	return peakCount
}

// computeGoodputPercent returns the share of the slots' time, during the load, that correct runs used. Where
// the capacity is a rate, it is the share of that rate at which results arrived.
func computeGoodputPercent(samples []*Sample, settings Settings) float64 {
	var busy time.Duration
	var resultCount float64
	for _, sample := range samples {
		if sample.Outcome == OutcomeCorrect {
			busy += max(0, min(sample.Scheduled+sample.Returned, settings.Duration)-max(sample.Scheduled+sample.Entered, 0))
			if finished := sample.Scheduled + sample.Finished; finished >= 0 && finished <= settings.Duration {
				resultCount++
			}
		}
	}
	if settings.Capacity > 0 {
		return 100 * divide(resultCount, float64(settings.Capacity)*settings.Duration.Seconds())
	}
	return math.Min(100, 100*divide(busy.Seconds(), float64(settings.SlotCount)*settings.Duration.Seconds()))
}

// summarizeRerunDelays measures from the crash, or from the scheduled time if that is later, to the rerun's entry.
func summarizeRerunDelays(samples []*Sample, crash Crash) Distribution {
	crashAt := fromMilliseconds(crash.AtMs)
	var delays []time.Duration
	for _, sample := range samples {
		if entered := sample.Scheduled + sample.Entered; sample.Outcome == OutcomeCorrect && sample.Attempt > 1 && entered > crashAt {
			delays = append(delays, entered-max(crashAt, sample.Scheduled))
		}
	}
	return Summarize(delays)
}

// computeDeliveryTime returns the time at which the last host had first read the whole working set.
func computeDeliveryTime(samples []*Sample) time.Duration {
	firstReads := map[string]time.Duration{}
	for _, sample := range samples {
		readAt := sample.Scheduled + sample.Returned - sample.Hold
		if first, ok := firstReads[sample.Host]; sample.Outcome == OutcomeCorrect && (!ok || readAt < first) {
			firstReads[sample.Host] = readAt
		}
	}
	var last time.Duration
	for _, readAt := range firstReads {
		last = max(last, readAt)
	}
	return last
}
