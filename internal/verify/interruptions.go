package verify

import (
	"time"

	"github.com/burst-runtime/burst/internal/store/dispatch"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// maxInterruptionCount leaves one attempt to succeed, and one for a rerun that is sent to a host as that fails.
	maxInterruptionCount = dispatch.DefaultMaxAttempts - 2
	// rerunInterval without a host's fault lets the slowest handler start again and finish.
	rerunInterval = 2 * longHold
)

// interruptionLimiter keeps the faults from using up an invocation's attempts, whose error would count as a wrong answer.
type interruptionLimiter struct {
	// count is the number of interruptions since the last rerunInterval without one.
	count            int
	lastRecoveryTime time.Duration
}

// countInterruptions returns how often a fault can end the runs of one invocation.
func countInterruptions(fault history.Fault) int {
	if !fault.HitsHosts() {
		return 0
	}
	switch fault.Action {
	case history.ActionPowerLoss:
		return 3
	case history.ActionFillDisk, history.ActionRollback:
		return 2
	default:
		return 1
	}
}

// getEarliestStart returns the time before which fault must not begin.
func (l *interruptionLimiter) getEarliestStart(fault history.Fault) time.Duration {
	if l.count+countInterruptions(fault) <= maxInterruptionCount {
		return 0
	}
	return l.lastRecoveryTime + rerunInterval
}

// addFault requires fault.Began and fault.Recovered.
func (l *interruptionLimiter) addFault(fault history.Fault) {
	if count := countInterruptions(fault); count > 0 {
		if fault.Began >= l.lastRecoveryTime+rerunInterval {
			l.count = 0
		}
		l.count, l.lastRecoveryTime = l.count+count, fault.Recovered
	}
}
