package tracee

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A stop from outside would keep a run in its slot until its timeout, or a start until the timeout of restores, while
// the host looks healthy. So only a sandbox can stop its own processes. See journal/bugs/stopped-children-of-a-host.md.

const codeStopped = 5 // CLD_STOPPED

// ContinueStoppedChildren sends SIGCONT to the untraced children of this process that a signal has stopped, and returns
// their number. It consumes no event. An event of a tracee can hide the remaining children until the next call.
func ContinueStoppedChildren() (continuedCount int) {
	for previousID := int32(0); ; continuedCount++ {
		var info childInfo
		err := unix.Waitid(unix.P_ALL, 0, (*unix.Siginfo)(unsafe.Pointer(&info)), unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil)
		if err != nil || info.code != codeStopped || info.pid == previousID {
			return continuedCount
		}
		previousID = info.pid
		_ = unix.Kill(int(info.pid), unix.SIGCONT) // it may have been killed
	}
}

// inspectSender takes a signal-delivery stop, and removes its signal if that is a SIGSTOP from outside.
func (s *Supervisor) inspectSender(stop *Stop) {
	switch {
	case !isFromOutside(stop.Thread):
		s.hasOwnStop = s.hasOwnStop || stop.Signal >= unix.SIGSTOP && stop.Signal <= unix.SIGTTOU
	case stop.Signal == unix.SIGSTOP:
		stop.Signal = 0
	default:
		s.observer.OnOutsideSignal(stop.Signal)
	}
}

// enterGroupStop ends a stop that began before the supervisor attached.
func (s *Supervisor) enterGroupStop(thread *Thread) {
	_ = thread.Listen()
	if !s.hasOwnStop {
		_ = unix.Kill(s.pid, unix.SIGCONT)
	}
}
