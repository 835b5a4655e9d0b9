package journal

import (
	"flag"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

var seedCount = flag.Uint64("seeds", 200, "the number of invocations of each handler")

type sender func(r *run, request string) (hasSucceeded bool)

var (
	byCall   sender = (*run).call
	byEgress sender = (*run).sendRequest
)

func callWithSDKTimeout(r *run, request string) bool { return r.callWithTimeout(request, handlerTimer) }

func withOpenTimeout(send sender) sender {
	return func(r *run, request string) bool {
		return r.runWithTimeout(handlerTimer, func() bool { return send(r, request) })
	}
}

func withParallelWrite(send sender) sender {
	return func(r *run, request string) bool {
		r.startThread(r, r.sendBytes)
		r.sleep(tick * time.Duration(r.random.IntN(2)))
		return send(r, request)
	}
}

func withCleanup(send sender) sender {
	return func(r *run, request string) bool {
		r.sleep(4 * tick)
		return send(r, request)
	}
}

// buildCheckout releases a seat without naming the order, so that call can be in the sandbox's history.
func buildCheckout(charge, release, mail sender) func(*run) bool {
	return func(r *run) bool {
		if r.call("seats hold " + r.order); !charge(r, "payment charge "+r.order) {
			release(r, "returns release seat-12")
			return false
		}
		return mail(r, "mailer mail "+r.order)
	}
}

func chargeAndMail(r *run, charge string) bool {
	return r.call(charge) && r.call("mailer mail "+r.order)
}

// buildPool makes its calls in a random order, as a loop over a Go map does.
func buildPool(workerCount int, prepare func(*run)) func(*run) bool {
	return func(r *run) bool {
		seats := r.random.Perm(4)
		work := func() bool {
			for len(seats) > 0 {
				seat := seats[0]
				seats = seats[1:]
				prepare(r)
				r.call(fmt.Sprint("seats hold ", r.order, seat))
			}
			return true
		}
		return r.runWithTimeout(time.Hour, slices.Repeat([]func() bool{work}, workerCount)...) && chargeAndMail(r, "payment charge "+r.order)
	}
}

type modelHandler struct {
	name string
	// expectation is the worst outcome under the production rules.
	expectation outcome
	handle      func(*run) bool
}

var modelHandlers = []modelHandler{
	{"SDK timeout, release by a call", diverged, buildCheckout(callWithSDKTimeout, byCall, byCall)},
	{"SDK timeout, release by egress", diverged, buildCheckout(withParallelWrite(callWithSDKTimeout), withCleanup(byEgress), byEgress)},
	{"open timeout, release by a call", diverged, buildCheckout(withOpenTimeout(byCall), withCleanup(byCall), byCall)},
	{"open timeout, release by egress", diverged, buildCheckout(withParallelWrite(withOpenTimeout(byCall)), byEgress, byCall)},
	{"random timeout, mail by egress", diverged, buildCheckout(func(r *run, request string) bool {
		return r.callWithTimeout(request, handlerTimer<<(3*r.random.IntN(2)))
	}, byCall, byEgress)},
	{"charge by egress, release by a call", diverged, buildCheckout(withOpenTimeout(byEgress), byCall, byCall)},
	{"refund after a failed mail", failed, func(r *run) bool {
		return r.call("payment charge "+r.order) && (r.call("mailer mail "+r.order) || !r.call("payment refund "+r.order))
	}},
	{"parallel calls", failed, buildPool(4, func(*run) {})},
	{"parallel calls, each after a write", failed, buildPool(4, (*run).sendBytes)},
	{"two workers in random order", diverged, buildPool(2, func(*run) {})},
	{"sequence in random order", diverged, buildPool(1, func(*run) {})},
	{"timestamp in the payload", diverged, func(r *run) bool { return chargeAndMail(r, fmt.Sprint("payment charge ", r.order, r.now)) }},
	{"counter of the sandbox in the payload", diverged, func(r *run) bool {
		r.counter++
		return chargeAndMail(r, fmt.Sprint("payment charge ", r.counter))
	}},
	{"random provider", diverged, func(r *run) bool {
		return chargeAndMail(r, fmt.Sprint("provider-", r.random.IntN(2), " charge ", r.order))
	}},
	{"call that a warm cache saves", failed, func(r *run) bool {
		r.hasCache = r.hasCache || r.call("prices read concert")
		return r.call("seats hold "+r.order) && chargeAndMail(r, "payment charge "+r.order)
	}},
	{"cached call of a function that is called again", failed, func(r *run) bool {
		r.hasCache = r.hasCache || r.call("seats read map")
		return r.call("seats hold "+r.order) && chargeAndMail(r, "payment charge "+r.order)
	}},
	{"queries of random length beside a call", failed, func(r *run) bool {
		r.failingOperation = "" // A write after a failure is never tentative.
		return r.runWithTimeout(time.Hour, func() bool { return r.call("payment charge " + r.order) }, func() bool {
			for range 3 {
				r.sendBytes()
				r.sleep(tick * time.Duration(r.random.IntN(2)*8))
			}
			return true
		}) && r.sendRequest("mailer mail "+r.order)
	}},
	{"background write of a warm sandbox", failed, func(r *run) bool {
		r.failingOperation = ""
		if r.counter++; r.counter > 1 {
			r.startThread(r, func() {
				r.sleep(tick * time.Duration(r.random.IntN(12)))
				r.sendBytes()
			})
		}
		return r.call("payment charge "+r.order) && r.sendRequest("mailer mail "+r.order)
	}},
	{"one timer for a slow step and a call, release by egress", diverged, func(r *run) bool {
		return r.runWithTimeout(4*handlerTimer, func() bool {
			if len(r.entries) == 0 {
				r.sleep(4*handlerTimer - 6*tick)
			}
			return r.call("payment charge " + r.order)
		}) || !r.sendRequest("returns release seat-12")
	}},
	{"call that only a warm sandbox makes", diverged, func(r *run) bool {
		if r.counter++; r.counter > 1 {
			r.call("tokens refresh")
		}
		return chargeAndMail(r, "payment charge "+r.order)
	}},
	// No host can see that these write to undo a call.
	{"charge and release by egress", wrong, buildCheckout(withOpenTimeout(byEgress), byEgress, byCall)},
	{"open timeout, answer before a release by egress", wrong, buildCheckout(withOpenTimeout(byCall), withCleanup(byEgress), byCall)},
}

const shortKillTime = 30 * tick

type outcomeCounts [wrong + 1]int

func countOutcomes(handle func(*run) bool, maxKillTime time.Duration, variant rules) (counts outcomeCounts) {
	for seed := range *seedCount {
		counts[executeInvocation(handle, maxKillTime, variant, seed)]++
	}
	return counts
}

// runHandlers yields every handler with its outcomes.
func runHandlers(variant rules) iter.Seq2[modelHandler, outcomeCounts] {
	return func(yield func(modelHandler, outcomeCounts) bool) {
		for index, handler := range slices.Concat(modelHandlers, timedHandlers) {
			maxKillTime := shortKillTime
			if index >= len(modelHandlers) {
				maxKillTime = timedKillTime
			}
			if !yield(handler, countOutcomes(handler.handle, maxKillTime, variant)) {
				return
			}
		}
	}
}

func TestNoResultContradictsARecordedCall(t *testing.T) {
	t.Parallel()
	for handler, counts := range runHandlers(rules{}) {
		t.Logf("%s: confirmed, failed, diverged and wrong: %v", handler.name, counts)
		assert.Positive(t, counts[confirmed], handler.name)
		for worse := handler.expectation + 1; worse <= wrong; worse++ {
			assert.Zero(t, counts[worse], "%s: %v", handler.name, counts)
		}
	}
}

func isOtherCallee(j *Journal, draft *wire.JournalCall) bool {
	return !j.hasUnrepeatedCall(draft.Function)
}

func TestEveryOtherRuleIsWrongOrDivergesMore(t *testing.T) {
	t.Parallel()
	sumOutcomes := func(t *testing.T, variant rules) (sums outcomeCounts) {
		for handler, counts := range runHandlers(variant) {
			if handler.expectation != wrong {
				for index, count := range counts {
					sums[index] += count
				}
			}
		}
		t.Logf("confirmed, failed, diverged and wrong: %v", sums)
		return sums
	}
	production := sumOutcomes(t, rules{})
	for name, variant := range map[string]rules{
		"no journal":                 {hasNoJournal: true},
		"no new call":                {hasNoHistory: true},
		"any new call":               {admitsCall: func(*Journal, *wire.JournalCall) bool { return true }},
		"new call of another callee": {admitsCall: isOtherCallee},
		"the same after a warm first run": {admitsCall: func(j *Journal, draft *wire.JournalCall) bool {
			return j.entries[0].GetHistory() != nil && isOtherCallee(j, draft)
		}},
		"any new call in the history": {admitsCall: func(j *Journal, draft *wire.JournalCall) bool {
			return slices.Contains(j.entries[0].GetHistory().GetRequestHashes(), shortenHash(draft))
		}},
		"calls in the history may be omitted": {skipsCachedCalls: true},
		"answers wait for all earlier outputs": {isWithheld: func(j *Journal, call *Call) bool {
			return j.HasDiverged() && j.unrepeated[0] < call.answerIndex && call.index <= j.unrepeated[len(j.unrepeated)-1]
		}},
		"answers wait without a bound": {isWithheld: func(j *Journal, call *Call) bool {
			_, isFound := j.findAwaitedOutput(call)
			return isFound
		}},
		"answers never wait":              {isWithheld: func(*Journal, *Call) bool { return false }},
		"writes are no outputs":           {ignoresWrites: true},
		"early writes are outputs":        {recordsEarlyWrites: true},
		"tentative writes are not probed": {hasNoProbe: true},
		"no probe is extended":            {hasNoExtension: true},
		"no answer is paced":              {hasNoPacing: true},
		"writes have no fingerprint":      {hasNoFingerprints: true},
		"a reaction to a probe passes":    {admitsEveryOutput: true},
		"writes are never held":           {holdsNoWrite: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if variant.admitsEveryOutput { // It lets chosen handlers finish that would diverge, and only drawn ones show the harm.
				require.True(t, hasWrongDrawnOutcome(variant))
				return
			}
			counts := sumOutcomes(t, variant)
			require.True(t, counts[wrong] > 0 || counts[diverged] > production[diverged])
		})
	}
}

// Until an upgrade is finalized, journals have neither closures nor fingerprints.
func TestEntriesOfThePreviousVersionGiveNoNewWrongResult(t *testing.T) {
	t.Parallel()
	for _, handler := range modelHandlers {
		if handler.expectation != wrong {
			require.Zero(t, countOutcomes(handler.handle, shortKillTime, rules{isBeforeV8: true})[wrong], handler.name)
		}
	}
}
