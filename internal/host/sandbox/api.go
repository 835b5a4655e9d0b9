// Package sandbox boots, checkpoints and restores isolated function processes.
package sandbox

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/host/cpufeature"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// Config configures a Manager.
type Config struct {
	UseCgroups bool
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Spec describes a function to boot.
type Spec struct {
	Function, Runtime, Handler string
	Env                        map[string]string
	MemoryMB                   int
	AllowEgress                []string
	CPUFeatures                cpufeature.Set
	InitTimeout                time.Duration
}

// SnapshotInfo describes a finished snapshot.
type SnapshotInfo struct{ RequiredCPUFeatures cpufeature.Set }

// InitError is the user's fault.
type InitError = runtimeapi.InitError

type (
	// Manager owns the sandboxes of a host.
	Manager struct{}
	// Image is an open snapshot.
	Image struct{}
	// Sandbox is one process.
	Sandbox struct{}
)

func CheckPrerequisites() error           { return nil }
func NewManager(Config) (*Manager, error) { return &Manager{}, nil }
func (m *Manager) Close()                 {}
func (m *Manager) Suspend()               {}
func (m *Manager) Resume()                {}
func (m *Manager) Boot(context.Context, string, Spec) (*Sandbox, error) {
	return nil, errors.ErrUnsupported
}
func (m *Manager) Snapshot(context.Context, string, Spec) (SnapshotInfo, error) {
	return SnapshotInfo{}, errors.ErrUnsupported
}
func (m *Manager) OpenImage(directory string, files fs.FS) (*Image, error) {
	return nil, errors.ErrUnsupported
}
func (i *Image) Restore(context.Context) (*Sandbox, error) { return nil, errors.ErrUnsupported }
func (i *Image) Fail(error)                                {}
func (i *Image) Close()                                    {}
func (s *Sandbox) WaitIdle(context.Context) error          { return nil }
func (s *Sandbox) Invoke(context.Context, runtimeapi.Invocation) (runtimeapi.Result, error) {
	return runtimeapi.Result{}, errors.ErrUnsupported
}
func (s *Sandbox) Kill()                 {}
func (s *Sandbox) Done() <-chan struct{} { return nil }
