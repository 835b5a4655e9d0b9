package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// What a handler makes of a signal from outside its sandbox is not its result. The supervisor sees the
// sender of every signal but SIGKILL, which counts as the function's only if the sandbox asked for it
// or exceeded one of its own limits.

var (
	errOutsideKill   = errors.New("a process of the sandbox was killed from outside, or because the host ran out of memory")
	errOutsideSignal = errors.New("a process of the sandbox received a signal from outside")
)

const (
	allProcesses = -1
	// maxKillTargets bounds killTargets, which forgets the oldest first.
	maxKillTargets = 2048
)

// killTarget is an argument of kill(2) in a sandbox's PID namespace.
type killTarget struct {
	id int
	// parentThreadID, unless it is 0, is the thread of the host's PID namespace whose exit sends the signal.
	parentThreadID int
}

// killTargets holds what a sandbox has sent SIGKILL to, or has asked it for.
type killTargets struct {
	mu      sync.Mutex
	targets []killTarget
}

func (k *killTargets) add(target killTarget) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.targets = append(k.targets[max(0, len(k.targets)+1-maxKillTargets):], target)
}

func (k *killTargets) containsAny(ids ...int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(k.targets, func(target killTarget) bool {
		return slices.Contains(ids, target.id) && (target.parentThreadID == 0 || isExiting(target.parentThreadID))
	})
}

// isExiting reports a thread that is gone or has begun to exit, which precedes its children's parent-death signals.
func isExiting(tid int) bool {
	const exitingFlag = 4 // PF_EXITING
	stat, err := procfile.ReadThreadStat(tid)
	if err != nil {
		return true
	}
	flags, _ := strconv.Atoi(stat[procfile.StatFlags])
	return flags&exitingFlag != 0
}

// recordKill precedes a notified call that sends SIGKILL. A thread's ID, such as the process ID from before the
// snapshot, stands for its whole process.
func (s *Sandbox) recordKill(call *seccomp.Notification) {
	defer call.Continue()
	target := findKillTarget(call)
	if call.Number == unix.SYS_PRCTL {
		if parent := s.findParentThread(call.ThreadID); parent != 0 {
			s.killTargets.add(killTarget{target, parent})
		}
		return
	}
	for _, tid := range s.ListThreadIDs() {
		if status, _ := procfile.ReadFields(procfile.Path(tid, "status")); target > 0 && status.GetInnermostID("NSpid") == target {
			target = status.GetInnermostID("NStgid")
			break
		}
	}
	s.killTargets.add(killTarget{id: target})
}

// findParentThread returns the thread of the sandbox that is the parent of the process of thread tid, or 0.
func (s *Sandbox) findParentThread(tid int) int {
	status, _ := procfile.ReadFields(procfile.Path(tid, "status"))
	parent := int(status.GetNumber("PPid", 10))
	if !slices.Contains(s.ListThreadIDs(), parent) {
		return 0 // the host, or the sandbox's init
	}
	threads, _ := procfile.ListNumbers(procfile.Path(parent, "task"))
	for _, thread := range threads {
		children, err := procfile.Read(procfile.Path(parent, "task", strconv.Itoa(thread), "children"))
		if err == nil && slices.Contains(strings.Fields(children), status.GetText("Tgid")) {
			return thread
		}
	}
	return parent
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
	return cause == cgroup.OwnLimit ||
		s.killTargets.containsAny(allProcesses, status.GetInnermostID("NStgid"), -status.GetInnermostID("NSpgid")) || hasHardCPULimit(tid)
}

// hasHardCPULimit reads procfs, because prlimit for another user's process needs CAP_SYS_RESOURCE.
func hasHardCPULimit(tid int) bool {
	limits, _ := procfile.Read(procfile.Path(tid, "limits"))
	_, row, _ := strings.Cut(limits, "Max cpu time")
	var soft, hard string
	_, err := fmt.Sscan(row, &soft, &hard)
	return err == nil && hard != "unlimited"
}

func (s *Sandbox) handleKilledThread(tid int) {
	if !s.isKilled.Load() && !s.isOwnKill(tid) {
		s.fail(errOutsideKill)
	}
}

func (s *Sandbox) handleOutsideSignal(signal syscall.Signal) {
	if signal != unix.SIGCONT {
		s.fail(fmt.Errorf("%w: %s", errOutsideSignal, signal))
	}
}
