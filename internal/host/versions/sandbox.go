package versions

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// Sandbox is a restored copy. It keeps its version open until WaitExit returns.
type Sandbox struct {
	*sandbox.Sandbox
	entry  *entry
	isUsed bool
	// launchTime is the duration of the restore, without waits for pages.
	launchTime time.Duration
}

// Invoke runs one invocation. Calls must not overlap.
func (s *Sandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	defer s.entry.learner.observeInvocation(!s.isUsed)()
	if !s.isUsed {
		defer s.enterStartQueue(&invocation)()
	}
	s.isUsed = true
	return s.Sandbox.Invoke(ctx, invocation)
}

// enterStartQueue counts the sandbox as starting until invocation is delivered or leave is called.
func (s *Sandbox) enterStartQueue(invocation *runtimeapi.Invocation) (leave func()) {
	starts, getCPUWait, onDelivered := s.entry.cache.starts, s.entry.startCPUWaitTimer(), invocation.OnDelivered
	starts.addCount(1)
	leave = sync.OnceFunc(func() { starts.addCount(-1) })
	invocation.OnDelivered = func(deliveredAt time.Time) {
		starts.recordStart(s.launchTime+getCPUWait(), time.Now())
		leave()
		if onDelivered != nil {
			onDelivered(deliveredAt)
		}
	}
	return leave
}

// startCPUWaitTimer returns a function that gives the time since this call, less the time for which
// the version was waiting for a page.
func (e *entry) startCPUWaitTimer() func() time.Duration {
	startedAt, stallTime := time.Now(), e.volume.StallTime()
	return func() time.Duration { return time.Since(startedAt) - (e.volume.StallTime() - stallTime) }
}

// StallTime returns the total time for which any copy of the version has been waiting for a page.
func (s *Sandbox) StallTime() time.Duration { return s.entry.volume.StallTime() }

// WaitExit blocks until the process is dead. It must be called exactly once.
func (s *Sandbox) WaitExit() {
	<-s.Done()
	s.entry.cache.releaseEntry(s.entry)
}
