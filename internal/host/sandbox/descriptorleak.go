package sandbox

import (
	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
)

// isLeakingDescriptors reports whether the function's process uses over half of the descriptors that were free at its start.
// A later invocation could then fail with EMFILE because of what earlier ones have left open.
func (s *Sandbox) isLeakingDescriptors() bool {
	count := countDescriptors(s.process.PID)
	if count <= checkpoint.MaxDescriptors/2 {
		return false
	}
	initialCount := 0
	if s.image != nil {
		for _, file := range s.image.process.Files {
			for _, end := range file.Ends {
				initialCount += len(end.Descriptors)
			}
		}
	}
	return count-initialCount > checkpoint.MaxDescriptors-count
}

// countDescriptors returns 0 after the process's exit.
func countDescriptors(pid int) int {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	count, _ := process.FileDescriptorsLen()
	return count
}
