package journal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// The host cannot tell this from the handler of TestRerunThatOmitsATimedOutPaymentDiverges.
func TestRerunMayOmitACallThatItsSDKHasNotSent(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		if r.failingOperation = ""; r.runCount > 1 {
			r.sleep(handlerTimer)
		} else {
			r.callWithTimeout("recommend read "+r.order+" takes=9s", handlerTimer)
		}
		return r.call("payment charge "+r.order+" takes=2s") && r.call("mailer mail "+r.order)
	}, timedKillTime, rules{})
	require.Zero(t, counts[wrong])
	knownfailure.Expect(t, "a rerun diverges if its SDK times out before it has sent a recorded call", func(t require.TestingT) {
		require.Zero(t, counts[diverged], "%v", counts)
	})
}

// A rerun finds the late payment in its database, and skips both the call and the release.
func TestRerunThatOmitsATimedOutPaymentDiverges(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		r.failingOperation = ""
		request := "payment charge " + r.order + " takes=1s"
		isPaid := r.effects[request] != "" || r.callWithTimeout(request, handlerTimer)
		if !isPaid {
			r.sendRequest("returns release seat-12")
		}
		r.call("audit log " + r.order)
		r.sleep(time.Second)
		return isPaid
	}, timedKillTime, rules{})
	require.Positive(t, counts[diverged])
	require.Zero(t, counts[wrong], "%v", counts)
}
