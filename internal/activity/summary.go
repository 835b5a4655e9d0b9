package activity

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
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
	// LastSuccessAge is set if SuccessCount is positive.
	LastSuccessAge time.Duration
	// The reason and the age are set if RefusalCount is positive.
	RefusalCount      uint64
	LastRefusalReason string
	LastRefusalAge    time.Duration
	// Versions is keyed by version ID.
	Versions map[string]*wire.VersionActivity

	durationCounts [len(DurationBounds) + 1]uint64
	durations      durationRange
}

// Summaries is keyed by function.
type Summaries map[string]*Summary

// Add merges the stores' reports, which may be nil. Rates are over the longest window: the other stores have counted
// the shards of one that started later.
func (s Summaries) Add(reports ...*wire.ActivityReport) {
	windowSeconds := 1.0
	var functions []*wire.FunctionActivity
	for _, report := range reports {
		windowSeconds, functions = max(windowSeconds, float64(report.GetWindowMs())/1000), append(functions, report.GetFunctions()...)
	}
	for _, recent := range functions {
		summary := s[recent.Function]
		if summary == nil {
			summary = &Summary{Versions: map[string]*wire.VersionActivity{}}
			s[recent.Function] = summary
		}
		age := time.Duration(recent.LastFailureAgeMs) * time.Millisecond
		if recent.FailureCount > 0 && (summary.FailureCount == 0 || age < summary.LastFailureAge) {
			summary.LastErrorType, summary.LastFailureAge = recent.LastErrorType, age
		}
		age = time.Duration(recent.LastRefusalAgeMs) * time.Millisecond
		if recent.RefusalCount > 0 && (summary.RefusalCount == 0 || age < summary.LastRefusalAge) {
			summary.LastRefusalReason, summary.LastRefusalAge = recent.LastRefusalReason, age
		}
		age = time.Duration(recent.LastSuccessAgeMs) * time.Millisecond
		if recent.SuccessCount > 0 && (summary.SuccessCount == 0 || age < summary.LastSuccessAge) {
			summary.LastSuccessAge = age
		}
		summary.RefusalCount += recent.RefusalCount
		summary.durations.extend(durationRange{recent.MinDuration, recent.MaxDuration})
		for version, counts := range recent.Versions {
			known := summary.Versions[version]
			summary.Versions[version] = &wire.VersionActivity{SuccessCount: known.GetSuccessCount() + counts.SuccessCount, FailureCount: known.GetFailureCount() + counts.FailureCount}
		}
		summary.SuccessCount += recent.SuccessCount
		summary.FailureCount += recent.FailureCount
		summary.RatePerSecond += float64(recent.SuccessCount+recent.FailureCount) / windowSeconds
		for index, count := range recent.DurationCounts {
			summary.durationCounts[min(index, len(DurationBounds))] += count
		}
	}
}

// AgeReport returns what report says about the last minute once it is age old. Durations stay those of its whole window.
// It drops the counts of refusals and versions, which cannot be aged.
func AgeReport(report *wire.ActivityReport, age time.Duration) *wire.ActivityReport {
	window, expiredCount := time.Duration(report.WindowMs)*time.Millisecond+age, 0
	for ; window > time.Minute; window -= clock.WindowSlotDuration {
		expiredCount++
	}
	sumRecent := func(slotCounts []uint32) (sum uint64) {
		for _, count := range slotCounts[min(expiredCount, len(slotCounts)):] {
			sum += uint64(count)
		}
		return sum
	}
	aged := &wire.ActivityReport{WindowMs: uint32(window.Milliseconds())}
	for _, function := range report.Functions {
		function = proto.CloneOf(function)
		function.SuccessCount, function.FailureCount = sumRecent(function.SlotSuccessCounts), sumRecent(function.SlotFailureCounts)
		function.SlotSuccessCounts, function.SlotFailureCounts, function.Versions, function.RefusalCount = nil, nil, nil, 0
		function.LastFailureAgeMs += uint32(age.Milliseconds())
		function.LastSuccessAgeMs += uint32(age.Milliseconds())
		if function.SuccessCount+function.FailureCount > 0 {
			aged.Functions = append(aged.Functions, function)
		}
	}
	return aged
}

// EstimateDuration interpolates a quantile of the durations within the part of its bucket that they cover. It returns false if no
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
			lower, upper = max(lower, s.durations.minDuration), min(upper, cmp.Or(s.durations.maxDuration, upper))
			return time.Duration((lower + (upper-lower)*rank/count) * float64(time.Second)), true
		}
		rank, lower = rank-count, upper
	}
	return time.Duration(lower * float64(time.Second)), total > 0
}
