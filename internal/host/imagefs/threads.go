package imagefs

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// threadSample is the scheduler's view of a group of threads.
type threadSample struct {
	// isBlocked reports a thread in an uninterruptible wait, as for a FUSE reply or a locked page.
	isBlocked bool
	// runTime and queueTime are the threads' total times on a CPU and waiting for one.
	runTime, queueTime time.Duration
}

// sampleThreads skips a thread that has exited.
func sampleThreads(threadIDs []int) *threadSample {
	sample := &threadSample{}
	for _, id := range threadIDs {
		var runTime, queueTime time.Duration
		_, _ = fmt.Sscan(string(readThreadFile(id, "schedstat")), &runTime, &queueTime)
		sample.runTime += runTime
		sample.queueTime += queueTime
		sample.isBlocked = sample.isBlocked || isBlocked(id)
	}
	return sample
}

func isBlocked(threadID int) bool {
	stat := readThreadFile(threadID, "stat")
	if !bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" D")) {
		return false
	}
	// The parent of a vfork waits uninterruptibly too, for as long as its child chooses.
	number := -1
	_, _ = fmt.Sscan(string(readThreadFile(threadID, "syscall")), &number)
	return !slices.Contains([]int{unix.SYS_VFORK, unix.SYS_CLONE}, number)
}

func readThreadFile(threadID int, name string) []byte {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/%s", threadID, name))
	return content
}
