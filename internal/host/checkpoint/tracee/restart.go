package tracee

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// Results of a system call that tell the kernel when to restart it. No process sees them.
const (
	restartIfFlagged    = -512 // ERESTARTSYS: unless the signal's handler lacks SA_RESTART
	restartAlways       = -513 // ERESTARTNOINTR
	restartIfNotHandled = -514 // ERESTARTNOHAND
)

// timedCalls return EINTR even if no handler runs, the socket calls among them if the socket has a timeout.
var timedCalls = []uint64{
	unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_WRITE, unix.SYS_WRITEV,
	unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_CONNECT, unix.SYS_RT_SIGTIMEDWAIT,
}

// DeliverSignal continues a stopped thread and delivers signal, unless that is 0. It restarts a system
// call that would not have been interrupted outside a sandbox:
//
//   - one that was waiting for the seccomp listener;
//   - one that returns EINTR although no handler runs. The kernel wakes a traced thread even for an
//     ignored signal. An epoll_wait with a timeout is left alone, because a restart would postpone its
//     caller's timers.
func (t *Thread) DeliverSignal(signal syscall.Signal) error {
	registers, err := t.GetRegisters()
	if err != nil {
		return err
	}
	result := int64(registers.Rax)
	switch {
	case result == restartIfFlagged && seccomp.MayNotify(registers.Orig_rax):
		result = restartAlways
	case result == -int64(unix.EINTR) && (slices.Contains(timedCalls, registers.Orig_rax) || isEndlessEpollWait(registers)):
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

func isEndlessEpollWait(registers unix.PtraceRegs) bool {
	number, timeout := registers.Orig_rax, registers.R10
	return (number == unix.SYS_EPOLL_WAIT || number == unix.SYS_EPOLL_PWAIT) && int32(timeout) < 0 || number == unix.SYS_EPOLL_PWAIT2 && timeout == 0
}
