package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// buildUnsentCall has an optional call that times out, before its SDK has sent the request if isUnsent.
func buildUnsentCall(isUnsent func(*run) bool) func(*run) bool {
	return func(r *run) bool {
		if r.failingOperation = ""; isUnsent(r) {
			r.sleep(handlerTimer)
		} else {
			r.callWithTimeout("recommend read "+r.order+" takes=9s", handlerTimer)
		}
		r.query("select buyer", 0)
		return r.call("payment charge "+r.order+" takes=2s") && r.call("mailer mail "+r.order)
	}
}

func hasPaidAfterAClosure(r *run) bool {
	return slices.ContainsFunc(r.entries, func(entry *wire.JournalEntry) bool { return entry.GetClosure() != nil }) &&
		slices.ContainsFunc(r.entries, func(entry *wire.JournalEntry) bool { return entry.GetCall().GetFunction() == "payment" })
}

// buildLateCharge gives up on a payment beside another branch, which is ahead of it in each rerun.
func buildLateCharge(getRequest func(*run) string) func(*run) bool {
	return func(r *run) (isPaid bool) {
		r.failingOperation = ""
		r.runWithTimeout(time.Hour, func() bool {
			r.sleep(time.Duration(min(r.runCount-1, 1)) * 2 * time.Second)
			if isPaid = r.callWithTimeout(getRequest(r)+" takes=1s", handlerTimer); !isPaid {
				r.sendRequest("returns release seat-12")
			}
			return true
		}, func() bool {
			r.sleep(2 * handlerTimer)
			return r.call("audit log " + r.order + " takes=1s")
		})
		return isPaid
	}
}

func TestRerunMayOmitOnlyACallThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, handler := range []modelHandler{
		{"unsent optional call", confirmed, buildUnsentCall(hasPaidAfterAClosure)},
		{"cache fill before another provider", diverged, func(r *run) bool {
			r.failingOperation, r.hasCache = "", r.hasCache || r.call("prices read concert")
			request := fmt.Sprint("provider-", r.runCount, " charge ", r.order, " takes=1s")
			return r.callWithTimeout(request, handlerTimer) || !r.sendRequest("returns release seat-12 takes=2s")
		}},
		{"late payment", failed, buildLateCharge(func(r *run) string { return "payment charge " + r.order })},
		{"late payment with a timestamp", diverged, buildLateCharge(func(r *run) string { return fmt.Sprint("payment charge ", r.now.UnixMilli()) })},
	} {
		counts := countOutcomes(handler.handle, timedKillTime, rules{})
		for worse := handler.expectation + 1; worse <= wrong; worse++ {
			assert.Zero(t, counts[worse], "%s: %v", handler.name, counts)
		}
	}
}

// The payment could as well be the omitted call with another payload or provider.
func TestRerunMayOmitAnUnsentCallThatNoRecordedCallFollows(t *testing.T) {
	counts := countOutcomes(buildUnsentCall(func(r *run) bool { return r.runCount > 1 }), timedKillTime, rules{})
	require.Zero(t, counts[wrong])
	knownfailure.Expect(t, "a rerun diverges if its SDK times out before it has sent the last recorded call", func(t require.TestingT) {
		require.Zero(t, counts[diverged], "%v", counts)
	})
}
