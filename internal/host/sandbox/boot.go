package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

// DefaultInitTimeout applies when Spec.InitTimeout is zero.
const DefaultInitTimeout = 2 * time.Minute

// Values of InitError.Type.
const (
	ErrorTypeInvalidSpec       = "Sandbox.InvalidConfiguration"
	ErrorTypeUnsupportedState  = "Sandbox.UnsupportedState"
	ErrorTypeSharedRandomState = "Sandbox.SharedRandomState"
)

// Spec describes a function to boot.
type Spec struct {
	Function, Runtime, Handler string
	// Language is the bundle.Function.Runtime of a provided runtime that has an interpreter.
	Language    string
	Env         map[string]string
	MemoryMB    int // 0 means no limit
	AllowEgress []string
	// Port is zero unless the function is an HTTP server.
	Port uint16
	// CPUFeatures are the features that a snapshot may depend on; 0 means all.
	CPUFeatures cpufeature.Set
	InitTimeout time.Duration
	// Timeout is that of an invocation.
	Timeout time.Duration
	// Mode is the snapshot's. Snapshot takes the zero value for barrier.Full.
	Mode barrier.Mode
	// AcceptedSites are as for barrier.Barrier.IsAccepted.
	AcceptedSites []string
	// PrimeEvents are handled before a barrier.Full snapshot.
	PrimeEvents [][]byte
}

// Boot starts a fresh process on directory/root, which bundle.Extract has
// filled, and waits until it has initialized. A failure of the function is an
// *InitError.
func (m *Manager) Boot(ctx context.Context, directory string, spec Spec) (*Sandbox, error) {
	s, start, err := m.prepareBoot(ctx, directory, spec, launcher.BootProcessID)
	if err != nil {
		return nil, err
	}
	start()
	if _, err := s.waitInitialized(ctx, spec); err != nil {
		return nil, err
	}
	return s, nil
}

// prepareBoot returns a sandbox, and the function that starts it, which must be called.
func (m *Manager) prepareBoot(ctx context.Context, directory string, spec Spec, processID int) (s *Sandbox, start func(), err error) {
	root, err := filepath.Abs(filepath.Join(directory, bundle.RootDirectory))
	if err != nil {
		return nil, nil, err
	}
	program, allowlist, err := prepareRoot(root, spec)
	if err != nil {
		return nil, nil, err
	}
	mounts, err := m.createMounts(ctx, nil, launcher.NewMountsEntry(root, ""))
	if err != nil {
		return nil, nil, err
	}
	prepared, err := m.spares.takeUnpooled(ctx, processID)
	if err == nil {
		s, err = m.adoptSpare(prepared, nil, spec.MemoryMB, allowlist, time.Now())
	}
	if err != nil {
		mounts.Close()
		return nil, nil, err
	}
	go func() {
		<-s.done
		mounts.Close()
	}()
	return s, func() {
		s.isServer.Store(spec.Port != 0)
		if s.start(program.newEntry(), mounts); spec.Port != 0 {
			go s.bootServer(spec.Port)
		}
	}, nil
}

// prepareRoot writes the files of root that depend on spec, and returns what to execute there.
func prepareRoot(root string, spec Spec) (command, network.Allowlist, error) {
	program, commandErr := buildCommand(root, spec)
	allowlist, allowlistErr := network.ParseAllowlist(spec.AllowEgress)
	if err := errors.Join(commandErr, allowlistErr); err != nil {
		return command{}, allowlist, &InitError{Type: ErrorTypeInvalidSpec, Message: err.Error()}
	}
	if program.newEntry().Size() > launcher.MaxProgramBytes {
		return command{}, allowlist, &InitError{Type: ErrorTypeInvalidSpec, Message: fmt.Sprintf("the environment exceeds %d bytes", launcher.MaxProgramBytes)}
	}
	if err := errors.Join(allowlist.WriteHostsFile(root), writeMeminfo(root, spec.MemoryMB), writeCPUFiles(root, spec.MemoryMB)); err != nil {
		return command{}, allowlist, err
	}
	return program, allowlist, nil
}

// buildCommand lets the function's variables override the runtime's, but not
// the Runtime API's.
func buildCommand(root string, spec Spec) (command, error) {
	language := cmp.Or(spec.Language, spec.Runtime)
	program, err := bundle.Command(root, bundle.Function{Runtime: language, Handler: spec.Handler, MemoryMB: spec.MemoryMB, Port: spec.Port})
	if err != nil {
		return command{}, err
	}
	built := command{Arguments: program.Arguments, WorkingDirectory: program.WorkingDirectory}
	variables := map[string]string{}
	for _, assignment := range append(program.Environment, runtimeapi.Environment(spec.Function, spec.MemoryMB)...) {
		name, value, _ := strings.Cut(assignment, "=")
		variables[name] = value
	}
	for name, value := range spec.Env {
		if name == "" || name == "AWS_LAMBDA_RUNTIME_API" || strings.Contains(name, "=") || strings.Contains(name+value, "\x00") {
			return command{}, fmt.Errorf("environment variable %q is reserved or malformed", name)
		}
		variables[name] = value
	}
	if delete(variables, barrier.ModeVariable); spec.Mode == barrier.Early || spec.Mode == barrier.Exec {
		variables[barrier.ModeVariable] = string(spec.Mode)
	}
	if len(spec.AllowEgress) > 0 && spec.Runtime == bundle.RuntimeNode && spec.Port == 0 {
		variables["BURST_HAS_EGRESS"] = "1" // the bootstrap prepares TLS and fetch, and removes it
	}
	bundle.AddNodePreload(root, spec.Runtime, variables)
	// As on Lambda, a wrapper gets the interpreter's command as its arguments, and a provided runtime has none.
	if wrapper := variables["AWS_LAMBDA_EXEC_WRAPPER"]; wrapper != "" && language != bundle.RuntimeProvided {
		built.Arguments = append([]string{wrapper}, built.Arguments...)
	}
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		built.Environment = append(built.Environment, name+"="+variables[name])
	}
	return built, nil
}

// waitInitialized kills the sandbox if it returns an error.
func (s *Sandbox) waitInitialized(ctx context.Context, spec Spec) (runtimeapi.Poll, error) {
	timeout := cmp.Or(spec.InitTimeout, DefaultInitTimeout)
	timeoutErr := &InitError{Type: runtimeapi.ErrorTypeTimeout, Message: fmt.Sprintf("initialization did not finish within %s", timeout)}
	if spec.Port != 0 {
		timeoutErr.Message = fmt.Sprintf("the server did not listen on port %d within %s", spec.Port, timeout)
	}
	ctx, cancel := s.withInitTimeout(ctx, timeout, timeoutErr)
	defer cancel()
	suspensionCount := s.manager.suspensionCount.Load()
	poll, err := s.session.WaitInitialized(ctx)
	if errors.Is(err, timeoutErr) {
		timeoutErr.LogTail = s.session.TakeLogTail()
	} else if err == nil {
		err = checkServerPoll(poll, spec.Port)
	}
	if err != nil {
		s.Kill()
	}
	return poll, s.manager.reclassifyTimeout(err, suspensionCount)
}
