// Package threadstate reads the scheduler's view of other processes' threads from /proc.
package threadstate

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/procfile"
)

// Sample describes a group of threads.
type Sample struct {
	// IsRunnable reports a thread that has a CPU or waits for one.
	IsRunnable bool
	// IsBlocked reports a thread in an uninterruptible wait, as for a FUSE reply or a locked page.
	IsBlocked bool
	// RunTime and QueueTime are the threads' total times on a CPU and waiting for one.
	RunTime, QueueTime time.Duration
}

// Read samples one thread after another, and skips any that has exited.
func Read(threadIDs []int) (sample Sample) {
	for _, id := range threadIDs {
		state := procfile.ReadState(id)
		sample.IsRunnable = sample.IsRunnable || state == "R"
		sample.IsBlocked = sample.IsBlocked || state == "D" && !isVforkParent(id)

		var runTime, queueTime time.Duration
		times, _ := procfile.Read(procfile.Path(id, "schedstat"))
		_, _ = fmt.Sscan(times, &runTime, &queueTime)
		sample.RunTime += runTime
		sample.QueueTime += queueTime
	}
	return sample
}

// isVforkParent reports a thread that waits uninterruptibly for as long as its child chooses.
func isVforkParent(threadID int) bool {
	number := -1
	call, _ := procfile.Read(procfile.Path(threadID, "syscall"))
	_, _ = fmt.Sscan(call, &number)
	return number == unix.SYS_VFORK || number == unix.SYS_CLONE
}
