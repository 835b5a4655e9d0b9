package tracee

import (
	"errors"
	"math"
	"os"
	"runtime/debug"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wakeSignal interrupts peekEvent. The Go runtime has a handler for it that does nothing.
const wakeSignal = unix.SIGPWR

// signalAction is the kernel's struct sigaction.
type signalAction struct{ handler, flags, restorer, mask uint64 }

// prepareProcess adapts this process to running supervisors.
var prepareProcess = sync.OnceValue(func() error {
	debug.SetMaxThreads(math.MaxInt32) // every Supervisor has a thread
	const restartFlag = 0x10000000     // SA_RESTART
	var action signalAction
	if err := swapSignalAction(wakeSignal, nil, &action); err != nil {
		return err
	}
	action.flags &^= restartFlag
	// Every stop would run the runtime's handler for SIGCHLD, which nothing here uses. The default
	// action discards the signal, and keeps the children waitable.
	return errors.Join(swapSignalAction(wakeSignal, &action, nil), swapSignalAction(unix.SIGCHLD, &signalAction{}, nil))
})

func swapSignalAction(signal syscall.Signal, next, previous *signalAction) error {
	const maskBytes = 8
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(previous)), maskBytes, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("rt_sigaction", errno)
	}
	return nil
}

// peekEvent waits for a stop or an exit of a thread that the calling thread traces, and leaves it
// unconsumed. WCLONE excludes the calling thread's own children, which belong to other goroutines.
//
// An ordinary system call would keep its runtime processor until the runtime's monitor takes it away,
// for up to 10 ms, and a host may have only two. Handing it over wakes another thread, so an event that is
// ready is taken without that.
//
//go:nosplit
//go:norace
func peekEvent(info *childInfo) syscall.Errno {
	const options = unix.WEXITED | unix.WNOWAIT | unix.WNOTHREAD | unix.WCLONE
	_, _, errno := syscall.RawSyscall6(unix.SYS_WAITID, unix.P_ALL, 0, uintptr(unsafe.Pointer(info)), options|unix.WNOHANG, 0, 0)
	if errno != 0 || info.pid != 0 {
		return errno
	}
	enterBlockingSyscall()
	_, _, errno = syscall.RawSyscall6(unix.SYS_WAITID, unix.P_ALL, 0, uintptr(unsafe.Pointer(info)), options, 0, 0)
	exitSyscall()
	return errno
}

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
