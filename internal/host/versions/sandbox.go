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
}

// Invoke runs one invocation. Calls must not overlap.
func (s *Sandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	defer s.entry.learner.observeInvocation(!s.isUsed)()
	s.isUsed = true
	return s.Sandbox.Invoke(ctx, invocation)
}

// StallTime returns the total time for which any copy of the version has been waiting for a page.
func (s *Sandbox) StallTime() time.Duration { return s.entry.volume.StallTime() }

// WaitExit blocks until the process is dead. It must be called exactly once.
func (s *Sandbox) WaitExit() {
	<-s.Done()
	s.entry.cache.releaseEntry(s.entry)
}
