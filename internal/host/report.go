package host

import (
	"math"
	"runtime"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// idleSampleInterval is how often a host without invocations measures its CPU load.
	idleSampleInterval = time.Second
	// minReportedLoadChange, in threads for each core, is the change of CPU load that causes a report of its own.
	minReportedLoadChange = 0.25
	// minReportedStealChange is the same for the stolen share.
	minReportedStealChange = 0.15
)

// reportCPULoadChange covers the times in which no start or result causes a report.
func (h *Host) reportCPULoadChange(reportedLoad float64) (newReportedLoad float64) {
	maxAge := idleSampleInterval
	if reportedLoad >= 1 || h.slots.GetCounts().Busy() > 0 {
		maxAge = 0
	}
	load := h.cpu.GetLoad(maxAge)
	if math.Abs(load-reportedLoad) < minReportedLoadChange*max(reportedLoad, float64(runtime.NumCPU())) {
		return reportedLoad
	}
	h.sessions.MarkLoadChanged()
	return load
}

// reportStealChange lets a host that is avoided for its stolen share get starts again.
func (h *Host) reportStealChange(reportedShare float64) (newReportedShare float64) {
	share := h.cpu.GetStolenShare()
	if math.Abs(share-reportedShare) < minReportedStealChange {
		return reportedShare
	}
	h.sessions.MarkLoadChanged()
	return share
}

func (h schedulerInterface) GetLoad() *wire.HostLoad {
	counts, cache := h.slots.GetCounts(), h.swarm.Cache()
	cpuLoad, startQueues := h.cpu.GetLoad(0), h.slots.ListStartQueues()
	for _, queue := range startQueues { // A deferred restore delays no other version.
		counts.Restoring = max(0, counts.Restoring-int(queue.Length))
	}
	load := &wire.HostLoad{
		BusyCount: uint32(counts.Running), RestoringCount: uint32(counts.Restoring + h.versions.CountStarting()), FreeMemoryBytes: uint64(h.getFreeMemory()),
		CoreCount: uint32(runtime.NumCPU()), CpuLoad: float32(cpuLoad), ResidencyBytes: uint64(h.residencyBytes.Load()),
		CacheBytes: uint64(cache.GetCapacityBytes()), PlanBytes: uint64(h.versions.GetPlanCapacity()),
		PeerBytes: h.swarm.GetPeerBytes(), EvictedOwnedBytes: cache.GetEvictedOwnedBytes(), SettledCopiesDigest: h.versions.GetSettledCopiesDigest(),
	}
	load.StartQueues, load.CertificateExpiryUnix = startQueues, h.config.Endpoint.GetCertificateExpiry().Unix()
	load.StolenShare, load.MachineCoreCount = float32(h.cpu.GetStolenShare()), uint32(h.cpu.CountMachineCPUs())
	load.CpuQueueLength, load.CpuQueueLimit = h.measureCPUQueue(cpuLoad, counts)
	if err := h.getFault(); err != nil {
		load.Fault = strings.ToValidUTF8(err.Error(), "\uFFFD")
	}
	return load
}

func (h schedulerInterface) GetVersionReport(manifest chunk.Hash) *wire.VersionReport {
	counts, residency := h.slots.GetVersionCounts(manifest), h.versions.GetResidency(manifest)
	return &wire.VersionReport{
		Key: placement.KeyOf(manifest[:]), BusyCount: uint32(counts.Running), IdleCount: uint32(counts.Idle), PrewarmedCount: uint32(counts.Prewarmed),
		MakesNoCalls: counts.Running > 0 && len(h.slots.GetVersion(manifest).GetConfig().GetAllowInvoke()) == 0,
		State:        wire.VersionState(h.versions.GetState(manifest)), Usage: h.versions.GetUsage(manifest),
		StoredPermille: uint32(residency.StoredPermille), InstalledPermille: uint32(residency.InstalledPermille), ExitingCount: uint32(counts.Exiting),
		UnfinishedRunCpuUs: uint64(h.runSampler.measureCPUTime(manifest).Microseconds()),
	}
}

func (h schedulerInterface) ListVersions() []chunk.Hash {
	return append(h.slots.ListVersions(), h.versions.ListVersions()...)
}
