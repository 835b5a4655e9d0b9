package runclock

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

type operation int

const (
	opLocal operation = iota
	opEgress
	opCall
	operationCount
)

// timedStep fails the handler if it takes longer than timeout.
type timedStep struct {
	operation
	duration, timeout time.Duration
	// closesConnection is set if the step's timeout does so, as that of an SDK does.
	closesConnection bool
}

type modelHandler struct {
	steps []timedStep
	// After a step's timeout, the handler undoes its earlier steps with undo, unless that is opLocal, and cleans up.
	undo                         operation
	cleanupTime                  time.Duration
	mentionsTimeout, hasOwnError bool
}

// modelRun adds what rejected rules observe, and what no host can.
type modelRun struct {
	Failure
	elapsed                                            time.Duration
	hasCalled                                          bool
	hasFailed, mentionsTimeout                         bool
	hasClosedDelayedConnection                         bool
	hasClosedStalledCall, hasOpenStalledCall           bool
	hasUndoneWithCall, hasUndoneWithEgress, hasExpired bool
}

func drawLogUniform(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func drawHandler(random *rand.Rand) modelHandler {
	h := modelHandler{
		undo: operation(random.IntN(int(operationCount))), cleanupTime: drawLogUniform(random, time.Millisecond, 2*time.Second),
		mentionsTimeout: random.IntN(2) == 0, hasOwnError: random.IntN(5) == 0,
	}
	for range 1 + random.IntN(3) {
		duration := drawLogUniform(random, time.Millisecond, 500*time.Millisecond)
		margin := drawLogUniform(random, 10*time.Millisecond, 3*time.Second)
		h.steps = append(h.steps, timedStep{operation(random.IntN(int(operationCount))), duration, duration + margin, random.IntN(2) == 0})
	}
	return h
}

// runOnce loses lostTime in one step.
func (h modelHandler) runOnce(random *rand.Rand, attempt uint32, lostTime time.Duration) modelRun {
	r := modelRun{Failure: Failure{Timeout: 10 * time.Second, Attempt: attempt}, hasFailed: h.hasOwnError}
	faultIndex, cause := random.IntN(len(h.steps)), random.IntN(4)
	for index, s := range h.steps {
		r.recordOperation(s.operation)
		if r.elapsed += s.duration; index != faultIndex {
			continue
		}
		r.elapsed, r.hasExpired = r.elapsed+lostTime, s.duration+lostTime > s.timeout
		switch {
		case cause == 0:
			r.Pages = lostTime
		case cause == 1:
			r.CPU, r.ThreadDelay = lostTime, lostTime
		case cause == 2 || s.operation != opCall:
			r.Pause, r.hasClosedDelayedConnection = lostTime, r.hasExpired && s.closesConnection && s.operation == opEgress
		case r.hasExpired && s.closesConnection:
			r.abandonCall(min(lostTime, s.timeout), s.timeout)
			r.hasClosedStalledCall = 2*r.Calls.Total > s.timeout
		case r.hasExpired && s.duration+lostTime > s.timeout+h.cleanupTime:
			r.abandonCall(min(lostTime, s.timeout+h.cleanupTime), s.timeout+h.cleanupTime)
			r.hasOpenStalledCall = 2*r.Calls.Total > s.timeout+h.cleanupTime
		default:
			r.Calls.Total = max(lostTime-CallOverhead, 0)
		}
		if r.hasExpired {
			r.hasFailed, r.mentionsTimeout = true, h.mentionsTimeout
			if r.hasCalled || r.AfterLastWrite != nil && index > 0 && h.undo == opEgress {
				r.hasUndoneWithCall, r.hasUndoneWithEgress = h.undo == opCall, h.undo == opEgress
				r.recordOperation(h.undo)
			}
			r.elapsed += h.cleanupTime
			break
		}
	}
	if before := r.AfterLastWrite; before != nil {
		r.AfterLastWrite = &Interval{r.elapsed - before.Elapsed, r.Pause - before.Pause, r.Pages - before.Pages, r.CPU - before.CPU, 0}
	}
	return r
}

// recordOperation leaves the totals before the last write in AfterLastWrite.
func (r *modelRun) recordOperation(op operation) {
	switch op {
	case opCall:
		r.hasCalled, r.AfterLastWrite = true, nil
	case opEgress:
		r.AfterLastWrite = &Interval{r.elapsed, r.Pause, r.Pages, r.CPU, 0}
	}
}

func (r *modelRun) abandonCall(lostTime, waitTime time.Duration) {
	var calls Calls
	start := time.Unix(1, 0)
	w, end := calls.BeginWait(start), start.Add(waitTime)
	w.Abandon(end)
	w.AddReport(end, Report{Elapsed: waitTime - lostTime, Progress: waitTime - lostTime})
	calls.EndWait(w, end)
	r.Calls = calls.GetLoss(end)
}

// isRerunByReleasedRule is the table of the release with cluster version 5.
func isRerunByReleasedRule(r modelRun) bool {
	const longWait = 250 * time.Millisecond
	if r.Attempt > 1 || r.hasCalled {
		r.CPU = 0
	}
	stall := r.Pause + r.Pages + r.Calls.Total
	isLate := stall+r.CPU >= r.Timeout/10 && stall+min(r.CPU, r.Timeout/10) >= r.Timeout-r.elapsed
	hasWaited := !r.hasCalled && (r.Pages >= time.Second || r.Pages+r.CPU >= longWait && r.mentionsTimeout)
	return r.hasClosedStalledCall || r.Attempt < finalAttempt && (isLate || hasWaited || r.Pause >= longWait ||
		r.hasClosedDelayedConnection && r.Pause >= 20*time.Millisecond || r.hasOpenStalledCall && r.Calls.Total >= longWait)
}

type outcome int

const (
	outcomeRight outcome = iota
	// outcomeSavedError is an error that a fault has caused.
	outcomeSavedError
	// outcomeWrong is a success that rests on a call that an earlier run has undone.
	outcomeWrong
	// outcomeWrongWithoutCalls is the same for a network request, in a run that no journal covers.
	outcomeWrongWithoutCalls
)

// runInvocation draws a handler and the faults of its first runs from seed, so every rule meets the same ones.
func runInvocation(seed uint64, isRerun func(modelRun) bool, hasJournal bool) (_ outcome, last modelRun) {
	random := rand.New(rand.NewPCG(seed, 0))
	h, faultCount := drawHandler(random), uint32(1+random.IntN(2)*random.IntN(6))
	var hasDiverged, hasUndone, hasUndoneRequest bool
	for attempt := uint32(1); ; attempt++ {
		lostTime := drawLogUniform(random, 5*time.Millisecond, 5*time.Second)
		if attempt > faultCount {
			lostTime = 0
		}
		switch last = h.runOnce(random, attempt, lostTime); {
		case last.hasFailed && isRerun(last) && attempt <= finalAttempt:
			hasDiverged = hasDiverged || hasJournal && (last.hasUndoneWithCall || last.hasUndoneWithEgress && last.Calls.Abandoned > 0)
			hasUndone = hasUndone || last.hasCalled && (last.hasUndoneWithCall || last.hasUndoneWithEgress)
			hasUndoneRequest = hasUndoneRequest || last.hasUndoneWithEgress
		case last.hasExpired || hasDiverged:
			return outcomeSavedError, last
		case hasUndone && !last.hasFailed:
			return outcomeWrong, last
		case hasUndoneRequest && !last.hasFailed:
			return outcomeWrongWithoutCalls, last
		default:
			return outcomeRight, last
		}
	}
}

type ruleCounts struct {
	outcomes [outcomeWrongWithoutCalls + 1]int
	// regressions are the invocations that only the released rule has answered rightly.
	regressions             int
	ownErrors, ownErrorRuns int
}

func countOutcomes(t *testing.T, name string, isRerun func(modelRun) bool, hasJournal bool) (counts ruleCounts) {
	for seed := range uint64(100_000) {
		result, last := runInvocation(seed, isRerun, hasJournal)
		counts.outcomes[result]++
		switch released, _ := runInvocation(seed, isRerunByReleasedRule, false); {
		case result == outcomeRight && last.hasFailed:
			counts.ownErrors, counts.ownErrorRuns = counts.ownErrors+1, counts.ownErrorRuns+int(last.Attempt)
		case result == outcomeRight || released != outcomeRight || drawHandler(rand.New(rand.NewPCG(seed, 0))).hasOwnError:
		default:
			counts.regressions++
		}
	}
	t.Logf("%s: %+v", name, counts)
	return counts
}

func TestRerunConfirmsNoUndoneCallAndCoversTheReleasedRule(t *testing.T) {
	t.Parallel()
	counts := countOutcomes(t, "chosen", func(r modelRun) bool { return r.IsProvisional() }, true)
	require.Zero(t, counts.outcomes[outcomeWrong])
	require.Zero(t, counts.outcomes[outcomeWrongWithoutCalls])
	require.Zero(t, counts.regressions)
	require.Greater(t, counts.outcomes[outcomeRight], countOutcomes(t, "released", isRerunByReleasedRule, false).outcomes[outcomeRight])
}

func TestRerunAfterANetworkWriteCanBeWrong(t *testing.T) {
	t.Parallel()
	require.Positive(t, countOutcomes(t, "no exception for writes", func(r modelRun) bool {
		r.AfterLastWrite = nil
		return r.IsProvisional()
	}, true).outcomes[outcomeWrong])
}

func TestOtherRulesForWritesAreWorse(t *testing.T) {
	t.Parallel()
	chosen := countOutcomes(t, "chosen", func(r modelRun) bool { return r.IsProvisional() }, true)
	other := countOutcomes(t, "any write after a call is final, and others are ignored", func(r modelRun) bool {
		isFinal := r.hasCalled && r.AfterLastWrite != nil
		r.AfterLastWrite = nil
		return !isFinal && r.IsProvisional()
	}, true)
	require.Greater(t, other.outcomes[outcomeWrongWithoutCalls], chosen.outcomes[outcomeWrongWithoutCalls])
	require.Greater(t, other.regressions, chosen.regressions)
}

func TestOneThresholdSavesErrorsThatTheReleasedRuleRepaired(t *testing.T) {
	t.Parallel()
	require.Positive(t, countOutcomes(t, "50 ms without waits for a CPU", func(r modelRun) bool {
		return r.GetTotal()-r.CPU >= 50*time.Millisecond && (!r.hasCalled || r.AfterLastWrite == nil) && r.Attempt < finalAttempt
	}, true).regressions)
}

// The step's timeout leaves it 10 ms to spare. The seeds select a pause, or a wait for pages or a CPU.
func TestErrorThatAShortLossHasCausedIsProvisional(t *testing.T) {
	handler := modelHandler{steps: []timedStep{{operation: opLocal, duration: 5 * time.Millisecond, timeout: 15 * time.Millisecond}}}
	listSavedErrors := func(lostTime time.Duration) (saved []string) {
		for seed := range uint64(10) {
			run := handler.runOnce(rand.New(rand.NewPCG(seed, 0)), 1, lostTime)
			if require.True(t, run.hasExpired); !run.IsProvisional() {
				saved = append(saved, run.String())
			}
		}
		return saved
	}
	require.Empty(t, listSavedErrors(100*time.Millisecond))
	saved := listSavedErrors(15 * time.Millisecond)
	knownfailure.Expect(t, "an error after a loss below the thresholds is saved as the function's own", func(t require.TestingT) {
		require.Empty(t, saved)
	})
}

// A hung handler that spins on sched_yield looks like one that a saturated host starves.
func TestTimeoutAtTheLimitOfWaitsForACPURunsOnlyTwice(t *testing.T) {
	failure := Failure{Loss: Loss{CPU: 76 * time.Second}, Timeout: time.Second, IsTimeout: true, Attempt: 1}
	require.True(t, failure.IsProvisional())
	failure.Attempt++
	require.False(t, failure.IsProvisional())
	failure.Attempt, failure.CPU = 1, failure.CPU-1
	require.False(t, failure.IsProvisional())
}
