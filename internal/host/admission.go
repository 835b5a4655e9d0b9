package host

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/cpufeature"
	"github.com/burst-runtime/burst/internal/host/versions"
	"github.com/burst-runtime/burst/internal/scheduler/session"
	"github.com/burst-runtime/burst/internal/wire"
)

// memoryReserveDivisor makes the host keep one twentieth of the machine's memory available.
const memoryReserveDivisor = 20

// memoryMonitor tracks the machine's available memory. Sandboxes share most of their pages, so
// the sum of their limits says little about what they use.
type memoryMonitor struct {
	isLow atomic.Bool
}

func (m *memoryMonitor) refresh() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if info, err := proc.Meminfo(); err == nil && info.MemAvailable != nil && info.MemTotal != nil {
		m.isLow.Store(*info.MemAvailable < *info.MemTotal/memoryReserveDivisor)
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

func (h *Host) canRestore() bool { return h.hasMemory() && !h.versions.IsCongested() }

// canRun reports whether version is well formed and needs no CPU feature that the host lacks.
func (h *Host) canRun(version *wire.Version) bool {
	return len(version.GetManifest()) == chunk.HashSize && h.config.CPUFeatures.Missing(cpufeature.Set(version.RequiredCpuFeatures)) == 0
}

// schedulerInterface implements session.Host.
type schedulerInterface struct{ *Host }

func (h schedulerInterface) Reserve(reservationID uint64, version *wire.Version) bool {
	return h.lease.State().Valid && h.canRun(version) && h.slots.Reserve(reservationID, version)
}

func (h schedulerInterface) CancelReservation(reservationID uint64) { h.slots.Cancel(reservationID) }

func (h schedulerInterface) Prefetch(ctx context.Context, version *wire.Version) error {
	if !h.canRun(version) {
		return fmt.Errorf("this host cannot run version %x", version.GetManifest())
	}
	return h.versions.Prefetch(ctx, version)
}

func (h schedulerInterface) Prewarm(ctx context.Context, version *wire.Version, sandboxCount int, hold time.Duration) (readyCount int, err error) {
	for _, slot := range h.slots.Prewarm(version, sandboxCount, hold) {
		if _, restoreErr := slot.WaitRestored(ctx); restoreErr != nil {
			err = restoreErr
		} else {
			readyCount++
		}
	}
	return readyCount, err
}

func (h schedulerInterface) GetLoad() session.Load {
	counts := h.slots.GetCounts()
	startCapacity, isLimited := h.versions.GetStartCapacity()
	return session.Load{
		BusyCount: counts.Busy(), RestoringCount: counts.Restoring, PeerBytes: h.swarm.GetPeerBytes(),
		StartCapacity: startCapacity, Exhausted: !h.hasMemory() || isLimited && startCapacity == 0,
	}
}

func (h schedulerInterface) GetVersionState(manifest chunk.Hash) session.VersionState {
	counts, state := h.slots.GetVersionCounts(manifest), h.versions.GetState(manifest)
	return session.VersionState{
		BusyCount: counts.Busy(), IdleCount: counts.Idle,
		Cached: state == versions.StateCached, Loading: state == versions.StateLoading,
	}
}

func (h schedulerInterface) ListVersions() []chunk.Hash {
	return append(h.slots.ListVersions(), h.versions.ListVersions()...)
}
