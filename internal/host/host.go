// Package host is the role that runs sandboxes.
//
// A scheduler reserves a slot, which starts the restore. The shard leader then releases the committed
// event, and the host sends the result until it commits. Each assignment of an invocation runs at
// most once, and only in the epoch and on the version that the release names. While its lease has
// lapsed the host suspends its sandboxes; when its epoch ends it kills them.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/host/builder"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/descriptors"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/logexport"
	"github.com/burst-runtime/burst/internal/host/memory"
	"github.com/burst-runtime/burst/internal/host/parallelism"
	"github.com/burst-runtime/burst/internal/host/rootfs"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/schedulerclient"
	"github.com/burst-runtime/burst/internal/host/selftest"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/host/versions"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
	"github.com/burst-runtime/burst/internal/machine/cpuload"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// DefaultSlots is the default limit on a host's sandboxes.
	DefaultSlots = 256
	// DefaultChunkSize is the default number of bytes that a data chunk covers.
	DefaultChunkSize = 16 << 10

	maintenanceInterval = 250 * time.Millisecond
	// egressFlushTimeout bounds the wait of a stopping host for a valid lease, with which it forwards what its sandboxes had sent.
	egressFlushTimeout = 5 * time.Second
)

// Config configures a Host.
type Config struct {
	Endpoint      *transport.Endpoint
	Router        *router.Router
	Members       *membership.Watcher
	Clock         *clock.Clock
	DataDirectory string
	// Slots limits the sandboxes that exist at once. New lowers it to what RLIMIT_NOFILE allows.
	Slots int
	// CacheBytes limits the chunks on disk. Zero sizes the cache from the disk.
	CacheBytes int64
	// StoreAheadMbit limits the rate at which the host fetches versions that have no demand.
	StoreAheadMbit int64
	// ChunkSize applies to the versions that this host builds. A larger size moves more bytes per fault,
	// but needs fewer requests for sequential reads and fills; see journal/fault-path.md.
	ChunkSize int
	// Cell is a label, such as a rack, within Zone. If it is empty, the catalog assigns a cell.
	Cell, Zone string
	HTTPURL    string
	// InstanceID identifies this process in membership.ReportExit.
	InstanceID string
	// CPUFeatures is what the host advertises. Zero means what its CPU has.
	CPUFeatures cpufeature.Set
	// UseCgroups enforces each function's memory limit with cgroups.
	UseCgroups bool
	// DisableFill leaves every chunk outside the working sets and samples to its first fault. That saves the
	// bytes and memory that no invocation reads, but an object heap then makes about 50 remote faults in each
	// start. Set it only for functions that read a small part of a large snapshot; see journal/residency.md.
	DisableFill bool
	// OwnsProcess lets the host tune the Go runtime, because no other role shares the process.
	OwnsProcess bool
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Host is one node's host role.
type Host struct {
	config     Config
	swarm      *swarm.Node
	fileSystem *imagefs.FileSystem
	sandboxes  *sandbox.Manager
	builder    *builder.Builder
	versions   *versions.Cache
	slots      *slots.Pool[*meteredSandbox]
	runs       *runs.Table[*meteredSandbox]
	calls      *calls.Server
	selfTest   *selftest.Tester
	outageTest *outageTest
	diskWatch  *diskWatch
	logs       *logexport.Exporter
	lease      *membership.Lease
	sessions   *schedulerclient.Client
	// processors is nil unless the host owns the process.
	processors *parallelism.Controller
	memory     *memory.Budget
	headroom   cgroup.Headroom
	// residencyBytes is the memory for the pages of resident versions.
	residencyBytes atomic.Int64
	throughput     throughputMeter
	cpu            cpuload.Monitor
	runSampler     runSampler
}

// New mounts the image file system and registers the Host service. The caller must call Run, which
// releases everything when it returns.
func New(config Config) (*Host, error) {
	config.Slots = cmp.Or(config.Slots, DefaultSlots)
	config.CPUFeatures = cmp.Or(config.CPUFeatures, cpufeature.Detect())
	config.Logger = cmp.Or(config.Logger, slog.Default())
	var descriptorLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit); err != nil {
		return nil, fmt.Errorf("start host: read RLIMIT_NOFILE: %w", err)
	}
	if slotCount := descriptors.CountSlots(descriptorLimit.Cur, config.UseCgroups); slotCount < config.Slots {
		config.Logger.Warn("the host has fewer slots than --slots, because its RLIMIT_NOFILE is too low", "slots", slotCount,
			"descriptor_limit", descriptorLimit.Cur, "needed_descriptor_limit", descriptors.CountNeeded(config.Slots, config.UseCgroups))
		config.Slots = slotCount
	}
	h := &Host{config: config, diskWatch: newDiskWatch(config.DataDirectory)}
	if config.OwnsProcess {
		h.processors = parallelism.New()
	}
	if err := h.openMachineResources(); err != nil {
		return nil, fmt.Errorf("start host: %w", errors.Join(err, h.closeMachineResources()))
	}
	h.cpu.GetIdleClassTime, h.cpu.SampleInterval = h.fileSystem.GetInstallerCPUTime, cpuload.GetShortestInterval()
	h.sessions = schedulerclient.New(schedulerclient.Config{Endpoint: config.Endpoint, Members: config.Members, Host: schedulerInterface{h}, Logger: config.Logger})
	h.lease = membership.NewLease(membership.LeaseConfig{
		Endpoint: config.Endpoint, Router: config.Router, Members: config.Members, OnChange: h.handleLease, Logger: config.Logger,
		InstanceID: config.InstanceID,
		Member: &wire.Member{
			Role: wire.Role_ROLE_HOST, Cell: config.Cell, Zone: config.Zone, Slots: uint32(config.Slots),
			CpuFeatures: uint64(config.CPUFeatures), CanHideCpuFeatures: checkpoint.CanMaskCPU(), HttpUrl: config.HTTPURL,
		},
	})
	stageSeconds := newStageHistogram(config.Metrics)
	h.versions = versions.New(versions.Config{
		FileSystem: h.fileSystem, Sandboxes: h.sandboxes, Delivery: h.swarm, FetchSample: h.fetchSample,
		Disk: h.swarm.Cache(), DisableFill: config.DisableFill,
		Processors: h.processors, OnChange: h.sessions.MarkChanged, OnSettledCopiesChange: h.sessions.MarkLoadChanged,
		StageSeconds: stageSeconds, Logger: config.Logger,
	})
	h.headroom = cgroup.FindHeadroom()
	h.memory = memory.New(memory.Config{
		GetCapacity: h.measureMemoryCapacity, EvictIdle: func(count int) { h.slots.EvictIdle(count) }, OnCapacityChange: h.sessions.MarkLoadChanged,
		OnEstimate: h.sessions.ReportMemoryEstimate, TemporaryBytes: launcher.TemporaryBytes,
	})
	h.selfTest = selftest.New(selftest.Config{
		Restore: h.restoreAndKill, DrawVersion: h.drawCurrentVersion, CheckStores: h.checkStores, EvictIdle: func() { h.slots.EvictIdle(config.Slots) },
		OnChange: h.sessions.ReportLoadNow, Logger: config.Logger, Metrics: config.Metrics,
	})
	h.outageTest = h.newOutageTest()
	h.slots = slots.New(slots.Config[*meteredSandbox]{
		Capacity: config.Slots, Restore: h.restoreSandbox, OnChange: h.sessions.MarkChanged,
		OnSettle: h.sessions.SettleCredit, OnScarceSlotFreed: h.sessions.Flush,
		CountFreeCPUs: h.cpu.CountFreeCPUs,
	})
	h.calls = calls.New(calls.Config{Endpoint: config.Endpoint, Router: config.Router, Clock: config.Clock})
	followers := &logexport.Followers{WaitToSend: func(ctx context.Context, byteCount int) error {
		return config.Endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount)
	}}
	wire.RegisterLogsServer(config.Endpoint, followers)
	h.runs = runs.New(runs.Config[*meteredSandbox]{
		Name: config.Endpoint.Name(), Slots: h.slots, GetLease: h.lease.State, CanRun: h.canStart,
		SelfTest: h.outageTest, WaitForOrigin: h.outageTest.waitForOrigin, NewCaller: h.calls.NewCaller, IsDraining: h.isDraining,
		GetLastArrivalTime: h.swarm.GetLastArrivalTime,
		Clock:              config.Clock, Logs: h.logs, Followers: followers, StageSeconds: stageSeconds, Logger: config.Logger, Metrics: config.Metrics,
	})
	registerSandboxGauges(config.Metrics, h.slots.GetCounts)
	config.Endpoint.RegisterStream(wire.RunsService, transport.RunStreamOptions, h.runs.ServeStream)
	config.Endpoint.RegisterService(&wire.Host_ServiceDesc, service{Host: h})
	return h, nil
}

func (h *Host) openMachineResources() (err error) {
	config := &h.config
	if err := sandbox.CheckPrerequisites(); err != nil {
		return err
	}
	h.logs, err = logexport.New(logexport.Config{NodeName: config.Endpoint.Name(), Clock: config.Clock, Logger: config.Logger, Metrics: config.Metrics})
	if err != nil {
		return err
	}
	h.swarm, err = swarm.New(swarm.Config{
		Endpoint: config.Endpoint, Router: config.Router, Members: config.Members, DataDirectory: config.DataDirectory,
		CacheBytes: config.CacheBytes, StoreAheadBitsPerSecond: config.StoreAheadMbit * 1e6,
		MeasureUtilization: h.cpu.GetUtilization, HasRunningSandbox: func() bool { return h.slots.GetCounts().Busy() > 0 },
		Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return err
	}
	// The sandbox launcher copies the mount table, so the mount comes first.
	h.fileSystem, err = imagefs.Mount(imagefs.Config{
		Directory: filepath.Join(config.DataDirectory, "images"), Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return err
	}
	h.sandboxes, err = sandbox.NewManager(sandbox.Config{
		UseCgroups: config.UseCgroups, GetLease: h.getLease, ListNodeHosts: (&nodePorts{config: config}).listHosts, Logger: config.Logger, Metrics: config.Metrics,
		IsBusy: func() bool { return h.cpu.GetLoad(0) >= busyLoad*float64(runtime.NumCPU()) },
	})
	if err != nil {
		return err
	}
	h.builder, err = builder.New(builder.Config{
		Directory: filepath.Join(config.DataDirectory, "builds"), FileSystem: h.fileSystem, Sandboxes: h.sandboxes,
		ChunkSize:   cmp.Or(config.ChunkSize, DefaultChunkSize),
		Bases:       rootfs.NewChunkCache(origin.NewReplicaSource(config.Endpoint, config.Router)),
		NewUploader: func() builder.Uploader { return origin.NewUploader(config.Endpoint, config.Router) }, Logger: config.Logger,
	})
	return err
}

func (h *Host) closeMachineResources() error {
	if h.sandboxes != nil {
		h.sandboxes.Close()
	}
	if h.fileSystem != nil {
		return h.fileSystem.Close()
	}
	return nil
}

// Run serves until ctx ends, then kills every sandbox and unmounts the image file system.
func (h *Host) Run(ctx context.Context) error {
	defer h.logs.Start()()
	// Egress needs the lease, which therefore outlasts the sandboxes.
	leaseCtx, endLease := context.WithCancel(context.WithoutCancel(ctx))
	var lease errgroup.Group
	lease.Go(func() error { return h.lease.Run(leaseCtx) })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return h.swarm.Run(ctx) })
	group.Go(func() error { return h.sessions.Run(ctx) })
	group.Go(func() error { h.runMaintenance(ctx); return nil })
	group.Go(func() error { h.retireOutdatedVersions(ctx); return nil })
	group.Go(func() error { h.memory.Run(ctx); return nil })
	group.Go(func() error { return h.diskWatch.run(ctx) })
	group.Go(func() error { h.selfTest.Run(ctx); return nil })
	group.Go(func() error { h.runs.Run(ctx); h.runs.Close(); return nil })
	group.Go(func() error { h.calls.Run(ctx); return nil })
	err := group.Wait()
	defer time.AfterFunc(egressFlushTimeout, endLease).Stop()
	h.slots.Close()
	h.versions.Close()
	err = errors.Join(err, h.builder.Close(), h.closeMachineResources())
	endLease()
	return errors.Join(err, lease.Wait())
}

// CheckReady returns an error unless the host holds a valid lease and can start sandboxes.
func (h *Host) CheckReady() error {
	if !h.lease.State().Valid {
		return errors.New("host has no valid lease")
	}
	return h.getFault()
}

// getFault returns the reason why the host takes no work, or nil.
func (h *Host) getFault() error { return cmp.Or(h.diskWatch.getFault(), h.selfTest.GetFault()) }

// DropCaches discards all idle sandboxes, open versions and cached chunks.
func (h *Host) DropCaches(context.Context) error {
	h.slots.EvictIdle(h.config.Slots)
	h.versions.Drop()
	return h.swarm.Cache().Clear()
}

func (h *Host) getLease() (epoch uint64, isValid bool) {
	state := h.lease.State()
	return state.Epoch, state.Valid
}

func (h *Host) handleLease(state membership.State) {
	h.runs.SetLease(state)
	h.sandboxes.SetSuspended(!state.Valid)
	h.sessions.SetLease(state)
}

func (h *Host) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var reportedLoad, reportedStolenShare float64
	var reportedEvictedBytes uint64
	var reportedExpiry time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		if count := tracee.ContinueStoppedChildren(); count > 0 {
			h.config.Logger.Warn("continued child processes that a signal had stopped", "count", count)
		}
		h.processors.Adjust()
		h.slots.Expire(now)
		h.versions.EvictUnused(now)
		reportedLoad = h.reportCPULoadChange(reportedLoad)
		reportedStolenShare = h.reportStealChange(reportedStolenShare)
		if evictedBytes := h.swarm.Cache().GetEvictedOwnedBytes(); evictedBytes != reportedEvictedBytes {
			reportedEvictedBytes = evictedBytes
			h.sessions.MarkLoadChanged()
		}
		if expiry := h.config.Endpoint.GetCertificateExpiry(); !expiry.Equal(reportedExpiry) {
			reportedExpiry = expiry
			h.sessions.MarkLoadChanged()
		}
	}
}
