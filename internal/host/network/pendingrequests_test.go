package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestWaitDuration(t *testing.T) {
	const step, second = 50 * time.Millisecond, time.Second
	matchNone := func(time.Duration) bool { return false }
	matchTime := func(at time.Duration) func(time.Duration) bool {
		return func(now time.Duration) bool { return now == at }
	}
	matchPeriod := func(period, offset time.Duration) func(time.Duration) bool {
		return func(now time.Duration) bool { return now%period == offset }
	}
	for name, test := range map[string]struct {
		hasRequest, hasReply            func(now time.Duration) bool
		connectedAt, closedAt, expected time.Duration
	}{
		"idle":               {matchNone, matchNone, 0, time.Hour, quietPeriod},
		"slow reply":         {matchTime(0), matchTime(4 * second), 0, time.Hour, 4*second + quietPeriod},
		"closed":             {matchTime(0), matchNone, 0, second, second + connectGracePeriod},
		"slow connect":       {matchNone, matchNone, 3 * second, time.Hour, 3*second + quietPeriod},
		"unreachable server": {matchNone, matchNone, time.Hour, time.Hour, activityTimeout},
		"long poll":          {matchTime(0), matchNone, 0, time.Hour, replyTimeout},
		"log stream":         {matchPeriod(step, 0), matchNone, 0, time.Hour, activityTimeout},
		"heartbeat":          {matchPeriod(second, 0), matchPeriod(second, second/2), 0, time.Hour, activityTimeout + second/2},
		"endless requests":   {matchPeriod(second, 0), matchPeriod(second, 0), 0, time.Hour, requestWaitTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			var waiter RequestWaiter
			var traffic trafficRecorder
			for c := new(connection); waiter.elapsedTime < time.Minute; waiter.elapsedTime += step {
				now := waiter.elapsedTime
				if test.hasReply(now) {
					traffic.recordReply()
				}
				if test.hasRequest(now) {
					traffic.recordRequest()
				}
				sample := trafficSample{isConnecting: now < test.connectedAt}
				if now >= test.closedAt {
					sample.endedCount = 1
				} else if !sample.isConnecting {
					sample.states = map[*connection]trafficState{c: traffic.getState()}
				}
				if !waiter.observeSample(sample) {
					break
				}
			}
			require.Equal(t, test.expected, waiter.elapsedTime)
		})
	}
}
