package sandbox

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
)

// The kernel keeps state for every pair of memory cgroup and superblock, and a
// sandbox has three superblocks. A cgroup for each of 20,000 sandboxes on one
// machine would make every start cost time in proportion to the number running.
// See journal/sandbox-density.md.
const (
	// guaranteedCgroups is how many cgroups a host may create on any machine.
	guaranteedCgroups = 16
	// maxMachineCgroups stops the creation of further ones.
	maxMachineCgroups = 2048
	// recountInterval is how long a machine that has reached maxMachineCgroups is assumed to stay there.
	recountInterval = time.Second

	// dataLimitSlackBytes allows for memory that is mapped but never touched,
	// such as thread stacks, in a sandbox that has no cgroup.
	dataLimitSlackBytes = 512 << 20
)

// memoryLimiter gives sandboxes cgroups while those are cheap, and RLIMIT_DATA
// otherwise.
type memoryLimiter struct {
	pool *cgroup.Pool // nil if cgroups are off

	mu           sync.Mutex
	createdCount int
	usedCount    int
	lastLimits   cgroup.Limits // predicts the next start's, which then need no write
	foundFullAt  time.Time
}

// createGuaranteedCgroups keeps their creation, which takes a machine-wide lock, out of the first burst.
// A start creates any that are still missing.
func (l *memoryLimiter) createGuaranteedCgroups() {
	if countMachineCgroups() >= maxMachineCgroups {
		return
	}
	for range guaranteedCgroups {
		group, _ := l.acquire()
		defer l.release(group)
	}
}

// acquire returns nil if the sandbox gets no cgroup.
func (l *memoryLimiter) acquire() (*cgroup.Group, error) {
	l.mu.Lock()
	if l.pool == nil || (l.usedCount >= max(l.createdCount, guaranteedCgroups) && l.isMachineFullLocked()) {
		l.mu.Unlock()
		return nil, nil
	}
	l.usedCount++
	l.createdCount = max(l.createdCount, l.usedCount)
	limits := l.lastLimits
	l.mu.Unlock()

	group, err := l.pool.Acquire(limits)
	if err != nil {
		l.countRelease()
	}
	return group, err
}

func (l *memoryLimiter) isMachineFullLocked() bool {
	if time.Since(l.foundFullAt) < recountInterval {
		return true
	}
	if countMachineCgroups() < maxMachineCgroups {
		return false
	}
	l.foundFullAt = time.Now()
	return true
}

func (l *memoryLimiter) release(group *cgroup.Group) {
	if group != nil {
		group.Release()
		l.countRelease()
	}
}

func (l *memoryLimiter) countRelease() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.usedCount--
}

// apply limits a spare that is about to map mappedBytes of writable memory.
func (l *memoryLimiter) apply(prepared spare, memoryMB int, mappedBytes uint64) error {
	limits := cgroup.Limits{MemoryBytes: int64(memoryMB) << 20}
	if prepared.cgroup != nil {
		l.mu.Lock()
		l.lastLimits = cmp.Or(limits, l.lastLimits)
		l.mu.Unlock()
		return prepared.cgroup.SetLimits(limits)
	}
	if memoryMB == 0 {
		return nil
	}
	dataBytes := mappedBytes + uint64(limits.MemoryBytes) + dataLimitSlackBytes
	return os.NewSyscallError("prlimit", unix.Prlimit(prepared.process.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: dataBytes, Max: dataBytes}, nil))
}

func (l *memoryLimiter) close() error {
	if l.pool == nil {
		return nil
	}
	return l.pool.Close()
}

// refreshOOMCause reports whether the kernel has killed a process in the sandbox's cgroup for lack of
// memory since forgetOwnOOMKill. An OuterLimit is permanent: whatever a handler makes of a subprocess's
// death is not its result.
func (s *Sandbox) refreshOOMCause() cgroup.OOMCause {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.cgroup != nil && !s.isCgroupReleased && !s.isKilled.Load() {
		s.oomCause = max(s.oomCause, s.cgroup.TakeOOMCause())
	}
	return s.oomCause
}

func (s *Sandbox) forgetOwnOOMKill() {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	if s.oomCause == cgroup.OwnLimit {
		s.oomCause = cgroup.NoOOMKill
	}
}

// releaseCgroup lets another sandbox use the cgroup, whose counters then no longer describe this one.
func (s *Sandbox) releaseCgroup() {
	s.cgroupMu.Lock()
	defer s.cgroupMu.Unlock()
	s.isCgroupReleased = true
	s.manager.memory.release(s.cgroup)
}

// countMachineCgroups returns the number of memory cgroups, or 0 if it is unknown.
func countMachineCgroups() int {
	var hierarchy, count int
	if scanLine("/proc/cgroups", "memory %d %d", &hierarchy, &count) || scanLine("/sys/fs/cgroup/cgroup.stat", "nr_descendants %d", &count) {
		return count
	}
	return 0
}

// scanLine parses the first line of a file that matches format.
func scanLine(path, format string, values ...any) bool {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if _, err := fmt.Sscanf(line, format, values...); err == nil {
			return true
		}
	}
	return false
}
