// Package sandbox runs functions in isolated processes: it boots them,
// snapshots them after their initialization, and restores copies of a snapshot.
//
// A snapshot is a directory that holds the function's root file system, in
// root/, beside the files of package checkpoint. The directory may be on a FUSE
// mount that this process serves: only children of this process open it.
//
// A sandbox has its own user, PID, mount, IPC and time namespaces, a private
// network, a read-only root, a private /tmp, no capabilities and a seccomp
// allowlist. It dies with this process. A running sandbox occupies four
// descriptors here, and its cgroup two, or four on cgroup v1.
package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// ErrClosed reports that the Manager or Image has been closed.
var ErrClosed = errors.New("sandbox manager or image is closed")

// Config configures a Manager.
type Config struct {
	// UseCgroups enforces Spec.MemoryMB exactly, on all of a sandbox's memory.
	// Without it, each process has a looser limit on its private memory.
	UseCgroups bool
	// GetLease, if set, gates egress.
	GetLease network.LeaseFunc
	// ListNodeHosts, if set, names the ports that no egress pattern allows.
	ListNodeHosts network.ListNodeHostsFunc
	// IsBusy, if set, defers work that only prepares for later sandboxes.
	IsBusy  func() bool
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Manager owns the sandboxes of one host. It is safe for concurrent use.
type Manager struct {
	logger   *slog.Logger
	metrics  *metrics
	shared   *launcher.Shared
	cgroups  *cgroup.Pool // nil if cgroups are off
	networks *network.Pool
	spares   *sparePool
	running  sync.WaitGroup

	processHeadroom cgroup.ProcessHeadroom
	// reclaimMu serializes reclaimProcessIDs.
	reclaimMu sync.Mutex

	// suspensionCount counts the starts and ends of suspensions. It changes only with mu held.
	suspensionCount atomic.Int64

	mu        sync.RWMutex
	sandboxes map[uint32]*Sandbox // by host user ID; nil once closed
}

// NewManager returns a manager, which starts to prepare sandboxes at once.
func NewManager(config Config) (_ *Manager, err error) {
	m := &Manager{logger: cmp.Or(config.Logger, slog.Default()), metrics: newMetrics(config.Metrics), sandboxes: map[uint32]*Sandbox{}}
	if m.shared, err = launcher.NewShared(); err != nil {
		return nil, fmt.Errorf("create sandbox manager: %w", err)
	}
	if config.UseCgroups {
		if m.cgroups, err = cgroup.NewPool(); err != nil {
			m.shared.Close()
			return nil, fmt.Errorf("create sandbox manager: %w", err)
		}
		for _, directory := range m.cgroups.ListGroupKillers() {
			m.logger.Warn("a lack of memory would kill this host with its sandboxes; set memory.oom.group to 0", "cgroup", directory)
		}
	}
	m.processHeadroom = cgroup.OpenProcessHeadroom()
	if err := m.cgroups.LimitProcesses(m.processHeadroom); err != nil {
		m.logger.Warn("the kernel keeps no process IDs for this host; delegate the pids controller to its cgroup", "error", err)
	}
	m.networks = network.NewPool(m.logger, config.GetLease)
	m.networks.SetBusyCheck(config.IsBusy)
	if config.ListNodeHosts != nil {
		m.networks.SetNodeLister(config.ListNodeHosts)
	}
	m.spares = newSparePool(m)
	return m, nil
}

// Close kills every sandbox and waits until all are gone.
func (m *Manager) Close() {
	m.mu.Lock()
	sandboxes := m.sandboxes
	m.sandboxes = nil
	m.mu.Unlock()
	if sandboxes == nil {
		return
	}
	for _, sandbox := range sandboxes {
		sandbox.fail(ErrClosed)
	}
	m.spares.close()
	m.shared.Close()
	m.running.Wait()
	m.networks.Close()
	m.processHeadroom.Close()
	if err := m.cgroups.Close(); err != nil {
		m.logger.Warn("cannot remove the sandboxes' cgroups", "error", err)
	}
}

// SetSuspended freezes every copy, new ones included, whether or not it has an invocation.
func (m *Manager) SetSuspended(isSuspended bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isSuspended() == isSuspended {
		return
	}
	m.suspensionCount.Add(1)
	for _, sandbox := range m.sandboxes {
		sandbox.supervisor.SetFrozen(tracee.Suspended, isSuspended)
	}
}

func (m *Manager) isSuspended() bool { return m.suspensionCount.Load()%2 == 1 }

// reclassifyTimeout turns a function's timeout into a platform error if the host has been suspended at any time
// since m.suspensionCount was initialCount. It returns any other err unchanged.
func (m *Manager) reclassifyTimeout(err error, initialCount int64) error {
	initError, isInitError := errors.AsType[*InitError](err)
	if isInitError && initError.Type == runtimeapi.ErrorTypeTimeout && (m.suspensionCount.Load() != initialCount || m.isSuspended()) {
		return fmt.Errorf("%s, during which the host was suspended", initError.Message)
	}
	return err
}

// register adds sandbox, unless the manager is closed or its image has failed.
func (m *Manager) register(sandbox *Sandbox) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sandboxes == nil {
		return ErrClosed
	}
	if sandbox.image != nil && sandbox.image.cause != nil {
		return sandbox.image.cause
	}
	m.sandboxes[sandbox.process.HostUserID] = sandbox
	sandbox.supervisor.SetFrozen(tracee.Suspended, m.isSuspended())
	m.running.Add(1)
	m.metrics.alive.Inc()
	return nil
}

func (m *Manager) unregister(sandbox *Sandbox) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.sandboxes, sandbox.process.HostUserID)
	m.metrics.alive.Dec()
}

func (m *Manager) findSandbox(hostUserID uint32) *Sandbox {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.sandboxes[hostUserID]
}

// failImage refuses new copies of image and returns the existing ones.
func (m *Manager) failImage(image *Image, cause error) []*Sandbox {
	m.mu.Lock()
	image.cause = cmp.Or(image.cause, cause)
	m.mu.Unlock()
	return m.listCopies(image)
}

func (m *Manager) listCopies(image *Image) []*Sandbox {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(m.sandboxes)), func(s *Sandbox) bool { return s.image != image })
}
