package journal

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// payAfterSendTime has an SDK that takes firstSendTime or rerunSendTime to send the payment, within a timer that leaves it open.
func payAfterSendTime(firstSendTime, rerunSendTime time.Duration) sender {
	return func(r *run, request string) bool {
		sendTime := rerunSendTime
		if r.runCount == 1 {
			sendTime = firstSendTime
		}
		return r.runWithTimeout(paymentTimeout, func() bool { r.sleep(sendTime); return r.call(request) })
	}
}

func TestTimerThatExpiresAsItsCallIsSentIsReplayed(t *testing.T) {
	wrongCount := 0
	for _, sendTime := range []time.Duration{paymentTimeout, paymentTimeout + 3*tick} {
		for _, release := range []sender{byEgress, byCall} {
			handler := timedCheckout{nil, nil, payAfterSendTime(sendTime, 0), "3s", func(r *run, request string) bool {
				release(r, request)
				r.sleep(time.Second)
				return true
			}, byEgress}
			counts := countOutcomes(func(r *run) bool {
				// Nothing shows a release whose run is lost before the entry of its payment.
				if r.runCount == 2 && !slices.ContainsFunc(r.journal.ListCalls(), func(call *Call) bool { return call.Function == "payment" }) {
					clear(r.effects)
				}
				return handler.handle(r)
			}, timedKillTime, rules{})
			wrongCount += counts[wrong]
		}
	}
	knownfailure.Expect(t, "a write before its call, or in that call's first 0.1 s, is not recorded", func(t require.TestingT) {
		require.Zero(t, wrongCount)
	})
}

// Only a warm first run writes its metrics, so they could have been a release. The rerun's timer expires while it waits for them.
func TestSlowerRerunThatLacksAWriteWithoutAnInputCausesNoRelease(t *testing.T) {
	handler := timedCheckout{nil, sendMetricsIfWarm, payAfterSendTime(0, 15*tick), "600ms", byEgress, byEgress}
	counts := countOutcomes(handler.handle, timedKillTime, rules{})
	knownfailure.Expect(t, "a slower rerun can meet a timer while it waits for a write that no reply has caused", func(t require.TestingT) {
		require.Zero(t, counts[wrong], "%v", counts)
	})
}

// The rerun is behind, and the answer has come just after the timer. The write alone looks like the reply to an input.
func TestReleaseAfterAGreetingOfItsServerIsReplayed(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		if r.failingOperation = ""; r.runCount > 1 {
			r.sleep(time.Second)
		}
		if payWithOpenTimeout(r, "payment charge "+r.order+" takes=1500ms") {
			return r.sendRequest("mailer mail " + r.order)
		}
		r.write("")
		r.sleep(tick)
		r.receiveReply()
		r.sendRequest("returns release seat-12 takes=1s")
		r.query("store the failure", time.Second)
		return false
	}, timedKillTime, rules{})
	require.Zero(t, counts[wrong]+counts[diverged], "%v", counts)
}

func TestDrawnHandlersWithAColdSDKNeverConfirmAReleasedSeat(t *testing.T) {
	t.Parallel()
	counts, wrongCount := countDrawnOutcomes(drawHandlerWithColdSDK, rules{})
	for group, groupCounts := range counts {
		if wrongCount += groupCounts[wrong]; strings.HasPrefix(group, "no timer") {
			assert.Zero(t, groupCounts[failed]+groupCounts[wrong], group)
		}
	}
	t.Logf("wrong: %d of %d", wrongCount, 20**seedCount)
	assert.Less(t, wrongCount, int(*seedCount))
	knownfailure.Expect(t, "a timer that leaves its call open is invisible if its first output comes after the answer, or looks like a recorded one", func(t require.TestingT) {
		require.Zero(t, wrongCount)
	})
}

// After two lost hosts, the last run is ahead by the cold start of the second.
func TestSlowerRerunPassesProgressReportsOfOtherLengths(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		if r.failingOperation = ""; r.runCount > 1 {
			r.sleep(time.Second)
		}
		isAnswered := false
		r.startThread(r, func() {
			for r.sleep(5 * tick); !isAnswered; r.sleep(5 * tick) {
				r.write("progress" + strings.Repeat(" ", r.random.IntN(1000)))
			}
		})
		isAnswered = r.call("payment charge " + r.order + " takes=1s")
		r.sendRequest("mailer mail " + r.order + " takes=1s")
		return true
	}, timedKillTime, rules{})
	knownfailure.Expect(t, "a run without a timer diverges at an unrecorded write in an extension", func(t require.TestingT) {
		require.Equal(t, outcomeCounts{confirmed: int(*seedCount)}, counts)
	})
}
