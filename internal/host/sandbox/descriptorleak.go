package sandbox

import (
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/machine/procfile"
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
	directory := procfile.Path(pid, "fd")
	var stat unix.Stat_t
	if unix.Stat(directory, &stat) == nil && stat.Size > 0 { // since Linux 6.2
		return int(stat.Size)
	}
	descriptors, _ := procfile.ListNumbers(directory)
	return len(descriptors)
}
