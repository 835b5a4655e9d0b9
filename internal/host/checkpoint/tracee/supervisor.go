package tracee

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	followDescendants = unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACEEXEC

	minWakeRetryDelay = time.Millisecond
	maxWakeRetryDelay = 100 * time.Millisecond
)

// Values of si_code.
const (
	codeUser       = 0
	codeQueue      = -1
	codeThreadKill = -6
	codeKilled     = 2
)

// Observer receives a Supervisor's events, on its thread.
type Observer struct {
	// OnOutsideSignal precedes the delivery of a signal from outside the process's PID namespace.
	OnOutsideSignal func(syscall.Signal)
	// OnKilled reports a thread that SIGKILL has ended, before its parent can see that. The thread is
	// still in /proc. It is never the leader of the supervised process.
	OnKilled func(tid int)
}

// Supervisor traces a child process and all its descendants until that child exits. It can freeze
// them, which no signal undoes, and it restarts the system calls that only the sandbox makes
// interruptible. See journal/sandbox-supervisor.md.
type Supervisor struct {
	pid      int
	observer Observer
	done     chan struct{}

	mu           sync.Mutex
	threadID     int // 0 unless Run is serving
	hasUpdate    bool
	shouldFreeze bool
	requests     []func()

	// Only Run's thread uses the fields below.
	threads   map[int]struct{}
	isFrozen  bool
	heldStops []Stop
	forwarded forwardedSignals
}

// NewSupervisor returns a supervisor for the child process pid. It does nothing until Run.
func NewSupervisor(pid int, observer Observer) *Supervisor {
	return &Supervisor{pid: pid, observer: observer, done: make(chan struct{}), threads: map[int]struct{}{}, forwarded: forwardedSignals{}}
}

// Run attaches, calls onAttached, and serves until the process has exited, which it does not reap.
// Until onAttached the process must have no children and create no threads. Run must be called inside
// osthread.RunDisposable.
func (s *Supervisor) Run(onAttached func()) error {
	defer close(s.done)
	if err := errors.Join(prepareProcess(), s.attach()); err != nil {
		return fmt.Errorf("attach to process %d: %w", s.pid, err)
	}
	onAttached()
	s.setThreadID(unix.Gettid())
	defer s.setThreadID(0)
	for {
		s.applyUpdates()
		if err := s.serveEvent(); errors.Is(err, ErrExited) {
			return nil
		} else if err != nil {
			return fmt.Errorf("trace process %d: %w", s.pid, err)
		}
	}
}

// SetFrozen stops or resumes every thread, and does not wait.
func (s *Supervisor) SetFrozen(isFrozen bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shouldFreeze != isFrozen {
		s.shouldFreeze, s.hasUpdate = isFrozen, true
		s.wakeLocked(minWakeRetryDelay)
	}
}

// Trace calls function with a Tracer for processGroup, at a time when the threads are not frozen.
// function must continue the threads whose stops it consumes, and must not detach.
func (s *Supervisor) Trace(processGroup int, function func(*Tracer) error) error {
	result := make(chan error, 1)
	s.mu.Lock()
	s.hasUpdate = true
	s.requests = append(s.requests, func() {
		tracer := &Tracer{processGroup: processGroup, childPID: s.pid}
		result <- function(tracer)
		for _, stop := range tracer.deferred {
			s.handleStop(stop)
		}
	})
	s.wakeLocked(minWakeRetryDelay)
	s.mu.Unlock()
	select {
	case err := <-result:
		return err
	case <-s.done:
		return ErrExited
	}
}

func (s *Supervisor) setThreadID(threadID int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.threadID = threadID
}

// wakeLocked repeats the signal until the update is taken, because one that arrives just before the
// wait begins does not interrupt it.
func (s *Supervisor) wakeLocked(retryDelay time.Duration) {
	if !s.hasUpdate || s.threadID == 0 {
		return
	}
	_ = unix.Tgkill(os.Getpid(), s.threadID, wakeSignal)
	time.AfterFunc(retryDelay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wakeLocked(min(2*retryDelay, maxWakeRetryDelay))
	})
}

func (s *Supervisor) attach() error {
	tasks, err := os.ReadDir("/proc/" + strconv.Itoa(s.pid) + "/task")
	for _, task := range tasks {
		tid, _ := strconv.Atoi(task.Name())
		if _, err := new(Tracer).Seize(tid, followDescendants); err != nil {
			return err
		}
		s.threads[tid] = struct{}{}
	}
	return err
}

func (s *Supervisor) applyUpdates() {
	var requests []func()
	s.mu.Lock()
	wasFrozen := s.isFrozen
	s.isFrozen, s.hasUpdate = s.shouldFreeze, false
	if !s.isFrozen {
		requests, s.requests = s.requests, nil
	}
	s.mu.Unlock()

	if s.isFrozen && !wasFrozen {
		// A thread that is not listed yet is in the stop with which it began.
		for tid := range s.threads {
			if (&Thread{ID: tid}).Interrupt() != nil {
				delete(s.threads, tid)
			}
		}
	} else if !s.isFrozen {
		for _, stop := range s.heldStops {
			s.resume(stop)
		}
		s.heldStops = nil
	}
	for _, request := range requests {
		request()
	}
}

// serveEvent handles one stop or exit, unless wakeSignal arrives first.
func (s *Supervisor) serveEvent() error {
	var info childInfo
	if errno := peekEvent(&info); errno == unix.EINTR {
		return nil
	} else if errno != 0 {
		return os.NewSyscallError("waitid", errno)
	}
	tid := int(info.pid)
	if info.code == codeTrapped {
		// Without WEXITED, this cannot reap a thread that has just been killed.
		_ = unix.Waitid(unix.P_PID, tid, nil, unix.WSTOPPED|unix.WNOHANG|unix.WALL, nil)
		s.handleStop(Stop{&Thread{ID: tid}, syscall.Signal(info.status & 0xff), int(info.status >> 8)})
		return nil
	}
	if tid == s.pid {
		return ErrExited
	}
	if info.code == codeKilled && syscall.Signal(info.status) == unix.SIGKILL {
		s.observer.OnKilled(tid)
	}
	delete(s.threads, tid)
	_ = waitID(unix.P_PID, tid, &info, unix.WNOHANG)
	return nil
}

func (s *Supervisor) handleStop(stop Stop) {
	s.threads[stop.Thread.ID] = struct{}{}
	if stop.Event == 0 && s.forwarded.forward(s.pid, stop) {
		stop.Signal = 0
	} else if stop.Event == 0 && isFromOutside(stop.Thread) {
		s.observer.OnOutsideSignal(stop.Signal)
	}
	if s.isFrozen {
		s.heldStops = append(s.heldStops, stop)
	} else {
		s.resume(stop)
	}
}

// resume ignores errors, which mean that the thread has been killed.
func (s *Supervisor) resume(stop Stop) {
	switch thread := stop.Thread; {
	case stop.Event == 0:
		_ = thread.DeliverSignal(stop.Signal)
	case stop.Event == unix.PTRACE_EVENT_STOP && stop.Signal != unix.SIGTRAP:
		_ = thread.request(unix.PTRACE_LISTEN, 0, 0) // a group stop lasts until SIGCONT
	default:
		_ = thread.DeliverSignal(0)
	}
}

// isFromOutside relies on the kernel, which gives a sender in an ancestor PID namespace the ID 0.
func isFromOutside(thread *Thread) bool {
	var info childInfo // the sender's ID has the offset of the child's
	return thread.Request(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info)) == nil && info.pid == 0 &&
		(info.code == codeUser || info.code == codeQueue || info.code == codeThreadKill)
}
