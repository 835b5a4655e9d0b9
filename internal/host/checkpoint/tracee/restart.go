package tracee

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// A stop interrupts a thread's system call, and the kernel stops a traced thread even for a signal that it
// ignores. This file restarts the calls that would not have been interrupted outside a sandbox.

// Results of a system call that tell the kernel when to restart it. No process sees them.
const (
	restartIfFlagged    = -512 // ERESTARTSYS: unless the signal's handler lacks SA_RESTART
	restartAlways       = -513 // ERESTARTNOINTR
	restartIfNotHandled = -514 // ERESTARTNOHAND
	restartFromBlock    = -516 // ERESTART_RESTARTBLOCK: as restart_syscall, whose state only the kernel has
)

// timedCalls and epollCalls return EINTR even if no handler runs, the calls on descriptors if that is a socket
// with a timeout. They are signal(7)'s list, with the calls that share its code and without those that seccomp denies.
var (
	timedCalls = []uint64{
		unix.SYS_READ, unix.SYS_READV, unix.SYS_PREADV2, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG,
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG,
		unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_CONNECT, unix.SYS_RT_SIGTIMEDWAIT,
	}
	epollCalls = []uint64{unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2}
)

func isRestartedAfterEINTR(number uint64) bool {
	return slices.Contains(timedCalls, number) || slices.Contains(epollCalls, number)
}

// DeliverSignal continues a stopped thread of an initializing process and delivers signal, unless that is 0.
// It restarts a system call that was waiting for the seccomp listener, or that returns EINTR although no handler runs.
func (t *Thread) DeliverSignal(signal syscall.Signal) error {
	registers, err := t.GetRegisters()
	if err != nil {
		return err
	}
	return t.restartCall(registers, signal, time.Now())
}

// restartCall is DeliverSignal for a thread that has been stopped with registers since stoppedAt.
func (t *Thread) restartCall(registers unix.PtraceRegs, signal syscall.Signal, stoppedAt time.Time) error {
	result, isInterrupted := int64(registers.Rax), int64(registers.Rax) == -int64(unix.EINTR)
	switch {
	case result == restartIfFlagged && seccomp.MayNotify(&registers) && !t.isOpeningFIFO(registers):
		result = restartAlways
	case isInterrupted && isRestartedAfterEINTR(registers.Orig_rax):
		t.shortenEpollTimeout(&registers, stoppedAt)
		result = restartIfNotHandled
	default:
		return t.Continue(signal)
	}
	registers.Rax = uint64(result)
	if err := t.SetRegisters(registers); err != nil {
		return err
	}
	return t.Continue(signal)
}

// The kernel does not tell how much of an epoll timeout has passed. The first restart therefore counts it from
// the stop, and later ones must keep that deadline, or a thread that is frozen often would never time out. The
// call carries the deadline in the upper halves of two int arguments, which the kernel ignores: restartedTag
// beside maxevents, and beside the timeout the deadline in milliseconds since deadlineEpoch, or 0 if it has none yet.
const restartedTag = 0x62727374

var deadlineEpoch = time.Now()

func isRestartedEpollWait(registers unix.PtraceRegs) bool { return registers.Rdx>>32 == restartedTag }

func tagEpollWait(registers *unix.PtraceRegs, timeout int32, deadline uint32) {
	registers.Rdx = restartedTag<<32 | uint64(uint32(registers.Rdx))
	registers.R10 = uint64(deadline)<<32 | uint64(uint32(timeout))
}

func hasEpollTimeout(registers unix.PtraceRegs) bool {
	if registers.Orig_rax == unix.SYS_EPOLL_PWAIT2 {
		return registers.R10 != 0
	}
	return slices.Contains(epollCalls, registers.Orig_rax) && int32(registers.R10) >= 0
}

func (t *Thread) shortenEpollTimeout(registers *unix.PtraceRegs, stoppedAt time.Time) {
	if !hasEpollTimeout(*registers) {
		return
	}
	if registers.Orig_rax == unix.SYS_EPOLL_PWAIT2 {
		// The timespec is the caller's, so the call becomes an epoll_pwait, whose other arguments are the same.
		var timespec [16]byte
		err := ReadResidentMemory(t.ID, registers.R10, timespec[:])
		seconds, nanoseconds := binary.LittleEndian.Uint64(timespec[:]), binary.LittleEndian.Uint64(timespec[8:])
		if err != nil || seconds >= math.MaxInt32/1000 {
			return
		}
		registers.Orig_rax, registers.R10 = unix.SYS_EPOLL_PWAIT, seconds*1000+nanoseconds/1e6+1
	}
	deadline := uint32(registers.R10 >> 32)
	if !isRestartedEpollWait(*registers) || deadline == 0 {
		deadline = uint32(stoppedAt.Sub(deadlineEpoch).Milliseconds()) + uint32(registers.R10) + 1
	}
	tagEpollWait(registers, max(0, int32(deadline-uint32(time.Since(deadlineEpoch).Milliseconds()))), deadline)
}

// recordRestartBlock remembers the call that a stopped thread will continue as restart_syscall.
func (t *Tracer) recordRestartBlock(thread *Thread) {
	registers, err := thread.GetRegisters()
	if err == nil && int64(registers.Rax) == restartFromBlock && registers.Orig_rax != unix.SYS_RESTART_SYSCALL {
		t.restartBlocks[thread.ID] = registers
	}
}

// ErrUnknownCall reports a thread that continues a system call whose interruption the tracer has not seen.
var ErrUnknownCall = errors.New("the thread is in restart_syscall for an unknown system call")

// GetRewoundRegisters returns registers with which thread, or a copy of it in another process, repeats the
// system call that its stop has interrupted.
func (t *Tracer) GetRewoundRegisters(thread *Thread) (unix.PtraceRegs, error) {
	registers, err := thread.GetRegisters()
	if err != nil {
		return registers, err
	}
	number, result := registers.Orig_rax, int64(registers.Rax)
	isRewound := int64(number) >= 0 && slices.Contains([]int64{restartIfFlagged, restartAlways, restartIfNotHandled, restartFromBlock}, result) ||
		result == -int64(unix.EINTR) && isRestartedAfterEINTR(number)
	if isRewound {
		if hasEpollTimeout(registers) && number != unix.SYS_EPOLL_PWAIT2 {
			tagEpollWait(&registers, int32(registers.R10), 0)
		}
		registers.Rax, registers.Rip = number, registers.Rip-SyscallInstructionBytes
	}
	registers.Orig_rax = NoSyscall
	// This includes a thread that the kernel has rewound, and that stopped before it entered restart_syscall.
	if original := t.restartBlocks[thread.ID]; registers.Rax == unix.SYS_RESTART_SYSCALL && hasSameCallSite(original, registers) {
		registers.Rax = original.Orig_rax
	} else if isRewound && number == unix.SYS_RESTART_SYSCALL {
		return registers, ErrUnknownCall
	}
	return registers, nil
}

func hasSameCallSite(interrupted, rewound unix.PtraceRegs) bool {
	return interrupted.Rip == rewound.Rip+SyscallInstructionBytes && interrupted.Rsp == rewound.Rsp &&
		interrupted.Rdi == rewound.Rdi && interrupted.Rsi == rewound.Rsi && interrupted.Rdx == rewound.Rdx
}
