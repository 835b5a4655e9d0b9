package activity

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// Summary is one function's activity on all stores in the last minute.
type Summary struct {
	SuccessCount, FailureCount uint64
	// RatePerSecond counts successes and failures.
	RatePerSecond float64
	// LastErrorType and LastFailureAge are set if FailureCount is positive.
	LastErrorType  string
	LastFailureAge time.Duration

	durationCounts [len(DurationBounds) + 1]uint64
}

// Summaries is keyed by function.
type Summaries map[string]*Summary

// Add merges one store's report, which may be nil.
func (s Summaries) Add(report *wire.ActivityReport) {
	windowSeconds := max(1, float64(report.GetWindowMs())/1000)
	for _, recent := range report.GetFunctions() {
		summary := s[recent.Function]
		if summary == nil {
			summary = &Summary{}
			s[recent.Function] = summary
		}
		age := time.Duration(recent.LastFailureAgeMs) * time.Millisecond
		if recent.FailureCount > 0 && (summary.FailureCount == 0 || age < summary.LastFailureAge) {
			summary.LastErrorType, summary.LastFailureAge = recent.LastErrorType, age
		}
		summary.SuccessCount += recent.SuccessCount
		summary.FailureCount += recent.FailureCount
		summary.RatePerSecond += float64(recent.SuccessCount+recent.FailureCount) / windowSeconds
		for index, count := range recent.DurationCounts {
			summary.durationCounts[min(index, len(DurationBounds))] += count
		}
	}
}

// EstimateDuration interpolates a quantile of the durations within its bucket. It returns false if no
// result had a duration.
func (s *Summary) EstimateDuration(quantile float64) (time.Duration, bool) {
	var total uint64
	for _, count := range s.durationCounts {
		total += count
	}
	rank, lower := quantile*float64(total), 0.0
	for index, upper := range DurationBounds {
		count := float64(s.durationCounts[index])
		if count > 0 && rank <= count {
			return time.Duration((lower + (upper-lower)*rank/count) * float64(time.Second)), true
		}
		rank, lower = rank-count, upper
	}
	return time.Duration(lower * float64(time.Second)), total > 0
}
