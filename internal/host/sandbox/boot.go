package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/cpufeature"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// RootDirectory is the root file system's name in a snapshot directory.
const RootDirectory = "root"

// DefaultInitTimeout applies when Spec.InitTimeout is zero.
const DefaultInitTimeout = 2 * time.Minute

// Values of InitError.Type.
const (
	ErrorTypeInvalidSpec      = "Sandbox.InvalidConfiguration"
	ErrorTypeUnsupportedState = "Sandbox.UnsupportedState"
)

// Spec describes a function to boot.
type Spec struct {
	Function, Runtime, Handler string
	Env                        map[string]string
	MemoryMB                   int // 0 means no limit
	AllowEgress                []string
	// CPUFeatures are the features that a snapshot may depend on; 0 means all.
	CPUFeatures cpufeature.Set
	InitTimeout time.Duration
}

// SnapshotInfo describes a finished snapshot.
type SnapshotInfo struct {
	// RequiredCPUFeatures exceed Spec.CPUFeatures only on a machine that cannot
	// hide features.
	RequiredCPUFeatures cpufeature.Set
	// Output is the end of what initialization printed.
	Output []byte
	// ClosedConnections has the HOST:PORT of each connection that a copy finds closed.
	ClosedConnections []string
	// EntropyCallSites drew values that are the same in every copy.
	EntropyCallSites []entropy.CallSite
	// HandlerGates are as in a checkpoint.Process.
	HandlerGates []uint64
}

// Boot starts a fresh process on directory/root, which bundle.Extract has
// filled, and waits until it has initialized. A failure of the function is an
// *InitError.
func (m *Manager) Boot(ctx context.Context, directory string, spec Spec) (*Sandbox, error) {
	s, start, err := m.prepareBoot(ctx, directory, spec)
	if err != nil {
		return nil, err
	}
	start()
	if _, err := s.waitInitialized(ctx, spec); err != nil {
		return nil, err
	}
	return s, nil
}

// Snapshot boots a function as Boot does, adds its checkpoint to directory and
// kills it. State that cannot be restored is an *InitError too.
func (m *Manager) Snapshot(ctx context.Context, directory string, spec Spec) (info SnapshotInfo, err error) {
	s, start, err := m.prepareBoot(ctx, directory, spec)
	if err != nil {
		return SnapshotInfo{}, err
	}
	defer func() { s.Kill(); <-s.done }()
	constants := entropy.NewConstants(filepath.Join(directory, RootDirectory, bundle.TaskRoot), spec.Env)
	s.session.SetSeedConstants(constants)
	waiter := s.network.NewRequestWaiter()
	s.session.HandleEgressWait(func() { s.waitForThreadRequests(ctx, waiter) })
	var process *checkpoint.Process
	logInfo, statErr := s.process.Log.Stat()
	prepareErr := s.process.WaitPrepared()
	limits, limitsErr := checkpoint.ReadLimits(s.process.PID)
	err = tracee.Trace(s.process.PID, func(tracer *tracee.Tracer) error {
		mask, err := checkpoint.NewCPUMask(tracer, s.process.PID, cmp.Or(spec.CPUFeatures, cpufeature.Detect()))
		start()
		if err = errors.Join(prepareErr, err, statErr, limitsErr); err != nil {
			return err
		}
		poll, err := s.initializeWithMask(ctx, spec, mask, waiter)
		if err != nil {
			return err
		}
		info.RequiredCPUFeatures = mask.GetVisibleFeatures()
		target := checkpoint.Target{
			PID: s.process.PID, LogInode: logInfo.Sys().(*syscall.Stat_t).Ino, InitialLimits: limits,
			RuntimeAPIClient: poll.Conn.RemoteAddr().(*net.TCPAddr), RuntimeAPIServer: poll.Conn.LocalAddr().(*net.TCPAddr),
			SeedConstants: constants, HasBootstrap: spec.Runtime != bundle.RuntimeProvided || s.session.HasReportedEntropy(),
			HasDotnetClient: poll.IsFromDotnetClient, GeneratorStates: s.session.GetGeneratorStates(),
			IsReplyInProgress: waiter.IsReplyInProgress,
		}
		process, err = s.capture(ctx, mask, target, directory, metadata{
			Endpoint: poll.Endpoint, MemoryMB: spec.MemoryMB, AllowEgress: spec.AllowEgress, CPUFeatures: info.RequiredCPUFeatures,
			ClosesConnection:   poll.ClosesConnection,
			IsFromGoClient:     poll.IsFromGoClient,
			IsFromDotnetClient: poll.IsFromDotnetClient,
			ResumesInHooks:     spec.Runtime == bundle.RuntimeProvided && poll.Endpoint == runtimeapi.RestoreNext,
		})
		return err
	})
	if unsupported, ok := errors.AsType[*checkpoint.UnsupportedError](err); ok {
		return SnapshotInfo{}, &InitError{Type: ErrorTypeUnsupportedState, Message: unsupported.Error(), LogTail: s.session.TakeLogTail()}
	} else if err != nil {
		return SnapshotInfo{}, err
	}
	allowlist, err := network.ParseAllowlist(spec.AllowEgress)
	info.Output, info.ClosedConnections = s.session.TakeInitOutput(), allowlist.DescribePeers(process.ClosedPeers)
	info.EntropyCallSites, info.HandlerGates = slices.Concat(s.session.EntropyCallSites(), process.EntropyCallSites), process.HandlerGates
	return info, err
}

func (s *Sandbox) initializeWithMask(ctx context.Context, spec Spec, mask *checkpoint.CPUMask, waiter *network.RequestWaiter) (poll runtimeapi.Poll, err error) {
	initializing, finish := context.WithCancel(context.Background())
	go func() {
		defer finish()
		poll, err = s.waitForSnapshotPoint(ctx, spec, waiter)
	}()
	if maskErr := mask.Run(initializing); maskErr != nil {
		s.fail(fmt.Errorf("mask CPU features: %w", maskErr))
	}
	<-initializing.Done()
	return poll, err
}

func (s *Sandbox) capture(ctx context.Context, mask *checkpoint.CPUMask, target checkpoint.Target, directory string, settings metadata) (*checkpoint.Process, error) {
	encoded, err := json.Marshal(settings)
	if err != nil {
		return nil, err
	}
	target.Metadata = encoded
	defer context.AfterFunc(ctx, s.Kill)()
	process, err := checkpoint.Capture(ctx, mask, target, directory)
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	// The margin allows for a longer directory name on another host.
	const maxBytes = launcher.MaxProgramBytes - 64<<10
	if size := launcher.NewRestoreEntry(directory, process).Size(); size > maxBytes {
		return nil, &checkpoint.UnsupportedError{State: fmt.Sprintf(
			"%d mappings, %d threads, %d files in /tmp and the unread data of pipes: their description has %d bytes, and the limit is %d",
			len(process.Mappings), len(process.Threads), len(process.TemporaryFiles), size, maxBytes)}
	}
	return process, nil
}

// prepareBoot returns a sandbox, and the function that starts it, which must be called.
func (m *Manager) prepareBoot(ctx context.Context, directory string, spec Spec) (s *Sandbox, start func(), err error) {
	root, err := filepath.Abs(filepath.Join(directory, RootDirectory))
	if err != nil {
		return nil, nil, err
	}
	argv, env, commandErr := buildCommand(root, spec)
	allowlist, allowlistErr := network.ParseAllowlist(spec.AllowEgress)
	if err := errors.Join(commandErr, allowlistErr); err != nil {
		return nil, nil, &InitError{Type: ErrorTypeInvalidSpec, Message: err.Error()}
	}
	entry := launcher.NewBootEntry(bundle.TaskRoot, argv, env)
	if entry.Size() > launcher.MaxProgramBytes {
		return nil, nil, &InitError{Type: ErrorTypeInvalidSpec, Message: fmt.Sprintf("the environment exceeds %d bytes", launcher.MaxProgramBytes)}
	}
	if err := errors.Join(allowlist.WriteHostsFile(root), writeMeminfo(root, spec.MemoryMB)); err != nil {
		return nil, nil, err
	}
	mounts, err := m.createMounts(ctx, nil, launcher.NewMountsEntry(root, ""))
	if err != nil {
		return nil, nil, err
	}
	if s, err = m.newSandbox(ctx, nil, spec.MemoryMB, allowlist); err != nil {
		mounts.Close()
		return nil, nil, err
	}
	go func() {
		<-s.done
		mounts.Close()
	}()
	return s, func() { s.start(entry, mounts) }, nil
}

// buildCommand lets the function's variables override the runtime's, but not
// the Runtime API's.
func buildCommand(root string, spec Spec) (argv, env []string, err error) {
	argv, runtimeEnv, err := bundle.Command(root, spec.Runtime, spec.Handler, spec.MemoryMB)
	if err != nil {
		return nil, nil, err
	}
	variables := map[string]string{}
	for _, assignment := range append(runtimeEnv, runtimeapi.Environment(spec.Function, spec.MemoryMB)...) {
		name, value, _ := strings.Cut(assignment, "=")
		variables[name] = value
	}
	for name, value := range spec.Env {
		if name == "" || name == "AWS_LAMBDA_RUNTIME_API" || strings.Contains(name, "=") || strings.Contains(name+value, "\x00") {
			return nil, nil, fmt.Errorf("environment variable %q is reserved or malformed", name)
		}
		variables[name] = value
	}
	bundle.AddNodePreload(root, spec.Runtime, variables)
	// As on Lambda, a wrapper gets the interpreter's command as its arguments, and a provided runtime has none.
	if wrapper := variables["AWS_LAMBDA_EXEC_WRAPPER"]; wrapper != "" && spec.Runtime != bundle.RuntimeProvided {
		argv = append([]string{wrapper}, argv...)
	}
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		env = append(env, name+"="+variables[name])
	}
	return argv, env, nil
}

// waitInitialized kills the sandbox if it returns an error.
func (s *Sandbox) waitInitialized(ctx context.Context, spec Spec) (runtimeapi.Poll, error) {
	timeout := cmp.Or(spec.InitTimeout, DefaultInitTimeout)
	timeoutErr := &InitError{Type: runtimeapi.ErrorTypeTimeout, Message: fmt.Sprintf("initialization did not finish within %s", timeout)}
	ctx, cancel := s.withInitTimeout(ctx, timeout, timeoutErr)
	defer cancel()
	suspensionCount := s.manager.suspensionCount.Load()
	poll, err := s.session.WaitInitialized(ctx)
	if errors.Is(err, timeoutErr) {
		timeoutErr.LogTail = s.session.TakeLogTail()
	}
	if err != nil {
		s.Kill()
	}
	return poll, s.manager.reclassifyTimeout(err, suspensionCount)
}
