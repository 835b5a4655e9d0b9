package versions

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// Sandbox is a restored copy. It keeps its version open until WaitExit returns.
type Sandbox struct {
	*sandbox.Sandbox
	entry  *entry
	isUsed bool
	// launchTime is the duration of the restore, from the time that the version was open.
	launchTime time.Duration
}

// Invoke runs one invocation. Calls must not overlap.
func (s *Sandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	s.entry.volume.CountInvocation()
	if !s.isUsed {
		defer s.enterStartQueue(&invocation)()
	}
	s.isUsed = true
	return s.Sandbox.Invoke(ctx, invocation)
}

// enterStartQueue counts the sandbox as starting until invocation is delivered or leave is called.
func (s *Sandbox) enterStartQueue(invocation *runtimeapi.Invocation) (leave func()) {
	starts, enteredAt, onDelivered := s.entry.cache.starts, time.Now(), invocation.OnDelivered
	position := starts.enter(enteredAt)
	leave = func() { starts.leave(position, time.Now()) }
	invocation.OnDelivered = func(deliveredAt time.Time) {
		starts.recordStart(s.launchTime+time.Since(enteredAt), time.Now())
		leave()
		if onDelivered != nil {
			onDelivered(deliveredAt)
		}
	}
	return leave
}

// StallTime returns the total time for which any copy of the version has been waiting for a page.
func (s *Sandbox) StallTime() time.Duration { return s.entry.volume.StallTime() }

// WaitExit blocks until the process is dead. It must be called exactly once.
func (s *Sandbox) WaitExit() {
	<-s.Done()
	s.entry.cache.releaseEntry(s.entry)
}
