package sandbox

import (
	"context"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// maxUnsampledSleep applies to a long timeout, because the invocation's caller may have a short one.
const maxUnsampledSleep = 300 * time.Millisecond

// addCPUWait starts meter, and returns stallTime (which may be nil) plus the wait for a CPU that extends timeout.
func (s *Sandbox) addCPUWait(meter *cpuwait.Meter, timeout time.Duration, stallTime func() time.Duration) func() time.Duration {
	if stallTime == nil {
		stallTime = func() time.Duration { return 0 }
	}
	if s.image != nil {
		meter.SkipSamplesDuringSleep(min(runtimeapi.GetSampleInterval(timeout), maxUnsampledSleep), s.readCPUTime)
		meter.OmitStatesAtTheEnds(s.supervisor.ReadTimes)
	}
	meter.Start(runtimeapi.GetFirstSampleDelay(timeout), s.readThreads, stallTime)
	detector := cpuwait.NewStarvationDetector(timeout)
	return func() time.Duration {
		extension := meter.GetExtension(timeout)
		if detector.IsStarved(extension) {
			s.disableYields()
		}
		return extension + stallTime()
	}
}

// disableYields gives a starved run its share of the CPUs if it has been giving that away. Only by running can it show whether
// it spins or computes. See journal/bugs/yielding-handler-timed-out-late.md.
func (s *Sandbox) disableYields() {
	s.supervisor.DisableYields(slices.DeleteFunc(s.ListThreadIDs(), func(id int) bool { return !threadstate.ReadStates([]int{id}).IsRunnable }))
}

// withInitTimeout is context.WithTimeoutCause with a timeout that leaves out the wait for a CPU.
func (s *Sandbox) withInitTimeout(parent context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	return runtimeapi.WithTimeoutCause(parent, timeout, s.addCPUWait(new(cpuwait.Meter), timeout, nil), cause)
}

func (s *Sandbox) readThreads() threadstate.Sample {
	if s.image == nil { // a booted sandbox has no supervisor
		return threadstate.ReadProcessTree(s.process.PID)
	}
	return s.supervisor.ReadThreads()
}

// readCPUTime covers the subprocesses of a restored copy.
func (s *Sandbox) readCPUTime() time.Duration { return threadstate.ReadCPUTime(s.ListThreadIDs()...) }
