package host

import (
	"context"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/cpufeature"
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

func (h schedulerInterface) AskPeers(version *wire.Version, addresses []string) {
	if len(addresses) > 0 && h.canRun(version) {
		h.versions.AskPeers(version, addresses)
	}
}

func (h schedulerInterface) UpdatePlan(update *wire.PlanUpdate) {
	var entries []versions.PlanEntry
	for _, entry := range update.Entries {
		if h.canRun(entry.Version) {
			entries = append(entries, versions.PlanEntry{Version: entry.Version, Level: versions.Level(entry.Level), Priority: entry.Priority})
		}
	}
	h.versions.UpdatePlan(update.IsReset, entries)
}

func (h schedulerInterface) Prewarm(ctx context.Context, version *wire.Version, sandboxCount int, hold time.Duration) (readyCount int, err error) {
	for _, slot := range h.slots.Prewarm(version, sandboxCount, hold) {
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
