package host

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/cpufeature"
	"github.com/burst-runtime/burst/internal/host/schedulerclient"
	"github.com/burst-runtime/burst/internal/host/versions"
	"github.com/burst-runtime/burst/internal/wire"
)

func (h *Host) canRestore() bool { return h.hasMemory() && !h.versions.IsCongested() }

// canRun reports whether version is well formed and needs no CPU feature that the host lacks.
func (h *Host) canRun(version *wire.Version) bool {
	return len(version.GetManifest()) == chunk.HashSize && h.config.CPUFeatures.Missing(cpufeature.Set(version.RequiredCpuFeatures)) == 0
}

func (h *Host) canStart(version *wire.Version) bool {
	return h.selfTest.GetFault() == nil && h.canRun(version)
}

// schedulerInterface implements schedulerclient.Host.
type schedulerInterface struct{ *Host }

func (h schedulerInterface) Reserve(reservationID uint64, version *wire.Version) bool {
	return h.lease.State().Valid && h.canStart(version) && h.slots.Reserve(reservationID, version)
}

func (h schedulerInterface) CancelReservation(reservationID uint64) { h.slots.Cancel(reservationID) }

func (h schedulerInterface) Prefetch(ctx context.Context, version *wire.Version) error {
	if !h.canRun(version) {
		return fmt.Errorf("this host cannot run version %x", version.GetManifest())
	}
	return h.versions.Prefetch(ctx, version)
}

func (h schedulerInterface) Advise(version *wire.Version, advice schedulerclient.Advice) {
	if !h.canRun(version) {
		return
	}
	if len(advice.Peers) > 0 {
		h.versions.AskPeers(version, advice.Peers)
	}
	if advice.Fill {
		h.versions.UpdatePlan(false, []versions.PlanEntry{{Version: version, Level: versions.LevelResident}})
	} else if advice.Retain {
		h.versions.UpdatePlan(false, []versions.PlanEntry{{Version: version, Level: versions.LevelStored}})
	}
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

func (h schedulerInterface) GetLoad() schedulerclient.Load {
	counts := h.slots.GetCounts()
	startCapacity, isLimited := h.versions.GetStartCapacity()
	var fault string
	if err := h.selfTest.GetFault(); err != nil {
		fault = strings.ToValidUTF8(err.Error(), "\uFFFD")
	}
	return schedulerclient.Load{
		BusyCount: counts.Busy(), RestoringCount: counts.Restoring, PeerBytes: h.swarm.GetPeerBytes(),
		StartCapacity: startCapacity, Exhausted: !h.hasMemory() || isLimited && startCapacity == 0,
		CoreCount: runtime.NumCPU(), EvictedOwnedBytes: h.swarm.Cache().GetEvictedOwnedBytes(), ResidencyBytes: uint64(h.memory.budgetBytes.Load()),
		CacheBytes: uint64(h.swarm.Cache().GetCapacityBytes()), Fault: fault,
	}
}

func (h schedulerInterface) GetVersionState(manifest chunk.Hash) schedulerclient.VersionState {
	counts, state := h.slots.GetVersionCounts(manifest), h.versions.GetState(manifest)
	residency := h.versions.GetResidency(manifest)
	return schedulerclient.VersionState{
		BusyCount: counts.Busy(), IdleCount: counts.Idle,
		Cached: state == versions.StateOpen || state == versions.StateStored, Loading: state == versions.StateLoading,
		StoredPermille: residency.StoredPermille, InstalledPermille: residency.InstalledPermille,
	}
}

func (h schedulerInterface) ListVersions() []chunk.Hash {
	return append(h.slots.ListVersions(), h.versions.ListVersions()...)
}
