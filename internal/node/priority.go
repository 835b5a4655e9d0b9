package node

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/host/parallelism"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// DefaultNice gives a gateway, scheduler or store 28 times the CPU weight of a host. On a shared
// machine, a burst of restores then delays starts and not decisions or Raft heartbeats.
const DefaultNice = -15

// raiseHostThreads leaves the process's former nice value to its sandboxes. At a positive one, the kernel
// lets the timeout of poll or epoll_wait end 0.5% late instead of 0.1%, which is 50 ms in 10 s.
var raiseHostThreads = sync.OnceValue(func() error { return setThreadNice(launcher.GetNice() - launcher.NiceIncrement) })

// setThreadNice sets the nice value of each thread. A new thread inherits it, so the threads are listed
// again until none is new.
func setThreadNice(nice int) error {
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
	return nil
}

// setNice sets the nice value of the process and of the session that it leads.
func setNice(nice int) error {
	if err := setThreadNice(nice); err != nil {
		return err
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

// getMonitorSlack bounds how late the runtime takes a processor from a blocked system call. A host may run on one
// processor. A store keeps all of its own, and saves a tenth of its CPU time with more slack; see journal/store-rounds.md.
func (c Config) getMonitorSlack() time.Duration {
	if c.HasRole(api.RoleStore) && !c.HasRole(api.RoleHost) {
		return parallelism.LongMonitorSlack
	}
	return parallelism.ShortMonitorSlack
}
