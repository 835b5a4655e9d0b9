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

func TestGatewayIsCutOffExactlyWhileNoLeaderAnswers(t *testing.T) {
	type network struct {
		leaders []string
		// Only replier replies to invocations, and only pingable answers a ping, after pingDelay.
		replier, pingable string
		pingDelay         time.Duration
	}
	both := []string{"near", "far"}
	for name, test := range map[string]struct {
		network
		isCutOff bool
	}{
		"idle":                          {network{leaders: both, pingable: "far"}, false},
		"idle and slow":                 {network{leaders: both, pingable: "far", pingDelay: 120 * time.Millisecond}, false},
		"overloaded":                    {network{leaders: both, replier: "far"}, false},
		"isolated":                      {network{leaders: both}, true},
		"in a minority with one store":  {network{leaders: []string{"far"}, replier: "near", pingable: "near"}, true},
		"no store claims to lead shard": {network{replier: "near", pingable: "near"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				healthy := &network{leaders: both, pingable: "near"}
				var current atomic.Pointer[network]
				current.Store(healthy)
				detector := &cutOffDetector{
					listLeaders: func() []string { return current.Load().leaders },
					hasReplied:  func(address string) bool { return address == current.Load().replier },
					ping: func(ctx context.Context, address string) error {
						for address != current.Load().pingable && clock.Sleep(ctx, time.Millisecond) {
						}
						clock.Sleep(ctx, current.Load().pingDelay)
						return ctx.Err()
					},
				}
				go detector.run(t.Context())
				time.Sleep(time.Second + time.Millisecond)
				current.Store(&test.network)
				for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 10 * time.Millisecond {
					if !test.isCutOff || elapsed >= 300*time.Millisecond {
						require.Equal(t, test.isCutOff, detector.checkReady() != nil, "after %v", elapsed)
					}
					time.Sleep(10 * time.Millisecond)
				}
				current.Store(healthy)
				time.Sleep(3 * cutOffTickInterval)
				require.NoError(t, detector.checkReady())
			})
		})
	}
}

// The zone's store answers, and gives up its claim once its own failure timeout has passed.
func TestGatewayBesideAStoreWithoutAQuorumIsCutOffWithinThePromise(t *testing.T) {
	const storeFailureTimeout = 140 * time.Millisecond
	var readinessErr error
	synctest.Test(t, func(t *testing.T) {
		cutTime := time.Now().Add(time.Second + time.Millisecond)
		detector := &cutOffDetector{
			listLeaders: func() []string {
				if time.Since(cutTime) >= storeFailureTimeout {
					return nil
				}
				return []string{"store"}
			},
			hasReplied: func(string) bool { return true },
		}
		go detector.run(t.Context())
		time.Sleep(time.Until(cutTime) + 300*time.Millisecond)
		readinessErr = detector.checkReady()
		time.Sleep(200 * time.Millisecond)
		require.Error(t, detector.checkReady())
	})
	knownfailure.Expect(t, "a gateway that is cut off with a store fails its health check late", func(t require.TestingT) { require.Error(t, readinessErr) })
}
