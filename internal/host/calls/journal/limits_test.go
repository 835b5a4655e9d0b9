package journal

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// See journal/limits-of-reruns.md.

func TestRerunConfirmsNoStepThatWasUndoneOverTheNetwork(t *testing.T) {
	counts := countOutcomes(buildCheckout(withOpenTimeout(byEgress), byEgress, byCall), shortKillTime, rules{})
	knownfailure.Expect(t, "a write that undoes a successful call looks like one that stores it", func(t require.TestingT) {
		require.Zero(t, counts[wrong], "%v", counts)
	})
}

// countOutcomesOfAShortTimer runs a handler with a timestamp in its payload. prepare precedes the call, within its timer.
func countOutcomesOfAShortTimer(t *testing.T, prepare func(*run)) outcomeCounts {
	counts := countOutcomes(func(r *run) bool {
		r.failingOperation = ""
		if !r.runWithTimeout(5*tick, func() bool {
			prepare(r)
			return r.call(fmt.Sprint("payment charge ", r.order, r.now.UnixMilli(), " takes=50ms"))
		}) {
			return !r.sendRequest("returns release seat-12")
		}
		r.sendRequest("mailer mail " + r.order)
		r.sleep(time.Second)
		return true
	}, shortKillTime, rules{})
	t.Logf("confirmed, failed, diverged and wrong: %v", counts)
	return counts
}

func TestShortTimerOfADivergedRerunCausesNoRelease(t *testing.T) {
	counts := countOutcomesOfAShortTimer(t, func(*run) {})
	require.Zero(t, counts[wrong])
	require.Positive(t, counts[diverged])
}

// The host cannot tell this from the handler of TestBranchMayGoOnAfterAReplyWhileANewCallWaits.
func TestShortTimerOfADivergedRerunCausesNoReleaseAfterAReply(t *testing.T) {
	counts := countOutcomesOfAShortTimer(t, func(r *run) { r.startThread(r, func() { r.query("select seat", 2*tick) }) })
	knownfailure.Expect(t, "after a reply, writes pass during the first 0.5 s for which a new call waits", func(t require.TestingT) {
		require.Zero(t, counts[wrong], "%v", counts)
	})
}

// The first run is always cold, so its set-up counts as a lead, in whose extension a row of another length is held.
func TestRowsOfVaryingLengthCauseNoDivergence(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		r.failingOperation, r.history.calls = "", nil
		r.sleep(8 * tick)
		buildTask := func(duration time.Duration) func() bool {
			return func() bool {
				r.call(fmt.Sprint("seats hold ", r.order, " takes=", duration))
				r.query("insert seat"+strings.Repeat(" ", r.random.IntN(4)/3), 0)
				return true
			}
		}
		return r.runWithTimeout(time.Hour, buildTask(4*tick), buildTask(10*tick), buildTask(16*tick)) && chargeAndMail(r, "payment charge "+r.order+" takes=2s")
	}, 3*time.Second, rules{})
	t.Logf("confirmed, failed, diverged and wrong: %v", counts)
	require.Zero(t, counts[failed]+counts[wrong])
	knownfailure.Expect(t, "a write of another length is unrecorded", func(t require.TestingT) {
		require.Zero(t, counts[diverged], "%v", counts)
	})
}

// countOutcomesOfBranches runs a deterministic handler with two branches, in each of which prepare precedes a call.
func countOutcomesOfBranches(t *testing.T, prepare func(*run)) outcomeCounts {
	counts := countOutcomes(func(r *run) bool {
		r.failingOperation = ""
		buildBranch := func(seat int) func() bool {
			return func() bool {
				prepare(r)
				return r.call(fmt.Sprint("seats hold ", r.order, seat))
			}
		}
		return r.runWithTimeout(time.Hour, buildBranch(1), buildBranch(2))
	}, 10*tick, rules{})
	t.Logf("confirmed, failed, diverged and wrong: %v", counts)
	require.Zero(t, counts[failed]+counts[wrong])
	return counts
}

func TestBranchMayGoOnAfterAReplyWhileANewCallWaits(t *testing.T) {
	counts := countOutcomesOfBranches(t, func(r *run) {
		r.query("select seat", tick*time.Duration(r.random.IntN(8)))
		r.query("select price", tick)
	})
	require.Less(t, 100*counts[diverged], counts[confirmed])
}

// The host cannot tell this from the handler of TestShortTimerOfADivergedRerunCausesNoRelease.
func TestBranchMayQueryWhileANewCallWaitsForItsCall(t *testing.T) {
	counts := countOutcomesOfBranches(t, func(r *run) {
		r.sleep(tick * time.Duration(r.random.IntN(8)))
		r.query("select seat", tick)
	})
	knownfailure.Expect(t, "a write without an input is held once a new call has waited for 0.1 s", func(t require.TestingT) {
		require.Less(t, 100*counts[diverged], counts[confirmed], "%v", counts)
	})
}
