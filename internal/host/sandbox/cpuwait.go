package sandbox

import (
	"time"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// addCPUWait starts meter, and returns stallTime (which may be nil) plus the wait for a CPU that extends timeout.
func (s *Sandbox) addCPUWait(meter *cpuwait.Meter, timeout time.Duration, stallTime func() time.Duration) func() time.Duration {
	if stallTime == nil {
		stallTime = func() time.Duration { return 0 }
	}
	meter.Start(runtimeapi.GetFirstSampleDelay(timeout), s.supervisor.ReadThreads, stallTime)
	return func() time.Duration { return min(meter.GetTotal(), cpuwait.GetMaxExtension(timeout)) + stallTime() }
}
