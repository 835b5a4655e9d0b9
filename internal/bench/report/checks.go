package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The limits that the promises state.
const (
	DecisionLimit    = 50 * time.Millisecond
	OriginRatioLimit = 3
	startLimitMs     = 300
	// Larger events get their replication time on top of DecisionLimit: three transfers at a third of 1 Gbit/s.
	smallEventBytes        = 256 << 10
	replicationTimePerByte = 72 * time.Nanosecond
)

// The names of the profiles.
const (
	ProfileBurst        = "burst"
	ProfileSilent       = "silent"
	ProfileFresh        = "fresh"
	ProfileCold         = "cold"
	ProfileOnsale       = "onsale"
	ProfileNational     = "national"
	ProfileMixed        = "mixed"
	ProfileSustained    = "sustained"
	ProfileOverload     = "overload"
	ProfileRateOverload = "rate-overload"
	ProfileBroadcast    = "broadcast"

	// The profiles of ordinary traffic.
	ProfileCompute  = "compute"
	ProfileSteady   = "steady"
	ProfilePeriodic = "periodic"
	ProfileRedeploy = "redeploy"
	ProfileReplace  = "replace"
)

// Kind says what a failed check means.
type Kind string

// The kinds of checks.
const (
	// KindSafety is a promise that must hold on any hardware.
	KindSafety Kind = "promise"
	// KindTiming is a promise about time, which needs enough hardware for the load.
	KindTiming Kind = "timing promise"
	// KindGoal is a profile's target. A miss is not a violation.
	KindGoal Kind = "goal"
)

// Check compares one figure with its limit.
type Check struct {
	Kind     Kind    `json:"kind"`
	Name     string  `json:"name"`
	Actual   float64 `json:"actual"`
	Relation string  `json:"relation"`
	Limit    float64 `json:"limit"`
	Passed   bool    `json:"passed"`
}

func checkAtMost[T int | float64](kind Kind, name string, actual, limit T) Check {
	return Check{kind, name, float64(actual), "<=", float64(limit), actual <= limit}
}

func checkBelow(kind Kind, name string, actual, limit float64) Check {
	return Check{kind, name, actual, "<", limit, actual < limit}
}

func checkAtLeast[T int | float64](kind Kind, name string, actual, limit T) Check {
	return Check{kind, name, float64(actual), ">=", float64(limit), actual >= limit}
}

func (r *Report) checkPromises() []Check {
	main := r.Traffic[ClassMain]
	checks := []Check{
		checkAtLeast(KindSafety, "1: invocations that completed", main.CorrectCount, 1),
		checkAtMost(KindSafety, "1: accepted and lost", r.All.LostCount, 0),
		checkAtMost(KindSafety, "1: neither accepted nor refused", r.All.UndecidedCount, 0),
		checkAtMost(KindTiming, "1: decisions over 50 ms", r.SlowDecisionCount, 0),
		checkAtMost(KindSafety, fmt.Sprintf("2: changed results in %d replays", r.ReplayCount), r.ChangedCount, 0),
		checkAtMost(KindSafety, "3: wrong answers", r.All.WrongCount, 0),
	}
	if r.Deploy != nil {
		checks = append(checks, checkAtMost(KindSafety, "3: starts on a replaced version", r.StaleCount, 0))
	}
	if r.Release != nil {
		checks = append(checks, r.checkRelease()...)
	}
	checks = append(checks, checkBelow(KindSafety, "4: origin reads / stored size", r.OriginRatio, OriginRatioLimit))
	switch r.Settings.Profile {
	case ProfileBurst, ProfileSilent, ProfileFresh, ProfileCold, ProfileOnsale, ProfileMixed:
		for _, example := range slices.Sorted(maps.Keys(r.Examples)) {
			check := checkBelow(KindTiming, fmt.Sprintf("5: p99 start of %s (ms)", example), r.Examples[example].Start.P99, startLimitMs)
			if r.Examples[example].CorrectCount == 0 { // Its p99 would be zero.
				check = checkAtLeast(KindSafety, fmt.Sprintf("5: starts of %s", example), 0, 1)
			}
			checks = append(checks, check)
		}
	}
	return checks
}

func (r *Report) checkGoals() []Check {
	main := r.Traffic[ClassMain]
	checkStart := func(limitMs float64) Check { return checkAtMost(KindGoal, "p99 start (ms)", main.Start.P99, limitMs) }
	checkOverhead := func(limitMs float64) Check {
		return checkAtMost(KindGoal, "p99 overhead (ms)", main.Overhead.P99, limitMs)
	}
	origin := checkAtMost(KindGoal, "origin reads / stored size", r.OriginRatio, 1.1)
	firstTry := checkAtLeast(KindGoal, "accepted at first try (%)", main.FirstTryPercent, 99.9)
	concurrency := checkAtLeast(KindGoal, "sandboxes alive at once", r.PeakConcurrency, r.Settings.StartCount)
	var goals []Check
	switch r.Settings.Profile {
	case ProfileBurst:
		goals = []Check{checkStart(50), checkOverhead(100), origin, firstTry, concurrency}
	case ProfileSilent:
		goals = []Check{checkStart(75), checkOverhead(200), firstTry, concurrency}
	case ProfileFresh:
		goals = []Check{checkStart(50), checkOverhead(150), firstTry, concurrency}
	case ProfileCold:
		overheadMs := 700.0
		if r.Settings.HasSearch {
			overheadMs = 1500
		}
		goals = []Check{checkStart(150), checkOverhead(overheadMs), origin, firstTry, concurrency}
	case ProfileOnsale:
		goals = []Check{
			checkStart(50), checkAtMost(KindGoal, "long-tail p99 start (ms)", r.Traffic[ClassTail].Start.P99, 150), checkOverhead(150), firstTry, concurrency,
			checkBelow(KindGoal, "sent (% of a copy for each start)", 100*divide(r.Usage.SentBytes, 1e6*float64(r.Settings.StateMB*r.Settings.StartCount)), 5),
		}
		if r.Deploy != nil {
			marginMs := min(r.Deploy.AcknowledgedMs, ToMilliseconds(r.Settings.Duration)-r.Deploy.AcknowledgedMs)
			goals = append(goals, checkAtLeast(KindGoal, "deploy acknowledged within the load, by (ms)", marginMs, 0))
		}
	case ProfileNational:
		return r.checkNationalGoals()
	case ProfileMixed:
		goals = []Check{checkOverhead(100), firstTry}
	case ProfileSustained:
		rate := 30_000.0
		if r.Settings.Reuse {
			rate = 100_000
		}
		goals = []Check{checkStart(50), checkAtLeast(KindGoal, "starts per second", r.StartsPerSecond, rate), firstTry}
	case ProfileOverload, ProfileRateOverload:
		goals = []Check{
			checkAtLeast(KindGoal, "decided in 50 ms at the client (%)", r.All.OnTimePercent, 99.9),
			checkAtLeast(KindGoal, "goodput (% of capacity)", r.GoodputPercent, 90),
			checkAtLeast(KindGoal, "second function accepted (%)", r.Traffic[ClassBystander].FirstTryPercent, 99),
			checkAtLeast(KindGoal, "accepted after the overload (%)", r.Traffic[ClassRecovery].FirstTryPercent, 100),
			checkAtMost(KindGoal, "memory growth in the last third", r.Usage.MemoryGrowth, 1.25),
		}
	case ProfileBroadcast:
		goals = []Check{
			checkAtMost(KindGoal, "delivery time / link bound", divide(r.DeliveryMs, r.DeliveryBoundMs), 1.3),
			checkAtLeast(KindGoal, "hosts reached", main.HostCount, r.Usage.NodeCounts["host"]),
			firstTry,
		}
	default:
		goals = []Check{firstTry}
	}
	if r.Crash != nil {
		limitMs := 300.0
		if r.Crash.IsSilent {
			limitMs = 3000
		}
		goals = append(goals, checkAtMost(KindGoal, "longest rerun delay (ms)", r.RerunDelay.Max, limitMs))
	}
	return goals
}

// GetViolation returns an error that names every broken promise and every step of the run that failed, or nil.
func (r *Report) GetViolation(ignoreTiming bool) error {
	var violations []string
	for _, check := range r.Checks {
		if !check.Passed && (check.Kind == KindSafety || check.Kind == KindTiming && !ignoreTiming) {
			violations = append(violations, fmt.Sprintf("%s is %s", check.Name, formatNumber(check.Actual)))
		}
	}
	var errs []error
	if len(violations) > 0 {
		errs = append(errs, fmt.Errorf("violated promise %s", strings.Join(violations, "; promise ")))
	}
	for _, failure := range r.Failures {
		errs = append(errs, fmt.Errorf("the run is incomplete: %s", failure))
	}
	return errors.Join(errs...)
}
