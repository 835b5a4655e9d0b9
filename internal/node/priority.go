package node

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// DefaultNice gives a gateway, scheduler or store 28 times the CPU weight of a host. On a shared
// machine, a burst of restores then delays starts and not decisions or Raft heartbeats.
const DefaultNice = -15

// setNice sets the nice value of the process. Linux keeps one for each thread, which a new thread
// inherits, so the threads are listed again until none is new.
func setNice(nice int) error {
	isSet := map[int]bool{}
	for previousCount := -1; len(isSet) > previousCount; {
		previousCount = len(isSet)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return fmt.Errorf("list threads: %w", err)
		}
		for _, thread := range threads {
			if err := unix.Setpriority(unix.PRIO_PROCESS, thread.PID, nice); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set nice value %d: %w", nice, err)
			}
			isSet[thread.PID] = true
		}
	}
	// With autogroups, the kernel weighs sessions against each other. A session that the node does not
	// lead belongs to someone's shell.
	if session, _ := unix.Getsid(0); session != os.Getpid() {
		return nil
	}
	if err := os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("set nice value %d for the session: %w", nice, err)
	}
	return nil
}
