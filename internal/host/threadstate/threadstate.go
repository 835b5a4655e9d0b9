// Package threadstate reads the scheduler's view of other processes' threads from /proc.
package threadstate

import (
	"bytes"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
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
		stat := readThreadFile(id, "stat")
		state := stat[bytes.LastIndexByte(stat, ')')+1:] // follows the thread's name
		sample.IsRunnable = sample.IsRunnable || bytes.HasPrefix(state, []byte(" R"))
		sample.IsBlocked = sample.IsBlocked || bytes.HasPrefix(state, []byte(" D")) && !isVforkParent(id)

		var runTime, queueTime time.Duration
		_, _ = fmt.Sscan(string(readThreadFile(id, "schedstat")), &runTime, &queueTime)
		sample.RunTime += runTime
		sample.QueueTime += queueTime
	}
	return sample
}

// isVforkParent reports a thread that waits uninterruptibly for as long as its child chooses.
func isVforkParent(threadID int) bool {
	number := -1
	_, _ = fmt.Sscan(string(readThreadFile(threadID, "syscall")), &number)
	return number == unix.SYS_VFORK || number == unix.SYS_CLONE
}

// readThreadFile makes three system calls, and os.ReadFile nine.
func readThreadFile(threadID int, name string) []byte {
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/task/%[1]d/%s", threadID, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	content := make([]byte, 64) // holds the fields that Read uses
	length, _ := unix.Read(descriptor, content)
	return content[:max(0, length)]
}
