package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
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
