package tracee

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// The kernel offers a signal for the process to its leader first, and programs rely on that: only a
// signal in Python's main thread interrupts its sleep. A copy's leader blocks nearly every signal, and the kernel
// then keeps choosing whichever thread it chose last. The supervisor restores the main thread's priority.

const codeKernel = 0x80 // SI_KERNEL

// forwardedSignals holds the siginfo with which each signal was last sent on to the main thread. An entry
// outlasts its delivery, because a second signal may already be on its way.
type forwardedSignals map[syscall.Signal]childInfo

// forward handles a signal-delivery stop in process pid or a descendant. If it returns true, the main
// thread will receive the signal, and the stopped thread must not.
func (f forwardedSignals) forward(pid int, stop Stop) bool {
	var info childInfo
	if stop.Thread.Request(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info)) != nil {
		return false
	}
	if original, isForwarded := f.findOriginal(stop.Signal, info); isForwarded {
		_ = stop.Thread.Request(unix.PTRACE_SETSIGINFO, 0, unsafe.Pointer(&original))
		return false
	}
	if !isForProcess(stop.Signal, info.code) || stop.Thread.ID == pid || unix.Tgkill(pid, stop.Thread.ID, 0) != nil {
		return false
	}
	mainID := findMainThread(pid)
	if mainID == stop.Thread.ID || hasSignal(mainID, "SigBlk", stop.Signal) || unix.Tgkill(pid, mainID, stop.Signal) != nil {
		return false
	}
	f[stop.Signal] = info
	return true
}

// findOriginal returns the siginfo that a signal had before forward sent it on with info.
func (f forwardedSignals) findOriginal(signal syscall.Signal, info childInfo) (original childInfo, isForwarded bool) {
	original, isForwarded = f[signal]
	return original, isForwarded && info.code == codeThreadKill && info.pid == 0
}

// returnSignal blocks the signal of stop in its thread. When that continues, the kernel queues it again for the others.
func returnSignal(stop Stop) {
	if mask, err := stop.Thread.SwapSignalMask(1<<64 - 1); err == nil {
		_, _ = stop.Thread.SwapSignalMask(mask | 1<<(stop.Signal-1)) // fails only if it has been killed
	}
}

// isForProcess reports a standard signal from kill or from alarm. The kernel sends SIGPIPE and SIGXFSZ to one thread
// with the code of kill.
func isForProcess(signal syscall.Signal, code int32) bool {
	if signal == unix.SIGALRM && code == codeKernel {
		return true
	}
	return code == codeUser && signal <= unix.SIGSYS && signal != unix.SIGPIPE && signal != unix.SIGXFSZ && signal != unix.SIGSTOP
}

// findMainThread returns the oldest thread after the leader, or 0.
func findMainThread(pid int) int {
	if tids, _ := procfile.ListNumbers(procfile.Path(pid, "task")); len(tids) > 1 {
		return tids[1]
	}
	return 0
}

// hasSignal reports whether a signal set of a thread's status file has signal, or the thread is gone.
func hasSignal(tid int, field string, signal syscall.Signal) bool {
	status, err := procfile.ReadFields(procfile.Path(tid, "status"))
	return err != nil || status.GetNumber(field, 16)&(1<<(signal-1)) != 0
}
