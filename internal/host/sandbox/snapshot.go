package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

const (
	// secondProcessID differs from launcher.BootProcessID by a prime, so the two differ modulo any other small number.
	secondProcessID = launcher.BootProcessID - 211
	// secondInitializationDelay makes every clock differ between two initializations, also if it is read in whole seconds.
	secondInitializationDelay = time.Second
	// maxPrimingGrowthMB is a quarter of /tmp. Priming may also take a quarter of the memory at most.
	maxPrimingGrowthMB = 128
)

// SnapshotInfo describes a finished snapshot.
type SnapshotInfo struct {
	Mode barrier.Mode
	// Barriers that are not accepted make the snapshot unsafe to use.
	Barriers []barrier.Barrier
	// Notes are lines about the random values of initialization.
	Notes []string
	// RequiredCPUFeatures exceed Spec.CPUFeatures only on a machine that cannot
	// hide features.
	RequiredCPUFeatures cpufeature.Set
	// Output is the end of what initialization printed.
	Output []byte
	// ClosedConnections has the HOST:PORT of each connection that a copy finds closed.
	ClosedConnections []string
	// PrimeCount is the number of invocations that precede the snapshot.
	PrimeCount int
	// HandlerGates are as in a checkpoint.Process.
	HandlerGates []uint64
}

// initialization is a process that has been saved.
type initialization struct {
	process  *checkpoint.Process
	metadata metadata
	findings runtimeapi.Findings
	output   []byte
}

// Snapshot adds to directory what an Image of spec.Mode needs. Unless that is barrier.Exec, it boots the function as Boot
// does, and kills it. For state that cannot be saved at all, it returns both that barrier and an *InitError.
func (m *Manager) Snapshot(ctx context.Context, directory string, spec Spec) (SnapshotInfo, error) {
	spec.Mode = cmp.Or(spec.Mode, barrier.Full)
	if spec.Mode == barrier.Exec {
		return SnapshotInfo{Mode: spec.Mode}, saveCommand(directory, spec)
	}
	saved, err := m.saveInitialization(ctx, directory, spec, nil)
	if err == nil && len(saved.findings.Fingerprints)+len(saved.process.Fingerprints) > 0 {
		clock.Sleep(ctx, secondInitializationDelay)
		saved, err = m.saveInitialization(ctx, directory, spec, saved)
	}
	if unsupported, ok := errors.AsType[*checkpoint.UnsupportedError](err); ok {
		info := SnapshotInfo{Mode: spec.Mode, Barriers: []barrier.Barrier{{Kind: barrier.State, Description: unsupported.State}}}
		return info, &InitError{Type: ErrorTypeUnsupportedState, Message: unsupported.Error()}
	} else if err != nil {
		return SnapshotInfo{}, err
	}

	info := SnapshotInfo{
		Mode: spec.Mode, RequiredCPUFeatures: saved.metadata.CPUFeatures, Output: saved.output, HandlerGates: saved.process.HandlerGates,
		PrimeCount: saved.findings.PrimeCount,
	}
	report := saved.findings.Report
	report.Add(saved.process.Report)
	for _, found := range report.Barriers {
		if found.IsAccepted(spec.AcceptedSites) {
			info.Notes = append(info.Notes, found.String()+" (accepted)")
		} else {
			info.Barriers = append(info.Barriers, found)
		}
	}
	// A provided runtime does not tell whether the code after its restore poll is the function's.
	report.HasAfterRestoreHooks = report.HasAfterRestoreHooks || saved.metadata.ResumesInHooks
	err = m.checkConnections(ctx, directory, spec, saved.process.Connections, saved.metadata.ResolvedNames, report, &info)
	return info, err
}

// saveInitialization replaces the checkpoint in directory. first is nil unless this is the second initialization.
func (m *Manager) saveInitialization(ctx context.Context, directory string, spec Spec, first *initialization) (*initialization, error) {
	if err := removeSnapshotFiles(directory); err != nil {
		return nil, err
	}
	processID, options := launcher.BootProcessID, runtimeapi.SnapshotOptions{AcceptedSites: spec.AcceptedSites}
	target := checkpoint.Target{HasEgress: len(spec.AllowEgress) > 0}
	for _, event := range spec.PrimeEvents {
		options.Priming.Events = append(options.Priming.Events, runtimeapi.Invocation{
			Event: event, FunctionARN: runtimeapi.FormatFunctionARN(spec.Function), Timeout: spec.Timeout,
		})
	}
	if first != nil {
		processID, options.Priming.Count = secondProcessID, first.findings.PrimeCount
		options.Reference, target.Reference = append([]string{}, first.findings.Fingerprints...), append([]string{}, first.process.Fingerprints...)
	}
	s, start, err := m.prepareBoot(ctx, directory, spec, processID)
	if err != nil {
		return nil, err
	}
	defer func() { s.Kill(); <-s.done }()
	options.Priming.GetUsedBytes, options.Priming.MaxGrowthBytes = s.GetPrivateBytes, int64(min(cmp.Or(spec.MemoryMB/4, maxPrimingGrowthMB), maxPrimingGrowthMB))<<20
	s.session.SetSnapshotOptions(options)
	logInfo, statErr := s.process.Log.Stat()
	prepareErr := s.process.WaitPrepared()
	limits, limitsErr := checkpoint.ReadLimits(s.process.PID)
	saved := &initialization{}
	err = tracee.Trace(s.process.PID, func(tracer *tracee.Tracer) error {
		mask, err := checkpoint.NewCPUMask(tracer, s.process.PID, cmp.Or(spec.CPUFeatures, cpufeature.Detect()))
		start()
		if err = errors.Join(prepareErr, err, statErr, limitsErr); err != nil {
			return err
		}
		mask.HasEgress, mask.Entropy.IsEarlyRun = target.HasEgress, spec.Mode == barrier.Early
		poll, err := s.initializeWithMask(ctx, spec, mask)
		findings := s.session.GetFindings()
		if failure, ok := errors.AsType[*InitError](err); ok && failure.Type == runtimeapi.ErrorTypeExit && findings.PrimeCount > 0 {
			failure.Message += fmt.Sprintf(", after %d invocations with a prime event had begun", findings.PrimeCount)
		}
		if err != nil {
			return err
		}
		target.PID, target.LogInode, target.InitialLimits = s.process.PID, logInfo.Sys().(*syscall.Stat_t).Ino, limits
		target.RuntimeAPIClient, target.RuntimeAPIServer = poll.Conn.RemoteAddr().(*net.TCPAddr), poll.Conn.LocalAddr().(*net.TCPAddr)
		target.HasBootstrap = spec.Runtime != bundle.RuntimeProvided || findings.HasReport
		target.HasDotnetClient, target.GeneratorStates = poll.IsFromDotnetClient, s.session.GetGeneratorStates()
		target.IsEarly, target.HasSentDatagrams = findings.StopPoint != nil, s.network.HasSentDatagrams
		saved.metadata = metadata{
			Endpoint: poll.Endpoint, Port: spec.Port, MemoryMB: spec.MemoryMB, AllowEgress: spec.AllowEgress, CPUFeatures: mask.GetVisibleFeatures(),
			ClosesConnection:   poll.ClosesConnection,
			IsFromGoClient:     poll.IsFromGoClient,
			IsFromDotnetClient: poll.IsFromDotnetClient,
			ResumesInHooks:     spec.Runtime == bundle.RuntimeProvided && poll.Endpoint == runtimeapi.RestoreNext,
			IsEarly:            target.IsEarly,
			ResolvedNames:      s.network.ListResolvedNames(),
		}
		saved.process, err = s.capture(ctx, mask, target, directory, saved.metadata)
		return err
	})
	if err != nil {
		return nil, err
	}
	saved.findings, saved.output = s.session.GetFindings(), s.session.TakeInitOutput() // a thread may have reported until it was stopped
	if saved.findings.PrimeCount > 0 {
		saved.output = saved.findings.OutputBeforePriming
	}
	return saved, nil
}

// removeSnapshotFiles leaves only the root file system in directory.
func removeSnapshotFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != bundle.RootDirectory {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func (s *Sandbox) initializeWithMask(ctx context.Context, spec Spec, mask *checkpoint.CPUMask) (poll runtimeapi.Poll, err error) {
	initializing, finish := context.WithCancel(context.Background())
	go func() {
		defer finish()
		poll, err = s.waitInitialized(ctx, spec)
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
