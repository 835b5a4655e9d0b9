package host

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/internal/host/cgroup"
)

const (
	// memoryReserveDivisor makes the host keep one twentieth of the machine's memory available.
	memoryReserveDivisor = 20
	// residencyDivisor leaves half of the available memory to new sandboxes and the disk cache's pages.
	residencyDivisor = 2
	budgetInterval   = 5 * time.Second
	// budgetStepBytes keeps small changes of the budget from causing reports.
	budgetStepBytes = 32 << 20
)

// memoryMonitor tracks the machine's available memory. Sandboxes share most of their pages, so
// the sum of their limits says little about what they use.
type memoryMonitor struct {
	headroom cgroup.Headroom
	isLow    atomic.Bool
	// budgetBytes is the memory for the pages of filled versions. Those pages count as available, so
	// a fill does not change it.
	budgetBytes atomic.Int64
	budgetedAt  time.Time
}

// refresh returns the available memory above the reserve, or zero if it is unknown.
func (m *memoryMonitor) refresh() (spareBytes int64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	if info, err := proc.Meminfo(); err == nil && info.MemAvailableBytes != nil && info.MemTotalBytes != nil {
		spareBytes = int64(*info.MemAvailableBytes) - int64(*info.MemTotalBytes/memoryReserveDivisor)
	}
	m.isLow.Store(spareBytes < 0)
	return max(0, spareBytes)
}

// updateMemoryBudget reads no file until budgetInterval has passed.
func (h *Host) updateMemoryBudget() {
	if time.Since(h.memory.budgetedAt) < budgetInterval {
		return
	}
	h.memory.budgetedAt = time.Now()
	var budgetBytes int64
	if !h.config.DisableFill {
		budgetBytes = min(h.memory.refresh(), h.memory.headroom.GetAvailableBytes()) / residencyDivisor / budgetStepBytes * budgetStepBytes
	}
	h.versions.SetMemoryBudget(budgetBytes)
	if h.memory.budgetBytes.Swap(budgetBytes) != budgetBytes {
		h.sessions.MarkLoadChanged()
	}
}

// relieveMemoryPressure kills half of the idle sandboxes if memory is low.
func (h *Host) relieveMemoryPressure() {
	counts := h.slots.GetCounts()
	if counts.Busy()+counts.Idle == 0 && !h.memory.isLow.Load() {
		return
	}
	if h.memory.refresh(); h.memory.isLow.Load() {
		h.slots.EvictIdle((counts.Idle + 1) / 2)
	}
}

func (h *Host) hasMemory() bool { return !h.memory.isLow.Load() }
