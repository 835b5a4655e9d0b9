package tracee

import (
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// DisableYields interrupts the given threads, and does not wait. If one is in sched_yield, that call does nothing in its process from then on.
func (s *Supervisor) DisableYields(threadIDs []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tracer == nil {
		return
	}
	s.tracer.enqueueCall(func() {
		for _, tid := range threadIDs {
			if state := s.threads[tid]; state != nil && state.continueRequest == nil && !s.isFrozen {
				state.mayBeYielding = true
				s.interrupt(tid)
			}
		}
	})
}

// HasDisabledYields reports whether DisableYields has changed any process.
func (s *Supervisor) HasDisabledYields() bool { return s.hasDisabledYields.Load() }

// resumeAfterYieldCheck takes the first stop of a thread that DisableYields has interrupted.
func (s *Supervisor) resumeAfterYieldCheck(stop Stop) {
	registers, err := stop.Thread.GetRegisters()
	if err != nil || stop.Event != unix.PTRACE_EVENT_STOP || stop.Signal != unix.SIGTRAP || registers.Orig_rax != unix.SYS_SCHED_YIELD {
		s.resume(stop)
		return
	}
	s.hasDisabledYields.Store(true)
	inject := func(thread *Thread, number int, args ...uint64) (uint64, error) {
		return thread.Syscall(registers.Rip-SyscallInstructionBytes, number, args...)
	}
	s.startRequest(stop.Thread.ID, func(thread *Thread) error {
		// Borrow restores the thread after any failure, and its yields then go on as before.
		_ = thread.Borrow(func(*unix.PtraceRegs) error { return thread.InstallFilter(inject, seccomp.BuildYieldFilter()) })
		return thread.Continue(0)
	}, make(chan error, 1))
}
