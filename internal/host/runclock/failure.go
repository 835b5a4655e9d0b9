package runclock

import (
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
)

const (
	// MaxPageLoss bounds the extension of a timeout, so that a run on a host that pages this slowly moves to another.
	MaxPageLoss = time.Minute
	// maxBlockedTime frees the slot and the permit of a caller, which its callee may need.
	maxBlockedTime = time.Minute
	// MinFaultLoss applies to pauses and abandoned calls, which a healthy cluster does not have. minRoutineLoss applies to the
	// other waits, which every cold start and every busy host has.
	MinFaultLoss   = 20 * time.Millisecond
	minRoutineLoss = 100 * time.Millisecond
	// minLossAfterWrite replaces minRoutineLoss after a network write, where a rerun can confirm what that write has undone.
	minLossAfterWrite = 250 * time.Millisecond
	// A handler can watch its deadline, which no loss moves. One deadlineLossDivisor-th of its timeout is enough to fail it.
	deadlineLossDivisor = 10
	// finalAttempt bounds provisional failures. It is below the limit of attempts, so that a host that keeps losing time does
	// not turn a function's own timeout into Platform.AttemptsExhausted.
	finalAttempt = 5
)

// Loss is the time for which a run has waited for the platform, by cause.
type Loss struct {
	Pause, Pages, CPU, Network time.Duration
	Calls                      CallLoss
}

// GetTotal counts overlapping waits with different causes twice, which can only delay a timeout.
func (l Loss) GetTotal() time.Duration { return l.Pause + l.Pages + l.CPU + l.Network + l.Calls.Total }

// BuildReport leaves out all lost time, also beyond the limits of the run's own extension.
func (l Loss) BuildReport(elapsed time.Duration) Report {
	return Report{Elapsed: elapsed, Progress: max(elapsed-l.GetTotal(), 0), Unknown: l.Calls.Unknown}
}

// IsBlocked reports whether a caller must give up its sandbox until its calls are answered.
func (l CallLoss) IsBlocked(elapsed, timeout time.Duration) bool {
	return l.Blocked >= maxBlockedTime && elapsed >= timeout+maxBlockedTime
}

// Failure describes a run that has ended with a function error.
type Failure struct {
	Loss
	// ThreadDelay is that of cpuwait.Meter.
	ThreadDelay time.Duration
	Timeout     time.Duration
	// IsTimeout is set if the run's clock has reached Timeout, and IsExit if the process has ended.
	IsTimeout, IsExit bool
	// Attempt is the number of runs that count against the limit of attempts, or that have failed provisionally.
	Attempt uint32
	// AfterLastWrite is nil unless the run has written to the network, and made no call since.
	AfterLastWrite *Interval
	// MayHaveCompensated is that of journal.Journal.
	MayHaveCompensated bool
}

// Interval is the last part of a run, with its losses.
type Interval struct{ Elapsed, Pause, Pages, CPU, Network time.Duration }

// IsProvisional reports whether the invocation runs again. A handler's own timers run on during lost time, so that time
// can cause any error.
func (f Failure) IsProvisional() bool {
	switch after := f.AfterLastWrite; {
	case f.IsTimeout && (f.Pages >= MaxPageLoss || f.CPU >= cpuwait.GetMaxExtension(f.Timeout) && f.Attempt <= 1):
		return true // Lost time has counted. A handler that lowers its own priority can reach the second limit in every run.
	case f.MayHaveCompensated:
		return false
	case f.Calls.Abandoned >= MinFaultLoss && (after == nil || after.Elapsed >= minLossAfterWrite):
		return f.Attempt <= finalAttempt
	default:
		return !f.IsTimeout && f.Attempt < finalAttempt && f.hasLostTime()
	}
}

// hasLostTime leaves out a loss before the last write, because that write may be the handler's reaction to it.
func (f Failure) hasLostTime() bool {
	switch after := f.AfterLastWrite; {
	case f.IsExit && f.ThreadDelay >= MinFaultLoss: // A heap can grow by tens of MB while its collector waits for that long.
		return true
	case after != nil:
		return after.Pause >= MinFaultLoss || after.Pages+after.CPU+after.Network >= minLossAfterWrite
	default:
		return f.Pause >= MinFaultLoss || f.Pages+f.ThreadDelay+f.Network+f.Calls.Total >= minRoutineLoss || f.GetTotal() >= max(f.Timeout/deadlineLossDivisor, MinFaultLoss)
	}
}

func (f Failure) String() string {
	return fmt.Sprintf("%d ms in pauses, %d ms for pages, %d ms for a CPU, %d ms for its network and %d ms in calls", f.Pause.Milliseconds(), f.Pages.Milliseconds(),
		max(f.CPU, f.ThreadDelay).Milliseconds(), f.Network.Milliseconds(), max(f.Calls.Total, f.Calls.Abandoned).Milliseconds())
}
