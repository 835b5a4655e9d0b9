package tracee

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel offers a signal for the process to its leader first, and programs rely on that: only a
// signal in Python's main thread interrupts its sleep. A copy's leader blocks every signal, and the kernel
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
	if original, isForwarded := f[stop.Signal]; isForwarded && info.code == codeThreadKill && info.pid == 0 {
		_ = stop.Thread.Request(unix.PTRACE_SETSIGINFO, 0, unsafe.Pointer(&original))
		return false
	}
	if !isForProcess(stop.Signal, info.code) || stop.Thread.ID == pid || unix.Tgkill(pid, stop.Thread.ID, 0) != nil {
		return false
	}
	mainID := findMainThread(pid)
	if mainID == stop.Thread.ID || readSignalSet(mainID, "SigBlk")&(1<<(stop.Signal-1)) != 0 || unix.Tgkill(pid, mainID, stop.Signal) != nil {
		return false
	}
	f[stop.Signal] = info
	return true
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
	tasks, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return 0
	}
	defer tasks.Close()
	names, _ := tasks.Readdirnames(2)
	if len(names) < 2 {
		return 0
	}
	tid, _ := strconv.Atoi(names[1])
	return tid
}

// readSignalSet returns a field of a thread's status file, or AllSignals if the thread is gone.
func readSignalSet(tid int, field string) uint64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", tid))
	_, text, _ := strings.Cut(string(status), "\n"+field+":")
	set := uint64(AllSignals)
	_, _ = fmt.Sscanf(text, "%x", &set)
	return set
}
