package sandbox

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/threadstate"
)

const (
	// freezeDelay spares a sandbox of a busy function the cost of freezing and thawing. See journal/cheap-host.md.
	freezeDelay = 100 * time.Millisecond
	// maxBacklogCPUTime is the CPU time that waitQuiescent allows.
	maxBacklogCPUTime = 10 * time.Millisecond
	// maxHookWait is how long the after-restore hooks of an unused copy may run before they are frozen too.
	maxHookWait = 10 * time.Second
	// maxQuiescenceWait bounds waitQuiescent for threads that get no CPU, or wait for pages.
	maxQuiescenceWait      = time.Second
	quiescencePollInterval = time.Millisecond
	// After maxShortFreeze, the timers of a connection pool are a backlog even without input.
	maxShortFreeze = time.Second
)

// freezer holds the state of Sandbox.Freeze.
type freezer struct {
	mu     sync.Mutex
	cancel func() // nil unless the sandbox is frozen or about to be
	// hasBacklog is set if input may have arrived on a connection while the threads did not run.
	hasBacklog bool
	// frozenAt is zero unless the threads of a sandbox with sockets were frozen, after they had handled inputCount inputs.
	frozenAt   time.Time
	inputCount uint64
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
	if s.image != nil && s.image.defersInitialization() && !s.waitUnusedInitialization(ctx) {
		return
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxHookWait)
	defer cancel()
	if err := s.session.WaitEventPoll(waitCtx); err != nil && waitCtx.Err() == nil {
		s.process.Kill() // the session has ended, and keeps its cause
		return
	}
	hasSockets, inputCount := s.network.HasSockets(), s.network.CountInputs()
	hasBacklog := hasSockets && !s.waitQuiescent(waitCtx)
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if ctx.Err() == nil {
		s.freezer.hasBacklog = s.freezer.hasBacklog || hasBacklog
		if hasSockets {
			s.freezer.frozenAt, s.freezer.inputCount = time.Now(), inputCount
		}
		s.supervisor.SetFrozen(tracee.Idle, true)
		if s.image != nil && s.image.maxIdleTime > 0 {
			go s.killAfterMaxIdleTime(ctx)
		}
	}
}

// waitUnusedInitialization reports whether the sandbox is past its initialization. Unless ctx ends first, it kills one that hangs:
// freezing it would expire the timeouts of the step that it is in, and a later invocation would get that error.
func (s *Sandbox) waitUnusedInitialization(ctx context.Context) bool {
	waitCtx, cancel := context.WithTimeout(ctx, DefaultInitTimeout)
	defer cancel()
	err := s.session.WaitEventPoll(waitCtx)
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if err != nil && ctx.Err() == nil {
		s.Kill()
	}
	return err == nil
}

// thaw undoes Freeze and does not wait. It reports whether Freeze had been called.
func (s *Sandbox) thaw() bool {
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if s.freezer.cancel == nil {
		return false
	}
	s.freezer.cancel()
	s.freezer.cancel = nil
	s.supervisor.SetFrozen(tracee.Idle, false)
	return true
}

// processBacklog lets the threads handle their connections' input before they get an event, as they would have
// if they had kept running. A connection pool would otherwise send a request on a connection that its peer has closed.
func (s *Sandbox) processBacklog(ctx context.Context) {
	s.freezer.mu.Lock()
	hasBacklog := s.freezer.hasBacklog
	if frozenAt := s.freezer.frozenAt; !frozenAt.IsZero() {
		hasBacklog = hasBacklog || time.Since(frozenAt) > maxShortFreeze || s.network.CountInputs() != s.freezer.inputCount
	}
	s.freezer.hasBacklog, s.freezer.frozenAt = false, time.Time{}
	s.freezer.mu.Unlock()
	if hasBacklog {
		s.waitQuiescent(ctx)
	}
}

// waitQuiescent returns when every thread sleeps, or the threads have had maxBacklogCPUTime of CPU time.
func (s *Sandbox) waitQuiescent(ctx context.Context) (isQuiescent bool) {
	ctx, cancel := context.WithTimeout(ctx, maxQuiescenceWait)
	defer cancel()
	s.supervisor.WaitRunning(ctx)
	// A sample is not atomic: a thread that has been read can be woken by one that then sleeps. The CPU time shows that.
	initialTime := s.readCPUTime()
	for timeBefore := initialTime; ctx.Err() == nil; timeBefore = s.readCPUTime() {
		states := threadstate.ReadStates(s.ListThreadIDs())
		isActive, timeAfter := states.IsRunnable || states.IsBlocked, s.readCPUTime()
		if !isActive && timeAfter == timeBefore {
			return true
		} else if timeAfter-initialTime >= maxBacklogCPUTime {
			break
		} else if isActive {
			time.Sleep(quiescencePollInterval)
		}
	}
	return false
}
