package sandbox

import (
	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// GetPrivateBytes returns the memory that the sandbox's exit would free, or zero after its exit. Without
// cgroups it leaves out subprocesses and /tmp.
func (s *Sandbox) GetPrivateBytes() int64 {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	switch {
	case s.isCgroupReleased:
		return 0
	case s.cgroup != nil:
		return s.cgroup.GetUsedBytes()
	}
	process, err := procfs.NewProc(s.process.PID)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // The process may have exited.
	return int64(status.RssAnon)
}

// IsRunnable reports whether a thread of the sandbox is running or waiting for a CPU.
func (s *Sandbox) IsRunnable() bool { return threadstate.Read(s.ListThreadIDs()).IsRunnable }
