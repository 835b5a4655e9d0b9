// Package tracee stops threads with ptrace and makes system calls on their behalf.
package tracee

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/osthread"
)

// ErrExited reports that the traced process or thread has exited.
var ErrExited = errors.New("traced process exited")

// SyscallStopSignal is the Signal of a stop at the entry to or the exit from a system call.
const SyscallStopSignal = unix.SIGTRAP | 0x80

// Tracer traces a child process and its descendants. It is valid only inside Trace.
type Tracer struct {
	childPID int
	stops    []Stop // reported, and not yet returned by wait
	// restartBlocks holds each thread's registers at its last result of restartFromBlock.
	restartBlocks map[int]unix.PtraceRegs
	transfers     map[int]*transfer // by thread
}

// Stop describes why a thread is in a ptrace stop.
type Stop struct {
	Thread *Thread
	Signal syscall.Signal
	Event  int // a PTRACE_EVENT constant, or 0

	reportedAt   time.Time
	transferStep transferStep // set only by a Tracer
}

func (s Stop) isSignalDelivery() bool { return s.Event == 0 && s.Signal != SyscallStopSignal }

// Trace calls function with a Tracer, and then detaches from
// every thread. It never reaps childPID, whose status belongs to its parent.
func Trace(childPID int, function func(*Tracer) error) error {
	tracer := &Tracer{childPID: childPID, restartBlocks: map[int]unix.PtraceRegs{}, transfers: map[int]*transfer{}}
	return osthread.RunDisposable(func() error { return function(tracer) })
}

// Seize attaches to the child process, which has one thread, and leaves it running.
func (t *Tracer) Seize() error {
	return errors.Join(prepareProcess(), (&Thread{ID: t.childPID}).seize(unix.PTRACE_O_TRACESECCOMP))
}

// StopThread returns the traced thread tid once it has stopped.
func (t *Tracer) StopThread(tid int) (*Thread, error) {
	thread := &Thread{ID: tid, waitForStop: t.waitForStop}
	if err := thread.Interrupt(); err != nil {
		return nil, err
	}
	return thread, thread.WaitInterrupted()
}

// Serve passes each stop of any traced thread to handle, until ctx ends, handle fails or the child process exits.
func (t *Tracer) Serve(ctx context.Context, handle func(Stop) error) error {
	var waiter eventWaiter
	defer context.AfterFunc(ctx, waiter.wake)()
	for threadID := unix.Gettid(); ctx.Err() == nil; {
		stop, err := t.wait(anyThread, unix.WNOHANG)
		switch {
		case errors.Is(err, ErrExited):
			return nil
		case err != nil:
			return err
		case stop.Thread == nil:
			waiter.wait(threadID)
		case !t.continueTransfer(stop):
			if err := handle(stop); err != nil && !errors.Is(err, ErrExited) {
				return err
			}
		}
	}
	return nil
}

// childInfo is the SIGCHLD variant of siginfo_t.
type childInfo struct {
	_      [2]int32
	code   int32
	_      int32
	pid    int32
	userID uint32
	status int32
	_      [100]byte
}

const codeTrapped = 4 // CLD_TRAPPED

const anyThread = 0

// wait returns the next stop of thread expectedID, or of anyThread, and with WNOHANG possibly
// a Stop without a Thread. An exit is ErrExited. It waits for every tracee, because a process's
// leader is not reported until its other threads have been reaped.
func (t *Tracer) wait(expectedID, options int) (Stop, error) {
	isExpected := func(stop Stop) bool { return expectedID == anyThread || stop.Thread.ID == expectedID }
	for {
		if index := slices.IndexFunc(t.stops, isExpected); index >= 0 {
			stop := t.stops[index]
			t.stops = slices.Delete(t.stops, index, index+1)
			return stop, nil
		}
		var info childInfo
		err := waitID(&info, options)
		switch tid := int(info.pid); {
		case err != nil || tid == 0:
			return Stop{}, err
		case info.code == codeTrapped:
			if stop, isStopped := consumeStop(tid); isStopped {
				stop.Thread.waitForStop = t.waitForStop
				t.recordTransferStep(&stop)
				t.recordRestartBlock(stop.Thread)
				t.stops = append(t.stops, stop)
			}
		case tid == t.childPID:
			return Stop{}, ErrExited
		default:
			reapThread(tid)
			delete(t.transfers, tid)
			if tid == expectedID {
				return Stop{}, ErrExited
			}
		}
	}
}

// Thread is a traced thread. Except for Interrupt and WaitInterrupted, its
// methods need it to be stopped.
type Thread struct {
	ID int
	// StopsAtSyscalls makes Continue run the thread only to its next entry to or exit from a system call.
	StopsAtSyscalls bool
	waitForStop     func(tid int) (Stop, error)
}

// seize also attaches to every thread and process that the thread creates.
func (t *Thread) seize(options uintptr) error {
	const followDescendants = unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACEEXEC
	return t.request(unix.PTRACE_SEIZE, 0, options|followDescendants|unix.PTRACE_O_TRACESYSGOOD)
}

// Interrupt asks the thread to stop. WaitInterrupted must follow.
func (t *Thread) Interrupt() error { return t.request(unix.PTRACE_INTERRUPT, 0, 0) }

// WaitInterrupted waits for the stop that Interrupt requested, and delivers any
// signal that comes first.
func (t *Thread) WaitInterrupted() error {
	for {
		stop, err := t.waitForStop(t.ID)
		if err != nil || stop.Event == unix.PTRACE_EVENT_STOP {
			return err
		}
		if stop.Event == unix.PTRACE_EVENT_SECCOMP {
			if err := t.postponeSyscall(); err != nil {
				return err
			}
		}
		if !stop.isSignalDelivery() || FaultSignals&(1<<stop.Signal>>1) != 0 {
			stop.Signal = 0
		}
		if err := errors.Join(t.Interrupt(), t.Continue(stop.Signal)); err != nil {
			return err
		}
	}
}

// postponeSyscall makes a thread at the entry to a system call make that call again when it next runs.
func (t *Thread) postponeSyscall() error {
	const instructionBytes = 2
	registers, err := t.GetRegisters()
	if err != nil {
		return err
	}
	registers.Rax, registers.Orig_rax, registers.Rip = registers.Orig_rax, NoSyscall, registers.Rip-instructionBytes
	return t.SetRegisters(registers)
}

func (t *Tracer) waitForStop(tid int) (Stop, error) { return t.wait(tid, 0) }

// Continue resumes the thread and delivers signal, unless that is 0.
func (t *Thread) Continue(signal syscall.Signal) error {
	if t.StopsAtSyscalls {
		return t.request(unix.PTRACE_SYSCALL, 0, uintptr(signal))
	}
	return t.request(unix.PTRACE_CONT, 0, uintptr(signal))
}

// Listen leaves a thread in its group stop until SIGCONT.
func (t *Thread) Listen() error { return t.request(unix.PTRACE_LISTEN, 0, 0) }

// GetRegisters returns the general registers.
func (t *Thread) GetRegisters() (registers unix.PtraceRegs, err error) {
	err = t.Request(unix.PTRACE_GETREGS, 0, unsafe.Pointer(&registers))
	return registers, err
}

// SetRegisters replaces the general registers.
func (t *Thread) SetRegisters(registers unix.PtraceRegs) error {
	return t.Request(unix.PTRACE_SETREGS, 0, unsafe.Pointer(&registers))
}

// SwapSignalMask replaces the set of blocked signals and returns the old one.
func (t *Thread) SwapSignalMask(mask uint64) (previous uint64, err error) {
	if err := t.Request(unix.PTRACE_GETSIGMASK, 8, unsafe.Pointer(&previous)); err != nil {
		return 0, err
	}
	return previous, t.Request(unix.PTRACE_SETSIGMASK, 8, unsafe.Pointer(&mask))
}

// Borrow calls function, which may inject system calls, with signals blocked,
// and then sets the registers to saved. An interrupted system call is not restarted.
func (t *Thread) Borrow(function func(saved *unix.PtraceRegs) error) error {
	saved, err := t.GetRegisters()
	if err != nil {
		return err
	}
	mask, err := t.SwapSignalMask(AllSignals)
	if err != nil {
		return err
	}
	saved.Orig_rax = NoSyscall
	err = function(&saved)
	_, maskErr := t.SwapSignalMask(mask)
	return errors.Join(err, maskErr, t.SetRegisters(saved))
}

// AllSignals is the full signal mask.
const AllSignals = 1<<64 - 1

// Syscall makes a system call through the instruction at address. It
// overwrites the registers, and needs signals to be blocked. A failed call
// returns a bare syscall.Errno.
func (t *Thread) Syscall(address uint64, number int, args ...uint64) (uint64, error) {
	var a [6]uint64
	copy(a[:], args)
	return t.RunToSyscall(func(r *unix.PtraceRegs) {
		r.Rip, r.Rax, r.Rcx = address, uint64(number), 0
		r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = a[0], a[1], a[2], a[3], a[4], a[5]
	})
}

// RunToSyscall runs the thread, with the registers that prepare sets, to the
// end of its next system call, and returns that call's result.
func (t *Thread) RunToSyscall(prepare func(*unix.PtraceRegs)) (uint64, error) {
	registers, err := t.GetRegisters()
	if err != nil {
		return 0, err
	}
	registers.Orig_rax = NoSyscall
	prepare(&registers)
	if err := t.SetRegisters(registers); err != nil {
		return 0, err
	}
	for range 2 { // entry, then exit
		if err := t.StepToSyscallStop(); err != nil {
			return 0, err
		}
	}
	if registers, err = t.GetRegisters(); err != nil {
		return 0, err
	}
	if errno := -registers.Rax; errno > 0 && errno < 4096 {
		return 0, syscall.Errno(errno)
	}
	return registers.Rax, nil
}

// NoSyscall is the value of Orig_rax that disables system call restart.
const NoSyscall = 1<<64 - 1

// StepToSyscallStop runs the thread to the next entry to or exit from a system call.
func (t *Thread) StepToSyscallStop() error {
	var signal syscall.Signal
	for {
		if err := t.request(unix.PTRACE_SYSCALL, 0, uintptr(signal)); err != nil {
			return err
		}
		stop, err := t.waitForStop(t.ID)
		switch {
		case err != nil || stop.Signal == SyscallStopSignal:
			return err
		case stop.Event != 0 || stop.Signal == 0: // a Supervisor has discarded the signal
			signal = 0
		case stop.Signal == unix.SIGSTOP: // cannot be blocked; takes effect at detach
			signal = stop.Signal
		default:
			return fmt.Errorf("thread %d received %s in an injected system call", t.ID, unix.SignalName(stop.Signal))
		}
	}
}

// Request makes a ptrace request whose data argument is a pointer.
func (t *Thread) Request(request int, address uintptr, data unsafe.Pointer) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.ID), address, uintptr(data), 0, 0)
	return t.convertErrno(request, errno)
}

func (t *Thread) request(request int, address, data uintptr) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.ID), address, data, 0, 0)
	return t.convertErrno(request, errno)
}

func (t *Thread) convertErrno(request int, errno syscall.Errno) error {
	switch errno {
	case 0:
		return nil
	case unix.ESRCH:
		return ErrExited
	}
	return fmt.Errorf("ptrace request %#x on thread %d: %w", request, t.ID, errno)
}
