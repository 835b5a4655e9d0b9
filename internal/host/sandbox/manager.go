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
// descriptors here, and its cgroup two.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/host/cgroup"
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
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Manager owns the sandboxes of one host. It is safe for concurrent use.
type Manager struct {
	logger   *slog.Logger
	metrics  *metrics
	shared   *launcher.Shared
	memory   memoryLimiter
	networks *network.Pool
	spares   *sparePool
	running  sync.WaitGroup

	suspensionCount atomic.Int64

	mu        sync.RWMutex
	sandboxes map[uint32]*Sandbox // by host user ID; nil once closed
	resumed   chan struct{}       // nil unless suspended
}

// NewManager returns a manager, which starts to prepare sandboxes at once.
func NewManager(config Config) (_ *Manager, err error) {
	m := &Manager{logger: cmp.Or(config.Logger, slog.Default()), metrics: newMetrics(config.Metrics), sandboxes: map[uint32]*Sandbox{}}
	if m.shared, err = launcher.NewShared(); err != nil {
		return nil, fmt.Errorf("create sandbox manager: %w", err)
	}
	if config.UseCgroups {
		if m.memory.pool, err = cgroup.NewPool(); err != nil {
			m.shared.Close()
			return nil, fmt.Errorf("create sandbox manager: %w", err)
		}
	}
	m.memory.createInitialCgroups()
	m.networks = network.NewPool(m.logger, config.GetLease)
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
	if err := m.memory.close(); err != nil {
		m.logger.Warn("cannot remove the sandboxes' cgroups", "error", err)
	}
}

// Suspend stops every process of every sandbox, and delays new sandboxes, until Resume.
func (m *Manager) Suspend() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.resumed == nil {
		m.suspensionCount.Add(1)
		m.resumed = make(chan struct{})
		m.shared.SetSuspended(true)
	}
}

// Resume undoes Suspend.
func (m *Manager) Resume() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.resumed != nil {
		close(m.resumed)
		m.resumed = nil
		m.shared.SetSuspended(false)
	}
}

// reclassifyTimeout turns a function's timeout into a platform error if m.suspensionCount has grown
// beyond initialCount. It returns any other err unchanged.
func (m *Manager) reclassifyTimeout(err error, initialCount int64) error {
	initError, isInitError := errors.AsType[*InitError](err)
	if isInitError && initError.Type == runtimeapi.ErrorTypeTimeout && m.suspensionCount.Load() != initialCount {
		return fmt.Errorf("%s, during which the host was suspended", initError.Message)
	}
	return err
}

func (m *Manager) waitUntilResumed(ctx context.Context) error {
	m.mu.RLock()
	resumed := m.resumed
	m.mu.RUnlock()
	if resumed == nil {
		return nil
	}
	select {
	case <-resumed:
		return nil
	case <-m.spares.closed:
		return ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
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
	defer m.mu.Unlock()
	image.cause = cmp.Or(image.cause, cause)
	return slices.DeleteFunc(slices.Collect(maps.Values(m.sandboxes)), func(s *Sandbox) bool { return s.image != image })
}
