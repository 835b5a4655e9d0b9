package versions

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// usage holds the totals of one opening of a version, from which schedulers learn its costs; see wire.VersionUsage.
type usage struct {
	restoreCount, runCount, shortRunCount atomic.Uint64
	starts, cpu, firstRunCPU              durationTotal
}

type durationTotal struct{ count, microseconds atomic.Uint64 }

func (t *durationTotal) add(duration time.Duration) {
	t.microseconds.Add(uint64(duration.Microseconds()))
	t.count.Add(1)
}

// GetUsage returns nil for a version that is not open.
func (c *Cache) GetUsage(manifest chunk.Hash) *wire.VersionUsage {
	c.mutex.Lock()
	e := c.entries[manifest]
	c.mutex.Unlock()
	if e == nil {
		return nil
	}
	totals := &wire.VersionUsage{
		RestoreCount: e.usage.restoreCount.Load(), RunCount: e.usage.runCount.Load(),
		StartCount: e.usage.starts.count.Load(), StartUs: e.usage.starts.microseconds.Load(),
		EndedCount: e.usage.cpu.count.Load(), CpuUs: e.usage.cpu.microseconds.Load(), IsAwaited: e.isAwaited.Load(),
		FirstRunCount: e.usage.firstRunCPU.count.Load(), FirstRunCpuUs: e.usage.firstRunCPU.microseconds.Load(), ShortRunCount: e.usage.shortRunCount.Load(),
	}
	if isClosed(e.startable) {
		totals.StallUs = uint64(e.volume.GetLoadTime().Microseconds())
	}
	return totals
}

// CountStarting returns the restored sandboxes that have an invocation and have not entered its handler.
func (c *Cache) CountStarting() int { return int(c.startingCount.Load()) }

// measureStart counts the sandbox as starting until invocation is delivered or end is called. end must follow recordRun.
func (s *Sandbox) measureStart(invocation *runtimeapi.Invocation) (end func()) {
	cache, onDelivered := s.entry.cache, invocation.OnDelivered
	cache.startingCount.Add(1)
	var startCPUTime atomic.Int64
	endStart := sync.OnceFunc(func() { cache.startingCount.Add(-1) })
	invocation.OnDelivered = func(deliveredAt time.Time) {
		if onDelivered != nil {
			onDelivered(deliveredAt)
		}
		s.entry.usage.starts.add(s.launchTime + s.takeCPUTime())
		startCPUTime.Store(s.recordedCPUTime.Load())
		endStart()
		cache.config.OnChange(s.entry.manifest)
	}
	return func() {
		endStart()
		if cpuTime := time.Duration(s.recordedCPUTime.Load() - startCPUTime.Load()); cpuTime > 0 {
			s.entry.usage.firstRunCPU.add(cpuTime)
		}
	}
}

// recordRun counts an invocation that has ended.
func (s *Sandbox) recordRun(startedAt time.Time) {
	if time.Since(startedAt) < placement.MaxShortRunTime {
		s.entry.usage.shortRunCount.Add(1)
	}
	if cpuTime := s.takeCPUTime(); cpuTime > 0 {
		s.entry.usage.cpu.add(cpuTime)
	}
}

// takeCPUTime returns the sandbox's CPU time since the previous call, or zero once it has exited.
func (s *Sandbox) takeCPUTime() time.Duration {
	total := s.GetCPUTime()
	return max(0, total-time.Duration(s.recordedCPUTime.Swap(int64(total))))
}
