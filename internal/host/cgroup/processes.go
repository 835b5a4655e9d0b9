package cgroup

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A limit on process IDs has a reserve of one in reserveDivisor, and at most maxReservedProcesses.
const reserveDivisor, maxReservedProcesses = 8, 1024

// The IDs that other processes hold reduce the reserve by a factor of up to maxReserveReduction.
const maxReserveReduction = 4

// ProcessHeadroom reads the limits on processes and threads that this process shares with its sandboxes: the machine's, and
// those of its cgroups. The kernel keeps one reserve of each from the sandboxes, because a Go program that cannot start a
// thread aborts. A shortage begins one further reserve earlier, so that it can be ended before any fork or clone fails.
type ProcessHeadroom []processLimit

type processLimit struct {
	maxCount int
	// descriptor is an open pids.current or /proc/loadavg.
	descriptor int
}

func (l processLimit) getReserve() int { return min(l.maxCount/reserveDivisor, maxReservedProcesses) }

func (l processLimit) readCount() int {
	var content [128]byte
	length, _ := unix.Pread(l.descriptor, content[:], 0)
	text := string(content[:max(0, length)])
	text = text[strings.IndexByte(text, '/')+1:] // In loadavg the count follows that of the runnable threads.
	text, _, _ = strings.Cut(text, " ")
	count, _ := strconv.Atoi(strings.TrimSpace(text))
	return count
}

// OpenProcessHeadroom reads the limits once. The caller must call Close.
func OpenProcessHeadroom() (headroom ProcessHeadroom) {
	addLimit := func(maxCount int, usagePath string) {
		if maxCount == 0 {
			return
		}
		if descriptor, err := unix.Open(usagePath, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			headroom = append(headroom, processLimit{maxCount, descriptor})
		}
	}
	addLimit(min(readCounter("/proc/sys/kernel", counter{file: "pid_max"}), readCounter("/proc/sys/kernel", counter{file: "threads-max"})), "/proc/loadavg")
	if _, own, err := findCgroup("pids"); err == nil {
		for _, directory := range listAncestors(own) {
			addLimit(readCounter(directory, counter{file: "pids.max"}), filepath.Join(directory, "pids.current"))
		}
	}
	return headroom
}

// Close must follow the last call of HasShortage.
func (h ProcessHeadroom) Close() {
	for _, limit := range h {
		unix.Close(limit.descriptor)
	}
}

// HasShortage reports whether fewer than two reserves are left of any limit. They are a share of what the processes outside pool
// leave, or those alone could cause a shortage that no kill ends. pool may be nil.
func (h ProcessHeadroom) HasShortage(pool *Pool) bool {
	return slices.ContainsFunc(h, func(limit processLimit) bool {
		freeCount, reserve := limit.maxCount-limit.readCount(), limit.getReserve()
		if freeCount < 2*reserve && pool != nil && pool.processDirectory != "" {
			availableCount := freeCount + readCounter(pool.processDirectory, counter{file: "pids.current"})
			reserve = min(reserve, max(availableCount/reserveDivisor, reserve/maxReserveReduction))
		}
		return freeCount < 2*reserve
	})
}

// LimitProcesses makes the kernel keep the reserves of headroom from all of the pool's sandboxes together. It must precede AddLauncher.
func (p *Pool) LimitProcesses(headroom ProcessHeadroom) error {
	if p == nil || len(headroom) == 0 {
		return nil
	}
	version, own, err := findCgroup("pids")
	directory := p.subtree.directory
	switch {
	case err != nil:
	case version == version2:
		err = writeValue(filepath.Dir(directory), "cgroup.subtree_control", "+pids")
	case own != filepath.Dir(directory):
		if p.processSubtree, err = createSubtree(own); err == nil {
			directory = p.processSubtree.directory
		}
	}
	if err != nil {
		return fmt.Errorf("use the pids controller: %w", err)
	}
	p.processDirectory = directory
	lowest := slices.MinFunc(headroom, func(a, b processLimit) int { return a.maxCount - b.maxCount })
	return writeValue(directory, "pids.max", strconv.Itoa(lowest.maxCount-lowest.getReserve()))
}

// AddLauncher applies LimitProcesses to the future descendants of the process pid, where joining a Group does not.
func (p *Pool) AddLauncher(pid int) error {
	if p == nil || p.processSubtree == nil {
		return nil
	}
	return writeValue(p.processSubtree.directory, "cgroup.procs", strconv.Itoa(pid))
}
