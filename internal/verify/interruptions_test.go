package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/verify/history"
)

func TestFaultsLeaveASlowHandlerAnAttempt(t *testing.T) {
	for seed := range uint64(50) {
		var limiter interruptionLimiter
		var now, lastInterruptionTime time.Duration
		failedAttemptCount := 0
		for _, fault := range planFaults(seed, 100, []string{"all:kill", "all:power-loss", "host:fill-disk", "host:pause", "store:kill"}, nil) {
			fault.Began = max(now+faultInterval, limiter.getEarliestStart(fault.Fault))
			if fault.Role == "store" {
				require.Equal(t, now+faultInterval, fault.Began)
			} else {
				if fault.Began-lastInterruptionTime >= rerunInterval {
					failedAttemptCount = 0
				}
				failedAttemptCount += map[string]int{history.ActionPowerLoss: 2, history.ActionFillDisk: 1}[fault.Action] + 1
				lastInterruptionTime = fault.Began + fault.duration
			}
			require.LessOrEqual(t, failedAttemptCount, maxInterruptionCount, "seed %d", seed)
			now = fault.Began + fault.duration
			fault.Recovered = now
			limiter.addFault(fault.Fault)
		}
	}
}
