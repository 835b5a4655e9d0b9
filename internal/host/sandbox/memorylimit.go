package sandbox

import (
	"cmp"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
)

const (
	// initialCgroupCount is how many cgroups a host creates before its first start.
	initialCgroupCount = 16
	// dataLimitSlackBytes allows for memory that is mapped but never touched,
	// such as thread stacks, in a sandbox that has no cgroup.
	dataLimitSlackBytes = 512 << 20
)

// memoryLimiter gives every sandbox a cgroup, or else every sandbox RLIMIT_DATA.
type memoryLimiter struct {
	pool *cgroup.Pool // nil if cgroups are off

	mu         sync.Mutex
	lastLimits cgroup.Limits // predicts the next start's, which then need no write
}

// createInitialCgroups keeps their creation, which takes a machine-wide lock, out of the first burst.
// A start creates any that are still missing.
func (l *memoryLimiter) createInitialCgroups() {
	for range initialCgroupCount {
		group, _ := l.acquire()
		defer l.release(group)
	}
}

// acquire returns nil if cgroups are off.
func (l *memoryLimiter) acquire() (*cgroup.Group, error) {
	if l.pool == nil {
		return nil, nil
	}
	l.mu.Lock()
	limits := l.lastLimits
	l.mu.Unlock()
	return l.pool.Acquire(limits)
}

func (l *memoryLimiter) release(group *cgroup.Group) {
	if group != nil {
		group.Release()
	}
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
