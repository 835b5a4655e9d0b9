package host

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/memory"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/host/versions"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// memoryReserveDivisor makes the host keep one twentieth of the machine's memory, and of its cgroup's, available.
	memoryReserveDivisor = 20
	// residencyDivisor leaves half of the available memory to new sandboxes and the disk cache's pages.
	residencyDivisor = 2
	// From busyLoad runnable threads for each CPU, the host prepares no network namespaces.
	busyLoad = 0.5
	// residencyStepBytes keeps small changes of the budget from causing reports.
	residencyStepBytes = 32 << 20
)

// meteredSandbox keeps a sandbox's runs within the host's memory, and counts them.
type meteredSandbox struct {
	*versions.Sandbox
	account    *memory.Account
	throughput *throughputMeter
	sampler    *runSampler
	manifest   chunk.Hash
}

func (h *Host) restoreSandbox(ctx context.Context, version *wire.Version) (*meteredSandbox, error) {
	if err := h.outageTest.checkVersion(ctx, version); err != nil {
		return nil, err
	}
	sandbox, err := h.versions.Restore(ctx, version)
	if err != nil {
		return nil, err
	}
	return &meteredSandbox{Sandbox: sandbox, account: h.memory.Open(version, sandbox), throughput: &h.throughput, sampler: &h.runSampler, manifest: chunk.Hash(version.Manifest)}, nil
}

func (s *meteredSandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	if err := s.account.BeginRun(ctx); err != nil {
		return runtimeapi.Result{}, err
	}
	defer s.account.EndRun()
	defer s.sampler.endRun(s.manifest, s.Sandbox)
	onDelivered := invocation.OnDelivered
	invocation.OnDelivered = func(deliveredAt time.Time) {
		s.account.MarkDelivered()
		s.throughput.count.Add(1)
		onDelivered(deliveredAt)
		s.sampler.beginRun(s.manifest, s.Sandbox)
	}
	return s.Sandbox.Invoke(ctx, invocation)
}

func (s *meteredSandbox) WaitExit() {
	s.Sandbox.WaitExit()
	s.account.Close()
}

// measureMemoryCapacity returns the memory that sandboxes may use in all, and updates the budget of resident
// versions. Their pages count as available, so a fill changes neither.
func (h *Host) measureMemoryCapacity(usedBytes int64) int64 {
	// Half of the largest integer stands for no limit, and leaves room for sums.
	spareBytes := min(h.headroom.GetAvailableBytes(), math.MaxInt64/2)
	spareBytes -= (spareBytes + usedBytes) / memoryReserveDivisor
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemAvailableBytes != nil && info.MemTotalBytes != nil {
			spareBytes = min(spareBytes, int64(*info.MemAvailableBytes)-int64(*info.MemTotalBytes/memoryReserveDivisor))
		}
	}
	var residencyBytes int64
	if !h.config.DisableFill {
		residencyBytes = max(0, spareBytes) / residencyDivisor / residencyStepBytes * residencyStepBytes
	}
	if h.residencyBytes.Swap(residencyBytes) != residencyBytes {
		h.versions.SetMemoryBudget(residencyBytes)
		h.sessions.MarkLoadChanged()
	}
	return spareBytes + usedBytes
}

func (h *Host) getFreeMemory() int64 { return h.memory.GetFreeBytes(h.slots.CountRuns()) }

func (h schedulerInterface) ListMemoryEstimates() []*wire.MemoryEstimate {
	return h.memory.ListEstimates()
}

// measureCPUQueue returns zeros unless the CPUs are saturated. A slow start is then waiting for the network or
// a hook, which refusals would not shorten. Otherwise the limit follows from the throughput, by Little's law.
func (h *Host) measureCPUQueue(cpuLoad float64, counts slots.Counts) (length, limit uint32) {
	rate := h.throughput.getRate()
	if cpuLoad < float64(runtime.NumCPU()) {
		return 0, 0
	}
	// The load includes other processes, and leaves out the restores that wait inside this one.
	return uint32(min(counts.Running, int(cpuLoad)+counts.Restoring)), uint32(rate * policy.MaxCPUBacklog.Seconds())
}

// throughputMeter measures the events that handlers receive each second.
type throughputMeter struct {
	count atomic.Int64

	mu        sync.Mutex
	rate      float64
	sampledAt time.Time
}

func (m *throughputMeter) getRate() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if elapsed := time.Since(m.sampledAt); elapsed >= 2*policy.MaxCPUBacklog {
		m.rate, m.sampledAt = float64(m.count.Swap(0))/elapsed.Seconds(), time.Now()
	}
	return m.rate
}
