// Package activity counts each function's results on the store whose shard leader committed them, so
// a sum over the stores counts each result once.
package activity

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// idleTimeout is how long a function without a new result keeps its entry and its series.
const idleTimeout = time.Hour

// DurationBounds are the histograms' upper bounds in seconds. One more bucket holds longer durations.
var DurationBounds = [...]float64{.002, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30, 120, 900}

type outcome int

const (
	outcomeSuccess outcome = iota
	outcomeFunctionError
	outcomeAttemptsExhausted
	outcomeHTTPError
	// outcomeCancelled is neither a success nor a failure of the function.
	outcomeCancelled
)

var outcomeLabels = [...]string{"success", "function_error", "attempts_exhausted", "http_error", "cancelled"}

func classifyResult(result *wire.Result) outcome {
	switch result.GetFunctionError() {
	case "":
		if result.GetHttpError() != "" {
			return outcomeHTTPError
		}
		return outcomeSuccess
	case api.ErrorAttemptsExhausted:
		return outcomeAttemptsExhausted
	case api.ErrorCancelled:
		return outcomeCancelled
	default:
		return outcomeFunctionError
	}
}

type counts[T uint32 | uint64] struct {
	outcomes  [len(outcomeLabels)]T
	durations [len(DurationBounds) + 1]T
	refusals  T
	durationRange
}

// durationRange is in seconds, and zero without a duration.
type durationRange struct{ minDuration, maxDuration float64 }

func (r *durationRange) extend(other durationRange) {
	if other.maxDuration > 0 {
		*r = durationRange{min(cmp.Or(r.minDuration, other.minDuration), other.minDuration), max(r.maxDuration, other.maxDuration)}
	}
}

func (c *counts[T]) countFailures() T {
	return c.outcomes[outcomeFunctionError] + c.outcomes[outcomeAttemptsExhausted] + c.outcomes[outcomeHTTPError]
}

// entry has its own mutex, so a scrape of many functions delays a result by one entry's copy at most.
type entry struct {
	mu                sync.Mutex
	isRemoved         bool
	totals            counts[uint64]
	durationSeconds   float64
	recent            clock.Window[counts[uint32]]
	lastResultTime    time.Time
	lastFailureTime   time.Time
	lastErrorType     string
	lastSuccessTime   time.Time
	lastRefusalTime   time.Time
	lastRefusalReason string
	// versions is keyed by manifest.
	versions map[string]*versionEntry
}

// Table is a prometheus.Collector. It is safe for concurrent use.
type Table struct {
	creationTime time.Time
	// entries maps a function's name to its *entry.
	entries sync.Map
}

// NewTable returns an empty table.
func NewTable() *Table { return &Table{creationTime: time.Now()} }

// Record counts a result that was committed at clusterTime. A result has no duration if no handler
// received the event.
func (t *Table) Record(function string, state *wire.InvocationState, clusterTime time.Time) {
	e, result := t.lockEntry(function), state.Result
	defer e.mu.Unlock()
	e.lastResultTime = time.Now()
	current := e.recent.GetCurrent(e.lastResultTime.Sub(t.creationTime))
	kind := classifyResult(result)
	e.totals.outcomes[kind]++
	current.outcomes[kind]++
	e.recordVersion(state.Manifest, kind, e.lastResultTime.Sub(t.creationTime))
	if kind == outcomeSuccess {
		e.lastSuccessTime = e.lastResultTime
	} else if kind != outcomeCancelled {
		e.lastFailureTime, e.lastErrorType = e.lastResultTime, cmp.Or(result.FunctionError, result.HttpError)
	}
	if started := result.GetStartedUnixNs(); started != 0 {
		seconds := max(0, clusterTime.Sub(time.Unix(0, started)).Seconds())
		index, _ := slices.BinarySearch(DurationBounds[:], seconds)
		e.totals.durations[index]++
		current.durations[index]++
		e.durationSeconds += seconds
		current.extend(durationRange{seconds, seconds})
	}
}

// RecordRefusal counts a submit of a deployed function that was refused.
func (t *Table) RecordRefusal(function, reason string) {
	e := t.lockEntry(function)
	defer e.mu.Unlock()
	e.lastRefusalTime, e.lastRefusalReason = time.Now(), reason
	e.recent.GetCurrent(e.lastRefusalTime.Sub(t.creationTime)).refusals++
}

func (t *Table) lockEntry(function string) *entry {
	for {
		value, found := t.entries.Load(function)
		if !found {
			value, _ = t.entries.LoadOrStore(function, &entry{lastResultTime: time.Now(), versions: map[string]*versionEntry{}})
		}
		e := value.(*entry)
		e.mu.Lock()
		if !e.isRemoved {
			return e
		}
		e.mu.Unlock()
	}
}

// visitEntries removes the idle entries, and calls visit with each other one locked.
func (t *Table) visitEntries(visit func(function string, e *entry)) {
	for function, value := range t.entries.Range {
		e := value.(*entry)
		e.mu.Lock()
		switch {
		case e.isRemoved:
		case min(time.Since(e.lastResultTime), time.Since(e.lastRefusalTime)) > idleTimeout:
			e.isRemoved = true
			t.entries.Delete(function)
		default:
			e.removeIdleVersions()
			visit(function.(string), e)
		}
		e.mu.Unlock()
	}
}

// ReportRecent returns the functions that had a result or a refusal in the last minute, as a clock.Window covers it.
func (t *Table) ReportRecent() *wire.ActivityReport {
	now := time.Now()
	age := now.Sub(t.creationTime)
	covered := age - clock.GetWindowStart(age)
	report := &wire.ActivityReport{WindowMs: uint32(covered.Milliseconds())}
	t.visitEntries(func(function string, e *entry) {
		if min(now.Sub(e.lastResultTime), now.Sub(e.lastRefusalTime)) > covered {
			return
		}
		recent := &wire.FunctionActivity{Function: function, DurationCounts: make([]uint64, len(DurationBounds)+1)}
		var durations durationRange
		for start := age - covered; start <= age; start += clock.WindowSlotDuration {
			current := e.recent.GetAt(start)
			recent.SlotSuccessCounts = append(recent.SlotSuccessCounts, current.outcomes[outcomeSuccess])
			recent.SlotFailureCounts = append(recent.SlotFailureCounts, current.countFailures())
			recent.SuccessCount += uint64(current.outcomes[outcomeSuccess])
			recent.FailureCount += uint64(current.countFailures())
			recent.RefusalCount += uint64(current.refusals)
			durations.extend(current.durationRange)
			for bucket, count := range current.durations {
				recent.DurationCounts[bucket] += uint64(count)
			}
		}
		recent.MinDuration, recent.MaxDuration, recent.Versions = durations.minDuration, durations.maxDuration, e.reportVersions(age-covered, age)
		if recent.RefusalCount > 0 {
			recent.LastRefusalReason, recent.LastRefusalAgeMs = e.lastRefusalReason, uint32(max(0, now.Sub(e.lastRefusalTime).Milliseconds()))
		}
		if recent.SuccessCount > 0 {
			recent.LastSuccessAgeMs = uint32(max(0, now.Sub(e.lastSuccessTime).Milliseconds()))
		}
		if recent.FailureCount > 0 {
			recent.LastErrorType, recent.LastFailureAgeMs = e.lastErrorType, uint32(max(0, now.Sub(e.lastFailureTime).Milliseconds()))
		}
		report.Functions = append(report.Functions, recent)
	})
	return report
}
