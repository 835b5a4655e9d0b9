package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestGatewayFailsItsHealthCheckOnlyWhileItIsMuchLaterThanMostOthers(t *testing.T) {
	for name, test := range map[string]struct {
		// lateEvery is the period of the pings that take delay.
		lateEvery        int64
		delay            time.Duration
		peerCounts       []int
		isCutOff, isSlow bool
	}{
		"late alone":             {lateEvery: 2, delay: 2 * lateProbeDelay, peerCounts: []int{0, 1}, isSlow: true},
		"unanswered":             {lateEvery: 1, delay: time.Hour, peerCounts: []int{0}, isSlow: true},
		"rarely late":            {lateEvery: 5, delay: time.Hour, peerCounts: []int{0}},
		"in time":                {lateEvery: 1, delay: lateProbeDelay, peerCounts: []int{0}},
		"one store is slow":      {lateEvery: 3, delay: time.Hour, peerCounts: []int{16, 17}},
		"half of the others too": {lateEvery: 1, delay: time.Hour, peerCounts: []int{0, probeWindow}},
		"the only gateway":       {lateEvery: 1, delay: time.Hour},
		"cut off":                {lateEvery: 1, delay: time.Hour, peerCounts: []int{0}, isCutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pingCount atomic.Int64
				var hasRecovered atomic.Bool
				cutOff := &cutOffDetector{listLeaders: func() []string { return []string{"a", "b", "c"} }, ping: func(ctx context.Context, _ string) error {
					if pingCount.Add(1)%test.lateEvery == 0 && !hasRecovered.Load() {
						clock.Sleep(ctx, test.delay)
					}
					return ctx.Err()
				}}
				cutOff.isCutOff.Store(test.isCutOff)
				detector := &latenessDetector{cutOff: cutOff, readPeerCounts: func(context.Context) []int { return test.peerCounts }}
				go detector.run(t.Context())
				time.Sleep(comparisonInterval + probeInterval)
				require.NoError(t, detector.checkReady(), "one late second")
				time.Sleep(probeWindow * probeInterval)
				require.Equal(t, test.isSlow, detector.checkReady() != nil)
				hasRecovered.Store(true)
				time.Sleep((minLateProbeCount + 2) * probeInterval)
				require.NoError(t, detector.checkReady())
			})
		})
	}
}

// Pauses of 20 to 80 ms for 30% of the time delay a sixth of the pings, and 7% of the decisions beyond 50 ms.
func TestGatewayThatPausesForAThirdOfTheTimeFailsItsHealthCheck(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		var pingCount atomic.Int64
		cutOff := &cutOffDetector{listLeaders: func() []string { return []string{"a"} }, ping: func(ctx context.Context, _ string) error {
			if pingCount.Add(1)%6 == 0 {
				clock.Sleep(ctx, 2*lateProbeDelay)
			}
			return ctx.Err()
		}}
		detector := &latenessDetector{cutOff: cutOff, readPeerCounts: func(context.Context) []int { return []int{0, 0} }}
		go detector.run(t.Context())
		time.Sleep(time.Minute)
		err = detector.checkReady()
	})
	knownfailure.Expect(t, "a gateway whose pauses make some decisions late stays in its load balancer", func(t require.TestingT) { require.Error(t, err) })
}
