package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/procfile"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// What a handler makes of a signal from outside its sandbox is not its result. The supervisor sees the
// sender of every signal but SIGKILL, which counts as the function's only if the sandbox asked for it
// or exceeded one of its own limits.

var (
	errOutsideKill    = errors.New("a process of the sandbox was killed from outside, or because the host ran out of memory")
	errOutsideSignal  = errors.New("a process of the sandbox received a signal from outside")
	errStoppedTimeout = errors.New("the function timed out in a sandbox that had been stopped from outside")
)

const (
	allProcesses = -1
	// maxKillTargets bounds killTargets.ids, which forgets the oldest first.
	maxKillTargets = 2048
)

// killTargets holds what a sandbox has sent SIGKILL to, as arguments of kill(2) in its PID namespace.
type killTargets struct {
	mu  sync.Mutex
	ids []int
}

func (k *killTargets) add(id int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ids = append(k.ids[max(0, len(k.ids)+1-maxKillTargets):], id)
}

func (k *killTargets) containsAny(ids ...int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(ids, func(id int) bool { return slices.Contains(k.ids, id) })
}

// findKillTarget returns the target of a notified call that sends SIGKILL, now or at its parent's death.
func findKillTarget(call *seccomp.Notification) int {
	target := int(int32(call.Args[0]))
	caller, _ := procfile.ReadFields(procfile.Path(call.ThreadID, "status"))
	switch {
	case call.Number == unix.SYS_PIDFD_SEND_SIGNAL:
		pidfd, _ := procfile.ReadFields(procfile.Path(call.ThreadID, "fdinfo", strconv.Itoa(target)))
		return max(0, pidfd.GetInnermostID("NSpid")) // -1 once it is reaped
	case call.Number == unix.SYS_PRCTL || call.Number == unix.SYS_TKILL && target == caller.GetInnermostID("NSpid"):
		return caller.GetInnermostID("NStgid")
	case target == 0:
		return -caller.GetInnermostID("NSpgid")
	}
	return target
}

// isOwnKill reports whether the function caused the SIGKILL that ended thread tid, which is not reaped.
func (s *Sandbox) isOwnKill(tid int) bool {
	cause := s.refreshOOMCause()
	if cause == cgroup.OuterLimit {
		return false
	}
	status, _ := procfile.ReadFields(procfile.Path(tid, "status"))
	var cpuLimit unix.Rlimit
	return cause == cgroup.OwnLimit ||
		s.killTargets.containsAny(allProcesses, status.GetInnermostID("NStgid"), -status.GetInnermostID("NSpgid")) ||
		unix.Prlimit(tid, unix.RLIMIT_CPU, nil, &cpuLimit) == nil && cpuLimit.Max != unix.RLIM_INFINITY
}

func (s *Sandbox) handleKilledThread(tid int) {
	if !s.isKilled.Load() && !s.isOwnKill(tid) {
		s.fail(errOutsideKill)
	}
}

func (s *Sandbox) handleOutsideSignal(signal syscall.Signal) {
	switch signal {
	case unix.SIGCONT:
	case unix.SIGSTOP:
		s.wasStopped.Store(true)
	default:
		s.fail(fmt.Errorf("%w: %s", errOutsideSignal, signal))
	}
}
