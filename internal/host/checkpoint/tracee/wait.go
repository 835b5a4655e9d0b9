package tracee

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wakeSignal interrupts waitForEvent. The Go runtime has a handler for it that does nothing.
const wakeSignal = unix.SIGPWR

// signalAction is the kernel's struct sigaction.
type signalAction struct{ handler, flags, restorer, mask uint64 }

// prepareProcess adapts this process to eventWaiter.
var prepareProcess = sync.OnceValue(func() error {
	const restartFlag = 0x10000000 // SA_RESTART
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

// peekOptions select a stop or an exit of a thread that the calling thread traces, and leave it unconsumed.
// WCLONE excludes the calling thread's own children, which belong to other goroutines.
const peekOptions = unix.WEXITED | unix.WNOWAIT | unix.WNOTHREAD | unix.WCLONE

// waitID peeks at an event. It returns ErrExited if the calling thread has no tracee.
func waitID(info *childInfo, options int) error {
	for {
		err := unix.Waitid(unix.P_ALL, 0, (*unix.Siginfo)(unsafe.Pointer(info)), peekOptions|options, nil)
		switch {
		case errors.Is(err, unix.ECHILD):
			return ErrExited
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
}

// consumeStop reports false if the thread has just been killed. Without WEXITED, it cannot reap the thread.
func consumeStop(tid int) (stop Stop, isStopped bool) {
	var info childInfo
	_ = unix.Waitid(unix.P_PID, tid, (*unix.Siginfo)(unsafe.Pointer(&info)), unix.WSTOPPED|unix.WNOHANG|unix.WALL, nil)
	return Stop{Thread: &Thread{ID: tid}, Signal: syscall.Signal(info.status & 0xff), Event: int(info.status >> 8), reportedAt: time.Now()}, info.pid != 0
}

// reapThread releases a tracee that has exited, or passes it on to its parent.
func reapThread(tid int) {
	_ = unix.Waitid(unix.P_PID, tid, nil, unix.WEXITED|unix.WNOHANG|unix.WALL, nil)
}

// A wakeSignal that arrives just before waitid does not interrupt it, so it is repeated.
const minWakeRetryDelay, maxWakeRetryDelay = time.Millisecond, 100 * time.Millisecond

// eventWaiter lets other goroutines end one thread's wait for its tracees. The zero value is ready.
type eventWaiter struct {
	mu sync.Mutex
	// isWoken is set from wake until the next return from wait.
	isWoken    bool
	waitingID  int // the thread's ID from just before waitid until just after it, and otherwise 0
	retryTimer *time.Timer
}

// wait returns when waitID would find an event, or wake has been called since the last return. threadID is the caller's.
func (w *eventWaiter) wait(threadID int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.isWoken {
		w.waitingID = threadID
		w.mu.Unlock()
		waitForEvent(new(childInfo))
		w.mu.Lock()
	}
	if w.retryTimer != nil {
		w.retryTimer.Stop()
	}
	w.isWoken, w.waitingID, w.retryTimer = false, 0, nil
}

func (w *eventWaiter) wake() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.isWoken {
		w.isWoken = true
		w.interruptLocked(minWakeRetryDelay)
	}
}

func (w *eventWaiter) interruptLocked(retryDelay time.Duration) {
	if w.waitingID == 0 || !w.isWoken {
		return
	}
	_ = unix.Tgkill(os.Getpid(), w.waitingID, wakeSignal)
	w.retryTimer = time.AfterFunc(retryDelay, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.interruptLocked(min(2*retryDelay, maxWakeRetryDelay))
	})
}

// waitForEvent returns when waitID would find an event, or at wakeSignal. An ordinary system call would keep
// its runtime processor until the runtime's monitor takes it away, for up to 10 ms, and a host may have only two.
//
//go:nosplit
//go:norace
func waitForEvent(info *childInfo) {
	enterBlockingSyscall()
	_, _, _ = syscall.RawSyscall6(unix.SYS_WAITID, unix.P_ALL, 0, uintptr(unsafe.Pointer(info)), peekOptions, 0, 0)
	exitSyscall()
}

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
