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

// The host cannot tell this from the handler of TestBranchMayQueryWhileANewCallWaitsForItsCall.
func TestShortTimerOfADivergedRerunCausesNoRelease(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		r.failingOperation = ""
		if !r.runWithTimeout(5*tick, func() bool { return r.call(fmt.Sprint("payment charge ", r.order, r.now.UnixMilli(), " takes=50ms")) }) {
			return !r.sendRequest("returns release seat-12")
		}
		r.sendRequest("mailer mail " + r.order)
		r.sleep(time.Second)
		return true
	}, shortKillTime, rules{})
	knownfailure.Expect(t, "writes pass during the first 0.5 s for which a new call waits", func(t require.TestingT) {
		require.Zero(t, counts[wrong], "%v", counts)
	})
}

func TestBranchMayQueryWhileANewCallWaitsForItsCall(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		r.failingOperation = ""
		buildBranch := func(seat int) func() bool {
			return func() bool {
				r.sleep(tick * time.Duration(r.random.IntN(8)))
				r.query("select seat", tick)
				return r.call(fmt.Sprint("seats hold ", r.order, seat))
			}
		}
		return r.runWithTimeout(time.Hour, buildBranch(1), buildBranch(2))
	}, 10*tick, rules{})
	require.Zero(t, counts[failed]+counts[wrong], "%v", counts)
	require.Less(t, 100*counts[diverged], counts[confirmed], "%v", counts)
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
