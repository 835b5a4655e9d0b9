package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// buildOrderWithASoldOutSeat holds seats with two workers, each of which calls store after a success. The first seat is sold out.
func buildOrderWithASoldOutSeat(durations []time.Duration, store func(*run)) func(*run) bool {
	return func(r *run) bool {
		if r.runCount == 1 {
			r.failingOperation = "refuse"
		}
		nextIndex := 0
		work := func() bool {
			for nextIndex < len(durations) {
				operation := map[bool]string{true: "refuse", false: "hold"}[nextIndex == 0]
				request := fmt.Sprint("seats ", operation, " ", r.order, nextIndex, " takes=", durations[nextIndex])
				if nextIndex++; r.call(request) {
					store(r)
				}
			}
			return true
		}
		return r.runWithTimeout(time.Hour, work, work) && chargeAndMail(r, "payment charge "+r.order+" takes=2s")
	}
}

// The first write after the failure is the other worker's, which a rerun with faster answers makes before the failure.
func TestWriteOfAnotherThreadAfterAFailureCausesNoDivergence(t *testing.T) {
	handle := buildOrderWithASoldOutSeat([]time.Duration{30 * tick, 20 * tick, 20 * tick}, func(r *run) { r.query("insert seat", tick) })
	counts := countOutcomes(handle, 5*time.Second, rules{})
	require.Zero(t, counts[failed]+counts[wrong], "%v", counts)
	knownfailure.Expect(t, "a rerun must make a write after the failure", func(t require.TestingT) {
		require.Zero(t, counts[diverged], "%v", counts)
	})
}

// payBesideAFailingCall sends the ticket just after another thread's call has failed. A rerun with a faster payment sends it earlier.
func payBesideAFailingCall(r *run, pay func() bool) (isPaid bool) {
	if r.runCount == 1 {
		r.failingOperation = "recommend"
	}
	r.runWithTimeout(time.Hour, func() bool {
		isPaid = pay()
		r.sleep(time.Second)
		return r.sendRequest(map[bool]string{true: "mailer mail " + r.order, false: "returns release seat-12"}[isPaid])
	}, func() bool {
		r.sleep(2600 * time.Millisecond)
		return r.call("offers recommend " + r.order + " takes=50ms")
	})
	r.sleep(time.Second)
	return isPaid
}

// A restart with the recorded delays of the answers would make the timer expire.
func TestRerunThatLacksTheWriteAfterAFailureMeetsNoTimer(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		return payBesideAFailingCall(r, func() bool {
			return r.runWithTimeout(2400*time.Millisecond, func() bool {
				if slices.ContainsFunc(r.entries, func(entry *wire.JournalEntry) bool { return entry.GetAnswer() != nil }) {
					r.sleep(time.Second)
				}
				return r.call("payment charge " + r.order + " takes=2s")
			})
		})
	}, 5*time.Second, rules{})
	require.Zero(t, counts[wrong], "%v", counts)
}

func TestReactionToTheTimeoutOfAWaitingCallRepeatsNoWrite(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		payBesideAFailingCall(r, func() bool { return r.call("payment charge " + r.order + " takes=2s") })
		return r.callWithTimeout("printer print "+r.order, time.Second) || !r.sendRequest("returns release seat-12")
	}, 5*time.Second, rules{})
	require.Zero(t, counts[wrong], "%v", counts)
	require.Positive(t, counts[diverged])
}

// The host cannot tell this release from the missing write of a slower thread.
func TestReactionToAnOpenTimerOnAWaitingCallRepeatsNoWrite(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		payBesideAFailingCall(r, func() bool { return r.call("payment charge " + r.order + " takes=2s") })
		return r.runWithTimeout(time.Second, func() bool { return r.call("printer print " + r.order) }) || !r.sendRequest("returns release seat-12")
	}, 5*time.Second, rules{})
	knownfailure.Expect(t, "any write after a failure stands for the recorded one", func(t require.TestingT) {
		require.Zero(t, counts[wrong], "%v", counts)
	})
}

// Only the first run gives up at the failure.
func TestRerunThatOmitsTheReleaseAfterAFailureConfirmsNothing(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		if r.runCount == 1 {
			r.failingOperation = "charge"
		}
		r.sendBytes()
		if !r.call("payment charge "+r.order+" takes=500ms") && r.runCount == 1 {
			r.sendRequest("returns release seat-12")
			r.sleep(time.Second)
			return false
		}
		return r.call("mailer mail " + r.order)
	}, shortKillTime, rules{})
	require.Zero(t, counts[wrong])
	require.Positive(t, counts[diverged])
}
