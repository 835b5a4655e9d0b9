package sandbox

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// dataLimitSlackBytes allows for memory that is mapped but never touched, such as thread stacks, in a sandbox
// that has no cgroup.
const dataLimitSlackBytes = 512 << 20

// limitMemory limits a spare that is about to map mappedBytes of writable memory, by its cgroup or else by RLIMIT_DATA.
func (s spare) limitMemory(memoryMB int, mappedBytes uint64) error {
	limitBytes := uint64(memoryMB) << 20
	if s.cgroup != nil {
		return s.cgroup.SetMemoryLimit(int64(limitBytes))
	} else if memoryMB == 0 {
		return nil
	}
	dataBytes := mappedBytes + limitBytes + dataLimitSlackBytes
	return os.NewSyscallError("prlimit", unix.Prlimit(s.process.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: dataBytes, Max: dataBytes}, nil))
}

// handleExceededBuffers ends the sandbox as its cgroup would if that were charged for TCP and UDP sockets.
func (s *Sandbox) handleExceededBuffers() {
	s.session.ReportExit(fmt.Errorf("out of memory: the buffers of its sockets exceed the limit of %d MB", s.memoryMB))
	s.fail(errKilled)
}

// SetMemoryShare names the fraction of the host's memory that the sandbox has been admitted with. If the host runs out
// of memory, the kernel then kills the sandbox that is furthest above its share, and not the largest one.
func (s *Sandbox) SetMemoryShare(share float64) {
	const maxAdjustment = 1000
	adjustment := max(maxAdjustment-int(1000*share), launcher.MinOOMScoreAdjustment)
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if adjustment != s.oomScoreAdjustment && !s.isCgroupReleased {
		s.oomScoreAdjustment = adjustment
		_ = s.process.SetOOMScoreAdjustment(adjustment) // it may have exited
	}
}

// refreshOOMCause reports whether the kernel has killed a process in the sandbox's cgroup for lack of
// memory since forgetOwnOOMKill. An OuterLimit is permanent: whatever a handler makes of a subprocess's
// death is not its result.
func (s *Sandbox) refreshOOMCause() cgroup.OOMCause {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.cgroup != nil && !s.isCgroupReleased && !s.isKilled.Load() {
		s.oomCause = max(s.oomCause, s.cgroup.TakeOOMCause())
	}
	return s.oomCause
}

func (s *Sandbox) forgetOwnOOMKill() {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.oomCause == cgroup.OwnLimit {
		s.oomCause = cgroup.NoOOMKill
	}
}

// releaseCgroup lets another sandbox use the cgroup, whose counters then no longer describe this one.
func (s *Sandbox) releaseCgroup() {
	s.stopMemoryChecks()
	s.cgroup.Release()
}

// stopMemoryChecks ends every use of the cgroup.
func (s *Sandbox) stopMemoryChecks() {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	s.isCgroupReleased = true
}
