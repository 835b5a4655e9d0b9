package host

import (
	"context"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/versions"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
	"github.com/burst-runtime/burst/internal/wire"
)

// canRun reports whether version is well formed and needs no CPU feature that the host lacks.
func (h *Host) canRun(version *wire.Version) bool {
	return len(version.GetManifest()) == chunk.HashSize && h.config.CPUFeatures.Missing(cpufeature.Set(version.RequiredCpuFeatures)) == 0
}

func (h *Host) canStart(version *wire.Version) bool {
	return h.getFault() == nil && h.canRun(version)
}

// minLocalPermille is the stored share of a version from which its faults are taken to be local.
const minLocalPermille = 950

// schedulerInterface implements schedulerclient.Host.
type schedulerInterface struct{ *Host }

func (h schedulerInterface) Reserve(reservation *wire.Reservation) {
	if h.lease.State().Valid && h.canStart(reservation.Version) {
		h.memory.AdoptEstimate(reservation.Version, int64(reservation.MemoryBytes))
		h.slots.Reserve(reservation.Id, reservation.Version, int(reservation.PromisedIdleCount))
		h.slots.SetColdTime(reservation.Version, h.estimateColdTime(reservation))
		h.askPeers(reservation.Version, reservation.Peers)
	}
}

// estimateColdTime falls back on a run in progress for a function that has finished none, unless its runs wait for remote pages.
func (h *Host) estimateColdTime(reservation *wire.Reservation) time.Duration {
	if reservation.FirstRunCpuUs > 0 {
		return time.Duration(reservation.FirstRunCpuUs) * time.Microsecond
	}
	manifest := chunk.Hash(reservation.Version.Manifest)
	if residency := h.versions.GetResidency(manifest); residency.StoredPermille < minLocalPermille {
		return 0
	}
	return h.runSampler.measureComputeTime(manifest)
}

func (h schedulerInterface) CancelReservation(reservationID uint64) { h.slots.Cancel(reservationID) }

func (h schedulerInterface) Evict(eviction *wire.Eviction) {
	h.slots.TrimIdle(eviction.VersionKey, int(eviction.KeptIdleCount))
}

func (h *Host) askPeers(version *wire.Version, addresses []string) {
	if len(addresses) > 0 {
		h.versions.AskPeers(version, addresses)
	}
}

func (h schedulerInterface) UpdatePlan(update *wire.PlanUpdate) {
	if update.PauseStoringMs > 0 {
		h.versions.PauseStoring(time.Duration(update.PauseStoringMs) * time.Millisecond)
	}
	var entries []versions.PlanEntry
	for _, entry := range update.Entries {
		if h.canRun(entry.Version) {
			entries = append(entries, versions.PlanEntry{
				Version: entry.Version, Level: versions.Level(entry.Level), Priority: entry.Priority,
				OtherHomeAddress: entry.OtherHomeAddress, IsAwaited: entry.IsAwaited, MayYield: entry.MayYield,
			})
		}
	}
	h.versions.UpdatePlan(update.IsReset, entries)
}

func (h schedulerInterface) Prefetch(ctx context.Context, prefetch *wire.Prefetch) (readyCount int, err error) {
	if !h.canRun(prefetch.Version) {
		return 0, fmt.Errorf("this host cannot run version %x", prefetch.Version.GetManifest())
	}
	h.askPeers(prefetch.Version, prefetch.Peers)
	if err := h.versions.Prefetch(ctx, prefetch.Version); err != nil || prefetch.SandboxCount == 0 || h.getFreeMemory() == 0 {
		return 0, err
	}
	for _, slot := range h.slots.Prewarm(prefetch.Version, int(prefetch.SandboxCount), time.Duration(prefetch.HoldMs)*time.Millisecond) {
		restored, restoreErr := slot.WaitRestored(ctx)
		if restoreErr == nil {
			restoreErr = restored.WaitReady(ctx)
		}
		if restoreErr != nil {
			err = restoreErr
		} else {
			readyCount++
		}
	}
	return readyCount, err
}
