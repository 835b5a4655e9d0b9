package tracee

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/threadstate"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// Values of si_code.
const (
	codeUser       = 0
	codeQueue      = -1
	codeThreadKill = -6
	codeKilled     = 2
)

// Observer receives a Supervisor's events on a thread that other Supervisors share, so it must not block.
type Observer struct {
	// OnAttached reports the outcome of attaching. After an error it must kill the process.
	OnAttached func(error)
	// OnOutsideSignal reports a signal from outside the process's PID namespace, before the receiver can act on it.
	// SIGSTOP is discarded instead.
	OnOutsideSignal func(syscall.Signal)
	// OnKilled reports a thread that SIGKILL has ended, before its parent can see that. The thread is
	// still in /proc. It is never the leader of the supervised process.
	OnKilled func(tid int)
	// OnThreadStart, if set, reports a new thread or subprocess, before that runs.
	OnThreadStart func()
	// OnExited must reap the supervised process.
	OnExited func()
}

// Supervisor traces a child process and all its descendants until that child exits. It can freeze
// them, which no signal undoes, and it restarts the system calls that only the sandbox makes
// interruptible. See journal/sandbox-supervisor.md.
type Supervisor struct {
	pid            int
	userID         uint32
	observer       Observer
	attached, done chan struct{}
	discardsTimes  atomic.Bool
	// hasDisabledYields is set before the filter of DisableYields is installed.
	hasDisabledYields atomic.Bool

	mu            sync.Mutex
	tracer        *tracerThread // nil until Run
	earlyCalls    []func()      // for the tracer, once it has attached
	freezeReasons FreezeReason
	// Only the tracer's thread changes threads, so it reads it without mu.
	threads map[int]*supervisedThread
	// exitedTimes is the total of the threads that have exited.
	exitedTimes threadstate.Times

	// Only the tracer's thread uses the fields below.
	isFrozen bool
	// hasIdleLeader is set while the leader is a thread that never runs, and so needs no freezing.
	hasIdleLeader bool
	// hasParkedLeader is set until an exec replaces the leader, which must never run a signal handler.
	hasParkedLeader bool
	// hasOwnStop is set once a thread has received a stop signal from inside the sandbox.
	hasOwnStop bool
	// hasSignalDescriptor is set once a thread has created a signalfd.
	hasSignalDescriptor bool
	heldStops           []Stop
	heldRequests        []func()
	forwarded           forwardedSignals
}

type supervisedThread struct {
	// continueRequest is set during Trace. It takes the thread's next stop, or nil after its exit.
	continueRequest func(*Stop)
	transfer        *transfer
	// isInterrupted is set from an interruption until a stop other than at a system call.
	isInterrupted bool
	// mayBeYielding is set from DisableYields until the next stop.
	mayBeYielding bool
	// isInSignalWait lasts until the exit from rt_sigtimedwait. hasSubstituteInfo is set if its caller passed no siginfo.
	isInSignalWait, hasSubstituteInfo bool
	// finalTimes is nil until the thread has exited.
	finalTimes atomic.Pointer[threadstate.Times]
}

// NewSupervisor returns a supervisor for the child process pid. That process and its descendants, and no
// others, must run as userID. It does nothing until Run.
func NewSupervisor(pid int, userID uint32, hasIdleLeader bool, observer Observer) *Supervisor {
	return &Supervisor{
		pid: pid, userID: userID, hasIdleLeader: hasIdleLeader, hasParkedLeader: hasIdleLeader, observer: observer, attached: make(chan struct{}), done: make(chan struct{}),
		threads: map[int]*supervisedThread{}, forwarded: forwardedSignals{},
	}
}

// Run attaches, and returns when the process has been reaped or could not be attached. Until
// OnAttached the process must have no children and create no threads.
func (s *Supervisor) Run() {
	tids, listErr := procfile.ListNumbers(procfile.Path(s.pid, "task"))
	tracer := acquireTracerThread(len(tids))
	defer tracer.release(len(tids))
	s.mu.Lock()
	s.tracer = tracer
	isFrozen := s.freezeReasons != 0
	tracer.enqueueCall(func() {
		err := errors.Join(listErr, s.attach(tids))
		s.setFrozen(isFrozen)
		s.observer.OnAttached(err)
		close(s.attached)
		if s.threads[s.pid] == nil {
			s.finish()
		}
	})
	for _, call := range s.earlyCalls {
		tracer.enqueueCall(call)
	}
	s.mu.Unlock()
	<-s.done
}

// FreezeReason is a bit of a set. The threads run only while that set is empty.
type FreezeReason int

// The reasons to freeze.
const (
	Idle FreezeReason = 1 << iota
	Suspended
	ShortOfProcessIDs
)

// SetFrozen adds or removes a reason to stop every thread, and does not wait.
func (s *Supervisor) SetFrozen(reason FreezeReason, applies bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasFrozen := s.freezeReasons != 0
	if s.freezeReasons &^= reason; applies {
		s.freezeReasons |= reason
	}
	if isFrozen := s.freezeReasons != 0; isFrozen != wasFrozen && s.tracer != nil {
		s.tracer.enqueueCall(func() { s.setFrozen(isFrozen) })
	}
}

// WaitRunning returns once OnAttached and the earlier calls of SetFrozen have taken effect, or when ctx ends.
func (s *Supervisor) WaitRunning(ctx context.Context) {
	wait := func(event <-chan struct{}) bool {
		select {
		case <-event:
			return true
		case <-ctx.Done():
			return false
		}
	}
	if applied := make(chan struct{}); wait(s.attached) {
		s.tracer.enqueueCall(func() { close(applied) })
		wait(applied)
	}
}

// ListThreadIDs returns the traced threads in ascending order.
func (s *Supervisor) ListThreadIDs() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.threads))
}

// Trace passes function the running thread tid, at a time when the threads are not frozen. function must
// continue the thread if it consumes a stop, must not detach, and must wait for nothing but that thread.
func (s *Supervisor) Trace(tid int, function func(*Thread) error) error {
	s.mu.Lock()
	tracer := s.tracer
	s.mu.Unlock()
	if tracer == nil {
		return fmt.Errorf("process %d is not supervised", s.pid)
	}
	result := make(chan error, 1)
	request := func() { s.startRequest(tid, function, result) }
	tracer.enqueueCall(func() {
		if s.isFrozen {
			s.heldRequests = append(s.heldRequests, request)
		} else {
			request()
		}
	})
	select {
	case err := <-result:
		return err
	case <-s.done:
		return ErrExited
	}
}

// startRequest runs function as a coroutine, which stays on this OS thread and yields it at each wait.
func (s *Supervisor) startRequest(tid int, function func(*Thread) error, result chan<- error) {
	state := s.threads[tid]
	if state == nil {
		result <- ErrExited
		return
	}
	var latest *Stop
	runUntilWait, _ := iter.Pull(func(yield func(struct{}) bool) {
		thread := &Thread{ID: tid, StopsAtSyscalls: s.needsSyscallStops(state)}
		thread.waitForStop = func(int) (Stop, error) {
			if state.continueRequest == nil || !yield(struct{}{}) || latest == nil {
				return Stop{}, ErrExited
			}
			thread.StopsAtSyscalls = s.needsSyscallStops(state)
			return *latest, nil
		}
		result <- function(thread)
	})
	state.continueRequest = func(stop *Stop) {
		latest = stop
		if _, isWaiting := runUntilWait(); !isWaiting {
			state.continueRequest = nil
			if s.isFrozen { // function has consumed the stop that freezing asked for
				s.interrupt(tid)
			}
		}
	}
	state.continueRequest(nil)
}

// abortRequest makes every wait of the thread's request fail.
func (t *supervisedThread) abortRequest() {
	if continueRequest := t.continueRequest; continueRequest != nil {
		t.continueRequest = nil
		continueRequest(nil)
	}
}

func (s *Supervisor) attach(tids []int) error {
	s.tracer.byUserID[s.userID] = s
	err := prepareProcess()
	for _, tid := range tids {
		if seizeErr := (&Thread{ID: tid}).seize(0); seizeErr != nil {
			err = fmt.Errorf("attach to thread %d: %w", tid, seizeErr)
		} else {
			s.addThread(tid)
		}
	}
	return err
}

func (s *Supervisor) finish() {
	for tid := range s.threads {
		s.removeThread(tid)
	}
	delete(s.tracer.byUserID, s.userID)
	s.heldStops, s.heldRequests = nil, nil
	close(s.done)
}

func (s *Supervisor) addThread(tid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.threads[tid], s.tracer.byThreadID[tid] = &supervisedThread{}, s
}

func (s *Supervisor) removeThread(tid int) {
	if state := s.threads[tid]; state != nil {
		state.abortRequest()
		s.mu.Lock()
		delete(s.threads, tid)
		if times := state.finalTimes.Load(); times != nil {
			s.exitedTimes.Add(*times)
		}
		s.mu.Unlock()
		delete(s.tracer.byThreadID, tid)
	}
}

func (s *Supervisor) interrupt(tid int) {
	if state := s.threads[tid]; state != nil {
		state.isInterrupted = true
		_ = (&Thread{ID: tid}).Interrupt() // its exit is reported
	}
}

// interruptAll leaves out a thread that is not listed yet, which is in the stop with which it began.
func (s *Supervisor) interruptAll() {
	for tid := range s.threads {
		if tid != s.pid || !s.hasIdleLeader {
			s.interrupt(tid)
		}
	}
}

func (s *Supervisor) setFrozen(isFrozen bool) {
	if s.isFrozen = isFrozen; isFrozen {
		s.interruptAll()
		return
	}
	for _, stop := range s.heldStops {
		s.resume(stop)
	}
	for _, request := range s.heldRequests {
		request()
	}
	s.heldStops, s.heldRequests = nil, nil
}

func (s *Supervisor) handleExit(tid int, wasKilled bool) {
	if tid == s.pid {
		s.observer.OnExited()
		s.finish()
		return
	}
	if wasKilled {
		s.observer.OnKilled(tid)
	}
	s.removeExitedThread(tid)
	reapThread(tid)
}

func (s *Supervisor) handleStop(stop Stop) {
	tid := stop.Thread.ID
	if stop.Event == unix.PTRACE_EVENT_EXEC {
		// The thread has taken its leader's ID, and no exit is reported for either.
		if formerID, err := unix.PtraceGetEventMsg(tid); err == nil {
			s.removeThread(int(formerID))
		}
		s.removeThread(tid)
		s.addThread(tid)
		s.hasParkedLeader = s.hasParkedLeader && tid != s.pid
	}
	if s.hasParkedLeader && tid == s.pid && stop.isSignalDelivery() {
		returnSignal(stop)
	}
	s.hasIdleLeader = s.hasIdleLeader && tid != s.pid // after a stop it runs code that the function can replace
	if stop.isSignalDelivery() && s.forwarded.forward(s.pid, stop) {
		stop.Signal = 0
	} else if stop.isSignalDelivery() {
		s.inspectSender(&stop)
	}
	state := s.threads[tid]
	if s.needsSyscallStops(state) {
		s.inspectSignalCall(state, stop)
	}
	state.isInterrupted = state.isInterrupted && stop.Signal == SyscallStopSignal
	mayBeYielding := state.mayBeYielding
	state.mayBeYielding = false
	switch {
	case state.continueRequest != nil:
		state.continueRequest(&stop)
	case s.isFrozen:
		s.heldStops = append(s.heldStops, stop)
	case mayBeYielding:
		s.resumeAfterYieldCheck(stop)
	default:
		s.resume(stop)
	}
}

// resume ignores errors, which mean that the thread has been killed.
func (s *Supervisor) resume(stop Stop) {
	state := s.threads[stop.Thread.ID]
	if state == nil {
		return
	}
	stop.Thread.StopsAtSyscalls = s.needsSyscallStops(state)
	if stop.Signal == SyscallStopSignal && state.transfer == nil {
		// An interrupted call is restarted at the stop of its cause, which follows. This stop has cancelled that of an interruption.
		if state.isInterrupted {
			s.interrupt(stop.Thread.ID)
		}
		_ = stop.Thread.Continue(0)
		return
	}
	if state.advanceTransfer(stop) {
		return
	}
	if stop.Event == unix.PTRACE_EVENT_STOP && stop.Signal != unix.SIGTRAP {
		s.enterGroupStop(stop.Thread)
		return
	}
	if !stop.isSignalDelivery() {
		stop.Signal = 0
	}
	registers, err := stop.Thread.GetRegisters()
	if err != nil {
		return
	}
	if stop.Signal != 0 && hasEpollTimeout(registers) && !isRestartedEpollWait(registers) {
		// A restart would repeat the part of the timeout that has passed, and so delay a running
		// handler's timers. An event loop computes the rest exactly after EINTR.
		_ = stop.Thread.Continue(stop.Signal)
	} else if state.transfer = startTransfer(stop, registers); state.transfer == nil {
		_ = stop.Thread.restartCall(registers, stop.Signal, stop.reportedAt)
	}
}

func isFromOutside(thread *Thread) bool {
	var info childInfo // the sender's ID has the offset of the child's
	return thread.Request(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info)) == nil && info.isFromOutside()
}

// isFromOutside relies on the kernel, which gives a sender in an ancestor PID namespace the ID 0. A signal for which
// it had no room to store the sender has that ID too, but also the user 0, which no sandbox's user namespace maps.
func (i *childInfo) isFromOutside() bool {
	return i.pid == 0 && i.userID != 0 && (i.code == codeUser || i.code == codeQueue || i.code == codeThreadKill)
}

// ReadUserID returns the user of thread tid, or 0 if the thread is gone.
func ReadUserID(tid int) uint32 {
	var stat unix.Stat_t
	_ = unix.Stat(procfile.Path(tid), &stat)
	return stat.Uid
}
