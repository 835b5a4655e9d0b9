package journal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// buildExpiredTimer has a payment that outlasts the handler, whose timer leaves the call open.
func buildExpiredTimer(compensate func(*run)) func(*run) bool {
	return func(r *run) bool {
		if r.failingOperation = ""; payWithOpenTimeout(r, "payment charge "+r.order+" takes=6s") {
			return r.sendRequest("mailer mail " + r.order)
		}
		compensate(r)
		return false
	}
}

func releaseWithUnevenLatency(r *run) {
	r.sendRequest("returns release seat-12 takes=" + r.drawLatency(2*tick, 44*tick).String())
	r.query("store the failure", 0)
}

func releaseBeforeColdQuery(r *run) {
	if r.call("returns release seat-12"); r.runCount > 1 {
		r.sleep(12 * tick)
		r.query("select the settings", 0)
	}
	r.call("support notify " + r.order)
	r.sleep(time.Second)
}

// payAfterAStepThatIsSlowInARerun releases the seat at less than half of the call's recorded age.
func payAfterAStepThatIsSlowInARerun(r *run) bool {
	if r.failingOperation = ""; r.runWithTimeout(2*time.Second, func() bool {
		if r.runCount > 1 {
			r.sleep(30 * tick)
		}
		return r.call("payment charge " + r.order + " takes=6s")
	}) {
		return r.sendRequest("mailer mail " + r.order)
	}
	r.sendRequest("returns release seat-12")
	return false
}

// withColdClient imports and connects a client before release in each rerun.
func withColdClient(release sender) func(*run) {
	return func(r *run) {
		if r.runCount > 1 {
			r.sleep(15 * tick)
			r.write("handshake")
		}
		release(r, "returns release seat-12")
		r.sleep(time.Second)
	}
}

// withColdQuery makes a query with the fingerprint of releaseLikeAQuery in a new sandbox.
func withColdQuery(handle func(*run) bool) func(*run) bool {
	return func(r *run) bool {
		if !r.hasConnection {
			r.query(secondQuery, 0)
		}
		return handle(r)
	}
}

// buildSteadyQueries has latencies that are the same in every run.
func buildSteadyQueries(latencies ...time.Duration) func(*run) bool {
	return func(r *run) bool {
		for _, latency := range latencies {
			r.query("select buyer", latency)
		}
		return true
	}
}

// payWithColdSDK loses 0.7 s before its timer in each rerun. In a first run, the SDK takes that long to send the call.
func payWithColdSDK(r *run) bool {
	var sendTime time.Duration
	if r.failingOperation = ""; r.runCount > 1 {
		r.sleep(14 * tick)
	} else if r.history.isEmpty() {
		sendTime = 14 * tick
	}
	if r.runWithTimeout(paymentTimeout, func() bool { r.sleep(sendTime); return r.call("payment charge " + r.order + " takes=6s") }) {
		return r.sendRequest("mailer mail " + r.order)
	}
	return !r.sendRequest("returns release seat-12")
}

// payAfterTwoEqualQueries has a timer over the second query, which is slow in the first run. In a rerun, the first one is.
func payAfterTwoEqualQueries(r *run) bool {
	r.failingOperation = ""
	firstLatency := time.Duration(min(r.runCount-1, 1)) * time.Second
	r.query("select seat", firstLatency)
	if r.runWithTimeout(2*time.Second, func() bool {
		r.query("select seat", time.Second-firstLatency)
		return r.call("payment charge " + r.order + " takes=6s")
	}) {
		return r.sendRequest("mailer mail " + r.order)
	}
	return !r.sendRequest("returns release seat-12")
}

var expiredTimerHandlers = []modelHandler{
	{"expired open timeout, release of uneven latency", failed, buildExpiredTimer(releaseWithUnevenLatency)},
	{"expired open timeout, release by a call before a cold query", failed, buildExpiredTimer(releaseBeforeColdQuery)},
	{"long timer after a cold query, release like that query", failed, withColdQuery(buildLongTimer(byCall, releaseLikeAQuery))},
	{"expired open timeout beside steady queries", failed, timedCheckout{nil, buildSteadyQueries(10*tick, 2*tick, 0), payWithOpenTimeout, "3s", byEgress, byEgress}.handle},
	{"expired open timeout beside a query of uneven latency", failed, func(r *run) bool {
		r.startThread(r, func() { buildQueries(0, 12*tick)(r) })
		return buildExpiredTimer(releaseWithUnevenLatency)(r)
	}},
	{"expired open timeout, cold SDK", failed, payWithColdSDK},
	{"expired long timer, slow query before it in a rerun", failed, payAfterTwoEqualQueries},
	{"expired long timer, slow step in a rerun", failed, payAfterAStepThatIsSlowInARerun},
	{"expired open timeout, cold client before the release", failed, buildExpiredTimer(withColdClient(byEgress))},
	{"expired open timeout, cold client before a release by a call", failed, buildExpiredTimer(withColdClient(byCall))},
}

func TestRerunRepeatsTheReleaseAfterAnExpiredTimer(t *testing.T) {
	t.Parallel()
	for _, handler := range expiredTimerHandlers {
		counts := countOutcomes(handler.handle, timedKillTime, rules{})
		t.Logf("%s: confirmed, failed, diverged and wrong: %v", handler.name, counts)
		assert.Positive(t, counts[failed], handler.name)
		for worse := handler.expectation + 1; worse <= wrong; worse++ {
			assert.Zero(t, counts[worse], "%s: %v", handler.name, counts)
		}
	}
}

// The release looks like the next query of the branch, whose last reply has arrived just before the timer.
func TestTimerJustAfterAConcurrentReplyIsReplayed(t *testing.T) {
	handler := timedCheckout{nil, buildSteadyQueries(10*tick, 8*tick), payWithOpenTimeout, "3s", byEgress, byEgress}
	counts := countOutcomes(handler.handle, timedKillTime, rules{})
	require.Zero(t, counts[diverged]+counts[wrong], "%v", counts)
}

// The callee outlasts both runs, so no answer is withheld. The rerun's first query is faster.
func TestRunThatEndsBesideARunningCallHasRepeatedItsEarlierWrite(t *testing.T) {
	executeRun := func(entries []*wire.JournalEntry, writeAge time.Duration) *Journal {
		j := New(entries)
		j.StartedAt, j.MayRecordV8 = time.Unix(1, 0), true
		_, err := j.BeginCall(&wire.JournalCall{Function: "audit", RequestHash: []byte("audit")}, nil, j.StartedAt)
		require.NoError(t, err)
		write, now := Write{Destination: "database:5432", ByteCount: 100}, j.StartedAt.Add(writeAge)
		require.True(t, j.AdmitWrite(write, now))
		j.BeginWrite(write, now)
		j.EndRun()
		return j
	}
	entries := executeRun(nil, time.Second).ListEntries()
	require.Len(t, entries, 2)
	rerun := executeRun(entries, tick)
	require.False(t, rerun.HasDiverged())
	require.False(t, rerun.MustEnd())
}
