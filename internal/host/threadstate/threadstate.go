// Package threadstate reads the scheduler's view of other processes' threads from /proc.
package threadstate

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// Sample describes a group of threads.
type Sample struct {
	// IsRunnable reports a thread that has a CPU or waits for one.
	IsRunnable bool
	// IsBlocked reports a thread in an uninterruptible wait, as for a FUSE reply or a locked page.
	IsBlocked bool
	Times
}

// Times are the total times of a group of threads on a CPU and waiting for one. QueueTime lacks a wait that has not ended.
type Times struct{ RunTime, QueueTime time.Duration }

// Add includes the times of other threads.
func (t *Times) Add(other Times) {
	t.RunTime += other.RunTime
	t.QueueTime += other.QueueTime
}

// Merge includes a sample of other threads.
func (s *Sample) Merge(other Sample) {
	s.IsRunnable, s.IsBlocked = s.IsRunnable || other.IsRunnable, s.IsBlocked || other.IsBlocked
	s.Add(other.Times)
}

// Read samples one thread after another, and skips any that has exited.
func Read(threadIDs []int) (sample Sample) {
	for _, id := range threadIDs {
		sample.Merge(ReadThread(id))
	}
	return sample
}

// ReadProcessTree samples the threads of process pid and of its descendants.
func ReadProcessTree(pid int) Sample {
	threadIDs, _ := procfile.ListNumbers(procfile.Path(pid, "task"))
	sample := Read(threadIDs)
	for _, id := range threadIDs {
		children, _ := procfile.Read(procfile.Path(pid, "task", strconv.Itoa(id), "children"))
		for child := range strings.FieldsSeq(children) {
			childPID, _ := strconv.Atoi(child)
			sample.Merge(ReadProcessTree(childPID))
		}
	}
	return sample
}

// ReadThread returns the zero Sample for a thread that has been reaped.
func ReadThread(threadID int) Sample {
	sample := ReadStates([]int{threadID})
	sample.Times = ReadTimes(threadID)
	return sample
}

// ReadStates is Read without the times. It stops at the first runnable thread, so IsBlocked is then unknown.
func ReadStates(threadIDs []int) (sample Sample) {
	for _, id := range threadIDs {
		if sample.IsRunnable {
			break
		}
		state := procfile.ReadState(id)
		sample.Merge(Sample{IsRunnable: state == "R", IsBlocked: state == "D" && !isVforkParent(id)})
	}
	return sample
}

// ReadTimes returns zeros for a thread that has been reaped.
func ReadTimes(threadID int) Times {
	runText, rest, _ := bytes.Cut(procfile.ReadHead("/proc/"+strconv.Itoa(threadID)+"/schedstat", make([]byte, 64)), []byte(" "))
	queueText, _, _ := bytes.Cut(rest, []byte(" "))
	runNs, _ := strconv.ParseInt(string(runText), 10, 64)
	queueNs, _ := strconv.ParseInt(string(queueText), 10, 64)
	return Times{time.Duration(runNs), time.Duration(queueNs)}
}

// ReadCPUTime returns the CPU time of the processes whose leaders are among threadIDs, and opens no file. It changes
// whenever one of their threads has run and stopped again.
func ReadCPUTime(threadIDs ...int) (total time.Duration) {
	const schedulerClock = 2 // The ID is that of clock_getcpuclockid(3).
	for _, id := range threadIDs {
		var cpuTime unix.Timespec
		_ = unix.ClockGettime(int32(^id<<3|schedulerClock), &cpuTime) // fails for any other thread, and for a reaped one
		total += time.Duration(cpuTime.Nano())
	}
	return total
}

// isVforkParent reports a thread that waits uninterruptibly for as long as its child chooses.
func isVforkParent(threadID int) bool {
	number := -1
	call, _ := procfile.Read(procfile.Path(threadID, "syscall"))
	_, _ = fmt.Sscan(call, &number)
	return number == unix.SYS_VFORK || number == unix.SYS_CLONE
}
