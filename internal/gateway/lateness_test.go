package gateway

import (
	"context"
	"math/rand/v2"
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
				time.Sleep(5 * time.Second)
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
	require.Error(t, err)
}

// Two gateways probe a paused store until each learns of its successor, one of them 2 s later.
func TestPeerThatRecoversFirstFromAPausedStoreFailsNoOtherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detectors [2]*latenessDetector
		for index := range detectors {
			failoverTime := time.Now().Add(time.Duration(5+2*index) * time.Second)
			cutOff := &cutOffDetector{listLeaders: func() []string { return []string{"a", "b", "paused"} }, ping: func(ctx context.Context, leader string) error {
				if leader == "paused" && time.Now().Before(failoverTime) {
					<-ctx.Done()
				}
				return ctx.Err()
			}}
			detectors[index] = &latenessDetector{cutOff: cutOff, readPeerCounts: func(context.Context) []int {
				return []int{int(detectors[1-index].windowLateCount.Load())}
			}}
		}
		for _, detector := range detectors {
			go detector.run(t.Context())
		}
		for range 2 * probeWindow {
			time.Sleep(probeInterval)
			for _, detector := range detectors {
				require.NoError(t, detector.checkReady())
			}
		}
	})
}

// measureFleet runs gateways whose probes are late at random, each by its share, for 20 minutes. It returns the share of the
// time in which each has failed its health check.
func measureFleet(t *testing.T, lateShares ...float64) []float64 {
	const sampleCount = 1200
	failedShares := make([]float64, len(lateShares))
	synctest.Test(t, func(t *testing.T) {
		detectors := make([]*latenessDetector, len(lateShares))
		for index, lateShare := range lateShares {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			cutOff := &cutOffDetector{listLeaders: func() []string { return []string{"a"} }, ping: func(ctx context.Context, _ string) error {
				if random.Float64() < lateShare {
					clock.Sleep(ctx, 2*lateProbeDelay)
				}
				return ctx.Err()
			}}
			detectors[index] = &latenessDetector{cutOff: cutOff, readPeerCounts: func(context.Context) (counts []int) {
				for _, peer := range detectors {
					if peer != detectors[index] {
						counts = append(counts, int(peer.windowLateCount.Load()))
					}
				}
				return counts
			}}
		}
		for _, detector := range detectors {
			go detector.run(t.Context())
		}
		time.Sleep(lateProbeDelay) // No probe or comparison has the instant of a sample.
		for range sampleCount {
			time.Sleep(time.Second)
			failedCount := 0
			for index, detector := range detectors {
				if detector.checkReady() != nil {
					failedCount++
					failedShares[index] += 1.0 / sampleCount
				}
			}
			require.LessOrEqual(t, 2*failedCount, len(detectors))
		}
	})
	return failedShares
}

func TestOnlyAMinorityOfMuchLaterGatewaysLeavesTheLoadBalancer(t *testing.T) {
	shares := measureFleet(t, 1.0/6, 0.005, 0.005)
	require.Greater(t, shares[0], 0.9)
	require.Equal(t, []float64{0, 0}, shares[1:])
	shares = measureFleet(t, 1.0/6, 1.0/6, 0)
	require.InDeltaSlice(t, []float64{0, 0, 0}, shares, 0.005, "most are slow")
	require.Zero(t, measureFleet(t, 0.03, 0, 0)[0], "rarely late")
	for _, lateShare := range []float64{0.03, 0.06, 0.1, 1.0 / 6, 0.5} {
		shares = measureFleet(t, lateShare, lateShare)
		require.Less(t, shares[0]+shares[1], 0.005, "all have a share of %v", lateShare)
	}
}
