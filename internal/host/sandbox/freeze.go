package sandbox

import (
	"context"
	"sync"
	"time"
)

const (
	// freezeDelay spares a sandbox that is reused at once the cost of freezing and thawing.
	freezeDelay = 10 * time.Millisecond
	// maxHookWait is how long the after-restore hooks of an unused copy may run before they are frozen too.
	maxHookWait = 10 * time.Second
)

// freezer holds the state of Sandbox.Freeze.
type freezer struct {
	mu     sync.Mutex
	cancel func() // nil unless the sandbox is frozen or about to be
}

// Freeze stops every thread and subprocess of a restored copy, freezeDelay from now or when it next
// asks for an event, until the next Invoke. It does not block.
func (s *Sandbox) Freeze() {
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if s.freezer.cancel != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(freezeDelay, func() { s.freezeWhenIdle(ctx) })
	s.freezer.cancel = func() {
		timer.Stop()
		cancel()
	}
}

func (s *Sandbox) freezeWhenIdle(ctx context.Context) {
	waitCtx, cancel := context.WithTimeout(ctx, maxHookWait)
	defer cancel()
	if err := s.session.WaitEventPoll(waitCtx); err != nil && waitCtx.Err() == nil {
		s.process.Kill() // the session has ended, and keeps its cause
		return
	}
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if ctx.Err() == nil {
		s.supervisor.SetFrozen(true)
	}
}

// thaw undoes Freeze and does not wait.
func (s *Sandbox) thaw() {
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if s.freezer.cancel != nil {
		s.freezer.cancel()
		s.freezer.cancel = nil
		s.supervisor.SetFrozen(false)
	}
}
