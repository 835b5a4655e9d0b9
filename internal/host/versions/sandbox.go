package versions

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// Sandbox is a restored copy. It keeps its version open until WaitExit returns.
type Sandbox struct {
	*sandbox.Sandbox
	entry  *entry
	isUsed bool
	// launchTime is the duration of the restore, from the time that the version was open.
	launchTime      time.Duration
	recordedCPUTime atomic.Int64

	stallMutex sync.Mutex
	// meter measures the invocation in progress, and earlierStall is the total of the others.
	meter        *imagefs.StallMeter
	earlierStall time.Duration
}

// Invoke runs one invocation. Calls must not overlap.
func (s *Sandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	s.entry.volume.CountInvocation()
	if !s.isUsed {
		defer s.measureStart(&invocation)()
	}
	s.isUsed = true
	s.entry.usage.runCount.Add(1)
	defer s.recordRun(time.Now())
	s.replaceMeter(s.entry.volume.StartStallMeter(s.Sandbox))
	defer s.replaceMeter(nil)
	return s.Sandbox.Invoke(ctx, invocation)
}

func (s *Sandbox) replaceMeter(meter *imagefs.StallMeter) {
	s.stallMutex.Lock()
	defer s.stallMutex.Unlock()
	if s.meter != nil {
		s.earlierStall += s.meter.Stop()
	}
	s.meter = meter
}

// StallTime returns the total time that the sandbox's invocations have lost to paging.
func (s *Sandbox) StallTime() time.Duration {
	s.stallMutex.Lock()
	defer s.stallMutex.Unlock()
	if s.meter == nil {
		return s.earlierStall
	}
	return s.earlierStall + s.meter.GetTotal()
}

// WaitExit blocks until the process is dead. It must be called exactly once.
func (s *Sandbox) WaitExit() {
	<-s.Done()
	s.entry.cache.releaseEntry(s.entry)
}
