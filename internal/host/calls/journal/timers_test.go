package journal

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// The handlers of this file have timers of their own, and a database whose latency differs between runs.

const secondQuery = "select the address"

const paymentTimeout, timedKillTime = time.Second, 80 * tick

func payWithSDKTimeout(r *run, request string) bool {
	return r.callWithTimeout(request, paymentTimeout)
}

func payWithOpenTimeout(r *run, request string) bool {
	return r.runWithTimeout(paymentTimeout, func() bool { return r.call(request) })
}

func payWithRetries(r *run, request string) bool {
	return r.callWithRetries(request, paymentTimeout, 5)
}

func (r *run) drawLatency(latencies ...time.Duration) time.Duration {
	return latencies[r.random.IntN(len(latencies))]
}

// buildQueries draws the latency of the first query in each run.
func buildQueries(latencies ...time.Duration) func(*run) bool {
	return func(r *run) bool {
		r.query("select buyer", r.drawLatency(latencies...))
		r.query(secondQuery, 0)
		return true
	}
}

// withSeatCall leaves the payment headStart to be recorded first.
func withSeatCall(queries func(*run) bool, headStart time.Duration) func(*run) bool {
	return func(r *run) bool {
		r.sleep(headStart)
		return queries(r) && r.call("seats hold "+r.order)
	}
}

// timedCheckout runs branch beside its payment. No operation fails.
type timedCheckout struct {
	prepare, branch func(*run) bool
	pay             sender
	paymentTime     string
	release, mail   sender
}

func (c timedCheckout) handle(r *run) bool {
	if r.failingOperation = ""; c.prepare != nil {
		c.prepare(r)
	}
	isPaid := false
	r.runWithTimeout(time.Hour, func() bool { return c.branch == nil || c.branch(r) }, func() bool {
		if isPaid = c.pay(r, "payment charge "+r.order+" takes="+c.paymentTime); !isPaid {
			c.release(r, "returns release seat-12")
		}
		return true
	})
	if isPaid {
		c.mail(r, "mailer mail "+r.order)
		r.query("store the order", time.Second)
	}
	return isPaid
}

// withColdStart delays task in a new sandbox, as imports do.
func withColdStart(task func(*run) bool) func(*run) bool {
	return func(r *run) bool {
		if !r.hasConnection {
			r.sleep(tick * time.Duration(r.random.IntN(20)))
		}
		return task(r)
	}
}

func sendMetricsIfWarm(r *run) bool {
	if r.counter++; r.counter > 1 {
		r.sleep(6 * tick)
		r.write("metrics")
	}
	return true
}

func withParallelCalls(task func(*run) bool) func(*run) bool {
	return func(r *run) bool {
		return r.runWithTimeout(time.Hour, func() bool { return task(r) }, func() bool {
			return r.call("prices read "+r.order+" takes=400ms") && r.call("taxes read "+r.order)
		})
	}
}

// releaseLikeAQuery has the fingerprint of the second query, as the first writes of two TLS connections to one server do.
func releaseLikeAQuery(r *run, request string) bool {
	r.write(secondQuery)
	return r.sendRequest(request)
}

func holdSlowly(r *run) bool { return r.call("lock hold " + r.order + " takes=1500ms") }

func callOptionalFunction(r *run) bool {
	return r.callWithTimeout("recommend read "+r.order+" takes=1s", handlerTimer)
}

// buildLongTimer has one timer for a step and its payment. The step is slow in some first runs, and the timer then fires during the call.
func buildLongTimer(pay, release sender) func(*run) bool {
	return func(r *run) bool {
		r.failingOperation = ""
		if r.runWithTimeout(2*time.Second, func() bool {
			if r.query("select seat", 0); r.runCount == 1 {
				r.sleep(r.drawLatency(0, 1700*time.Millisecond))
			}
			return pay(r, "payment charge "+r.order+" takes=500ms")
		}) {
			return r.sendRequest("mailer mail " + r.order)
		}
		release(r, "returns release seat-12")
		r.sleep(time.Second)
		return false
	}
}

var (
	fastQueries   = buildQueries(0, 6*tick)
	unevenQueries = buildQueries(0, 6*tick, 30*tick, 60*tick)
)

var timedHandlers = []modelHandler{
	// The payment is always in time, so only the platform can make these fail.
	{"SDK timeout beside queries, mail by a call", confirmed, timedCheckout{nil, unevenQueries, payWithSDKTimeout, "500ms", byEgress, byCall}.handle},
	{"SDK timeout beside queries, mail by egress", confirmed, timedCheckout{nil, unevenQueries, payWithSDKTimeout, "500ms", byEgress, byEgress}.handle},
	{"SDK timeout beside queries, release by a call", confirmed, timedCheckout{nil, unevenQueries, payWithSDKTimeout, "500ms", byCall, byCall}.handle},
	{"open timeout beside queries", confirmed, timedCheckout{nil, unevenQueries, payWithOpenTimeout, "500ms", byEgress, byCall}.handle},
	{"open timeout beside queries, release like a query", confirmed, timedCheckout{nil, unevenQueries, payWithOpenTimeout, "500ms", releaseLikeAQuery, byCall}.handle},
	{"open timeout beside queries, release by a call", confirmed, timedCheckout{nil, unevenQueries, payWithOpenTimeout, "500ms", byCall, byCall}.handle},
	{"SDK timeout beside queries, after a slow call", confirmed, timedCheckout{holdSlowly, fastQueries, payWithSDKTimeout, "500ms", byEgress, byCall}.handle},
	{"open timeout beside queries, after a slow call", confirmed, timedCheckout{holdSlowly, fastQueries, payWithOpenTimeout, "500ms", byEgress, byCall}.handle},
	{"SDK timeout beside uneven queries, after a slow call", confirmed, timedCheckout{holdSlowly, unevenQueries, payWithSDKTimeout, "500ms", byEgress, byCall}.handle},
	{"open timeout beside uneven queries, after a slow call", confirmed, timedCheckout{holdSlowly, unevenQueries, payWithOpenTimeout, "500ms", byEgress, byCall}.handle},
	{"no timeout beside uneven queries, after a slow call", confirmed, timedCheckout{holdSlowly, unevenQueries, byCall, "500ms", byEgress, byCall}.handle},
	{"no timeout beside cold queries", confirmed, timedCheckout{nil, withColdStart(fastQueries), byCall, "1s", byEgress, byCall}.handle},
	{"no timeout beside cold queries and calls, after a slow call", confirmed, timedCheckout{holdSlowly, withParallelCalls(withColdStart(fastQueries)), byCall, "1s", byEgress, byCall}.handle},
	{"no timeout beside uneven queries and calls, after a slow call", confirmed, timedCheckout{holdSlowly, withParallelCalls(unevenQueries), byCall, "1s", byEgress, byCall}.handle},
	{"cold queries and a call beside calls", confirmed, timedCheckout{holdSlowly, withParallelCalls(withColdStart(withSeatCall(fastQueries, 0))), byCall, "1s", byEgress, byCall}.handle},
	{"open timeout beside metrics", confirmed, timedCheckout{nil, sendMetricsIfWarm, payWithOpenTimeout, "500ms", byEgress, byCall}.handle},
	{"queries and a call beside a call", confirmed, timedCheckout{nil, withSeatCall(unevenQueries, 2*tick), byCall, "1s", byEgress, byEgress}.handle},
	{"queries and a call beside an SDK timeout", confirmed, timedCheckout{nil, withSeatCall(unevenQueries, 2*tick), payWithSDKTimeout, "500ms", byEgress, byEgress}.handle},
	{"queries and a call beside an open timeout", confirmed, timedCheckout{nil, withSeatCall(unevenQueries, 2*tick), payWithOpenTimeout, "500ms", byEgress, byEgress}.handle},
	{"queries and a call beside an SDK's retries", confirmed, timedCheckout{nil, withSeatCall(unevenQueries, 2*tick), payWithRetries, "2500ms", byEgress, byEgress}.handle},
	{"optional call that times out, then a query", confirmed, timedCheckout{func(r *run) bool {
		callOptionalFunction(r)
		return fastQueries(r)
	}, nil, byCall, "2s", byEgress, byEgress}.handle},
	{"optional call that times out, then the payment", confirmed, timedCheckout{callOptionalFunction, nil, byCall, "2s", byEgress, byEgress}.handle},
	{"optional call that times out beside queries", confirmed, timedCheckout{func(r *run) bool {
		return r.runWithTimeout(time.Hour, func() bool { return callOptionalFunction(r) }, func() bool { return buildQueries(0, 6*tick, 14*tick)(r) })
	}, nil, byCall, "1s", byEgress, byCall}.handle},
	// These release the seat in some first runs, and a rerun must not confirm it.
	{"exhausted retries beside queries", failed, timedCheckout{nil, fastQueries, func(r *run, request string) bool {
		return r.callWithRetries(request, handlerTimer, 2)
	}, "3s", byEgress, byEgress}.handle},
	{"expired open timeout beside metrics, release by a call", failed, timedCheckout{nil, sendMetricsIfWarm, payWithOpenTimeout, "3s", byCall, byEgress}.handle},
	{"expired open timeout beside queries", failed, timedCheckout{nil, fastQueries, payWithOpenTimeout, "3s", byEgress, byEgress}.handle},
	{"expired SDK timeout beside queries", failed, timedCheckout{nil, unevenQueries, payWithSDKTimeout, "3s", byEgress, byEgress}.handle},
	{"long timer, release by egress", failed, buildLongTimer(byCall, byEgress)},
	{"long timer, release by a call", failed, buildLongTimer(byCall, byCall)},
	// The shorter timer ends the probe for the longer one, so the replay cannot tell.
	{"long timer around an SDK timeout", diverged, buildLongTimer(payWithSDKTimeout, byEgress)},
	{"long timer around an SDK timeout, release by a call", diverged, buildLongTimer(payWithSDKTimeout, byCall)},
	// The payment is a new call, and waits for the slow branch to repeat its recorded one.
	{"open timeout on a call that follows a recorded one", diverged, timedCheckout{nil, withSeatCall(unevenQueries, 0), payWithOpenTimeout, "500ms", byEgress, byEgress}.handle},
}

// The rerun is ahead by the slow call, and never makes the write. A probe that made up for that would outlast the timer.
func TestProbeForAWriteOfAWarmSandboxCausesNoRelease(t *testing.T) {
	counts := countOutcomes(timedCheckout{holdSlowly, sendMetricsIfWarm, payWithOpenTimeout, "500ms", byEgress, byCall}.handle, timedKillTime, rules{})
	require.Equal(t, outcomeCounts{confirmed: int(*seedCount)}, counts)
}

// countOutcomesAfterDelay has a timer that covers delayStep, which must take 1.7 s in each rerun, and a payment beside a query.
func countOutcomesAfterDelay(delayStep func(*run, time.Duration)) outcomeCounts {
	return countOutcomes(func(r *run) bool {
		r.failingOperation = ""
		if !r.runWithTimeout(2*time.Second, func() bool {
			delayStep(r, time.Duration(min(r.runCount-1, 1))*34*tick)
			r.startThread(r, func() { buildSteadyQueries(10*tick, 0)(r) })
			return r.call("payment charge " + r.order + " takes=600ms")
		}) {
			return !r.sendRequest("returns release seat-12")
		}
		r.sendRequest("mailer mail " + r.order)
		r.sleep(time.Second)
		return true
	}, timedKillTime, rules{})
}

func TestProbeAfterAQueryThatIsSlowOnceCausesNoRelease(t *testing.T) {
	counts := countOutcomesAfterDelay(func(r *run, delay time.Duration) {
		if r.runCount != 2 || !slices.ContainsFunc(r.entries, func(entry *wire.JournalEntry) bool { return entry.GetAnswer() != nil }) {
			delay = 0
		}
		r.query("select seat", delay)
	})
	require.Equal(t, outcomeCounts{confirmed: int(*seedCount)}, counts)
}

func TestSlowerQueryMakesNoHandlerWithoutATimerDiverge(t *testing.T) {
	slowerQuery := func(r *run) bool { return buildSteadyQueries(time.Duration(min(r.runCount-1, 1)) * time.Second)(r) }
	counts := countOutcomes(timedCheckout{slowerQuery, queryWithRandomLength, byCall, "600ms", byEgress, byCall}.handle, timedKillTime, rules{})
	require.Equal(t, outcomeCounts{confirmed: int(*seedCount)}, counts)
}

// The host cannot tell this from the handler of TestSlowerRerunRepeatsAReleaseThatHasFollowedAReply. A query that stays slow has the same effect.
func TestProbeAfterASlowerComputationCausesNoRelease(t *testing.T) {
	counts := countOutcomesAfterDelay((*run).sleep)
	knownfailure.Expect(t, "a rerun that computes for longer can run into a timer that the first run has met", func(t require.TestingT) {
		require.Zero(t, counts[wrong], "%v", counts)
	})
}

// The handler acts on its expired timer only once a query beside the payment has returned.
func TestSlowerRerunRepeatsAReleaseThatHasFollowedAReply(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		if r.failingOperation = ""; r.runCount > 1 {
			r.sleep(1500 * time.Millisecond)
		}
		isPaid := false
		r.runWithTimeout(time.Hour, func() bool { return buildSteadyQueries(24 * tick)(r) }, func() bool {
			isPaid = payWithOpenTimeout(r, "payment charge "+r.order+" takes=2s")
			return true
		})
		r.sendRequest(map[bool]string{true: "mailer mail " + r.order, false: "returns release seat-12 takes=1s"}[isPaid])
		r.query("store the order", time.Second)
		return isPaid
	}, timedKillTime, rules{})
	require.Zero(t, counts[wrong], "%v", counts)
}

// The first run's last poll follows a sleep and just precedes the payment, like a release whose cold SDK has yet to send its call.
func TestRerunThatPollsLessGetsItsAnswerAtOnce(t *testing.T) {
	counts := countOutcomes(timedCheckout{func(r *run) bool {
		if r.query("poll", 0); r.runCount == 1 {
			r.sleep(2 * time.Second)
			r.query("poll", 0)
		}
		return true
	}, nil, payWithOpenTimeout, "300ms", byEgress, byEgress}.handle, timedKillTime, rules{})
	require.Equal(t, outcomeCounts{confirmed: int(*seedCount)}, counts)
}

// A faster rerun lacks the writes of a timer that has begun before its slow query, so its extension outlasts the payment's timer.
func TestExtensionPassesNoReleaseThatResemblesOtherWrites(t *testing.T) {
	for name, interval := range map[string]time.Duration{"one warning": 34 * tick, "heartbeats": 5 * tick} {
		counts := countOutcomes(func(r *run) bool {
			r.failingOperation = ""
			isDone := false
			r.startThread(r, func() {
				for r.sleep(interval); !isDone; r.sleep(interval) {
					r.write("still waiting")
				}
			})
			r.query("select seat", time.Duration(2-min(r.runCount, 2))*30*tick)
			isPaid := payWithOpenTimeout(r, "payment charge "+r.order+" takes=700ms")
			isDone = true
			r.query("begin", 0)
			r.sendRequest(map[bool]string{true: "mailer mail " + r.order, false: "returns release seat-12"}[isPaid])
			r.sleep(time.Second)
			return isPaid
		}, timedKillTime, rules{})
		require.Zero(t, counts[wrong], "%s: %v", name, counts)
	}
}
