package tracee

import (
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

// enableWakeSignal clears SA_RESTART on the handler of wakeSignal. It also lifts the runtime's limit of
// 10,000 threads, because every Supervisor has one.
var enableWakeSignal = sync.OnceValue(func() error {
	debug.SetMaxThreads(math.MaxInt32)
	const restartFlag, maskBytes = 0x10000000, 8
	var action struct{ handler, flags, restorer, mask uint64 }
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeSignal), 0, uintptr(unsafe.Pointer(&action)), maskBytes, 0, 0)
	if errno == 0 {
		action.flags &^= restartFlag
		_, _, errno = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeSignal), uintptr(unsafe.Pointer(&action)), 0, maskBytes, 0, 0)
	}
	if errno != 0 {
		return os.NewSyscallError("rt_sigaction", errno)
	}
	return nil
})

// peekEvent waits for a stop or an exit of a thread that the calling thread traces, and leaves it
// unconsumed. WCLONE excludes the calling thread's own children, which belong to other goroutines.
//
// An ordinary system call would keep its runtime processor until the runtime's monitor takes it away,
// for up to 10 ms, and a host may have only two.
//
//go:nosplit
//go:norace
func peekEvent(info *childInfo) syscall.Errno {
	const options = unix.WEXITED | unix.WNOWAIT | unix.WNOTHREAD | unix.WCLONE
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(unix.SYS_WAITID, unix.P_ALL, 0, uintptr(unsafe.Pointer(info)), options, 0, 0)
	exitSyscall()
	return errno
}

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
