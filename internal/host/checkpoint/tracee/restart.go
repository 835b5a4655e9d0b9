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

// timedCalls return EINTR without a handler, the socket calls among them if the socket has a timeout.
// epoll_wait does too, but a restart would postpone its caller's timers.
var timedCalls = []uint64{
	unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_WRITE, unix.SYS_WRITEV,
	unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_CONNECT, unix.SYS_RT_SIGTIMEDWAIT,
}

// DeliverSignal continues a thread that has stopped to receive signal. It restarts a system call that
// signal could not have interrupted outside a sandbox:
//
//   - one that was waiting for the seccomp listener;
//   - one of timedCalls, if the process ignores signal. The kernel wakes only a traced thread for that.
func (t *Thread) DeliverSignal(signal syscall.Signal) error {
	registers, err := t.GetRegisters()
	if err != nil {
		return err
	}
	result := int64(registers.Rax)
	switch {
	case result == restartIfFlagged && seccomp.MayNotify(registers.Orig_rax):
		result = restartAlways
	case result == -int64(unix.EINTR) && slices.Contains(timedCalls, registers.Orig_rax):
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
