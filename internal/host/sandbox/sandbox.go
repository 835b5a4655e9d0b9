package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// InitError reports that a function failed to initialize, or reached a state
// that cannot be snapshotted. It is the user's fault.
type InitError = runtimeapi.InitError

var errKilled = errors.New("the host killed it")

// Sandbox is one running function. It is safe for concurrent use.
type Sandbox struct {
	spare
	manager   *Manager
	image     *Image // nil for a booted sandbox
	memoryMB  int
	isServer  atomic.Bool // of a function with a port; set before start
	session   *runtimeapi.Session
	network   *network.Network
	createdAt time.Time
	done      chan struct{}
	isKilled  atomic.Bool

	supervisor   *tracee.Supervisor // runs only for a restored copy
	freezer      freezer
	killTargets  killTargets
	hasResumed   atomic.Bool
	isPageSample atomic.Bool // until its first invocation; see pageLearner
	// awaitsProcessIDs is set while handleThreadStart keeps the sandbox frozen.
	awaitsProcessIDs atomic.Bool
	// hasTemporaryRoom is set once prepareFileCreation has succeeded.
	hasTemporaryRoom atomic.Bool

	// reapProcess sets these before waitAndRelease reads them.
	isReaped, mayBeOwnKill bool
	exitStatus             unix.WaitStatus

	cgroupMu            sync.Mutex // guards the next five fields
	isCgroupReleased    bool
	oomCause            cgroup.OOMCause
	oomScoreAdjustment  int
	memoryTimer         *time.Timer   // nil until makeRoomForTemporaryFiles
	deferredMemoryCheck time.Duration // the interval of memoryTimer while that waits for the next invocation

	// hasInvocation is set from the first Invoke on.
	hasInvocation bool

	// callMu serializes the system calls that the host completes, so that a
	// sandbox occupies at most one of its threads.
	callMu sync.Mutex
}

// newSandbox takes a spare. The caller must call start or waitAndRelease.
func (m *Manager) newSandbox(ctx context.Context, image *Image, memoryMB int, allowlist network.Allowlist) (*Sandbox, error) {
	createdAt := time.Now()
	m.reclaimProcessIDs()
	prepared, err := m.spares.take(ctx, image)
	if err != nil {
		return nil, err
	}
	return m.adoptSpare(prepared, image, memoryMB, allowlist, createdAt)
}

// adoptSpare is newSandbox with a given spare, which it discards after an error.
func (m *Manager) adoptSpare(prepared spare, image *Image, memoryMB int, allowlist network.Allowlist, createdAt time.Time) (_ *Sandbox, err error) {
	s := &Sandbox{
		spare: prepared, manager: m, image: image, memoryMB: memoryMB, session: runtimeapi.NewSession(), createdAt: createdAt, done: make(chan struct{}),
	}
	hasIdleLeader := image != nil && image.metadata.Command == nil && !image.process.KeepsProcessID()
	s.supervisor = tracee.NewSupervisor(s.process.PID, s.process.HostUserID, hasIdleLeader, tracee.Observer{
		OnAttached: s.resumeCopy, OnOutsideSignal: s.handleOutsideSignal, OnKilled: s.handleKilledThread, OnExited: s.reapProcess,
		OnThreadStart: s.handleThreadStart,
	})
	s.network = m.networks.NewNetwork(allowlist, s.session.Serve)
	s.network.LimitBuffers(network.BufferLimit{Bytes: int64(memoryMB) << 20, OnExceeded: s.handleExceededBuffers})
	s.network.SetThreadLister(s.ListThreadIDs)
	s.network.SetFailureHandler(s.fail)
	s.session.SetNetwork(s.network)
	s.session.SetThreadWaiter(func(ctx context.Context) { s.waitQuiescent(ctx) })
	s.session.SetNoticeSource(s.network.TakeNotices)
	s.SetMemoryShare(0)
	var mappedBytes uint64
	if image != nil {
		mappedBytes, s.freezer.hasBacklog = image.writableBytes, image.hasBacklog
	}
	err = errors.Join(s.process.Open(), s.limitMemory(memoryMB, mappedBytes))
	if err == nil && image != nil && len(image.process.TemporaryFiles) > 0 {
		err = s.makeRoomForTemporaryFiles()
	}
	if err == nil {
		err = m.register(s)
	}
	if err != nil {
		s.stopMemoryChecks()
		s.discard()
		return nil, err
	}
	return s, nil
}

// start runs entry in the sandbox. A failure ends the session.
func (s *Sandbox) start(entry *launcher.Entry, mounts *launcher.Mounts) {
	if err := s.process.Run(entry, mounts); err != nil {
		s.process.Kill() // supervise reports why it stopped reading
	}
	s.session.ServeLog(s.process.Log)
	go s.supervise(entry)
}

func (s *Sandbox) supervise(entry *launcher.Entry) {
	if err := s.process.WaitStarted(entry); err != nil {
		s.reportStart(err)
	} else if s.image != nil {
		s.supervisor.Run()
	} else {
		s.setDefaultTimeSlice()
		s.process.Resume()
	}
	s.waitAndRelease(entry)
}

func (s *Sandbox) reportStart(err error) {
	if _, isUserError := errors.AsType[*launcher.ExecError](err); isUserError {
		s.session.ReportExit(err)
	} else if err != nil {
		s.manager.metrics.startFailures.Inc()
		s.fail(fmt.Errorf("start: %w", err))
	}
}

func (s *Sandbox) resumeCopy(attachErr error) {
	if attachErr != nil { // usually because the restore has failed
		s.reportStart(cmp.Or(s.process.GetLateFailure(s.image.entry), attachErr))
		return
	}
	// An event that was sent earlier would lose the waits for the mount lock and the tracer thread from its timeout.
	s.resumeSession()
	s.process.Resume()
	s.hasResumed.Store(true)
	s.manager.metrics.restoreSeconds.Observe(time.Since(s.createdAt).Seconds())
}

func (s *Sandbox) resumeSession() {
	settings := &s.image.metadata
	if settings.Port != 0 {
		s.network.SetServerPort(settings.Port)
		defer func() { go s.resumeServer(settings) }()
	}
	if settings.Command != nil {
		s.session.ReportProgramStarted()
		return
	} else if settings.Port != 0 && settings.Endpoint == runtimeapi.InvocationNext {
		return
	} else if settings.IsEarly {
		s.session.DeferInitialization()
	}
	s.session.Resume(runtimeapi.Poll{
		Endpoint: settings.Endpoint, Conn: s.process.RuntimeAPI, ClosesConnection: settings.ClosesConnection, IsFromGoClient: settings.IsFromGoClient,
	})
	if settings.ResumesInHooks {
		s.session.ReportHooksStarted()
	}
}

// reapProcess must follow the process's exit.
func (s *Sandbox) reapProcess() {
	s.mayBeOwnKill = s.isKilled.Load() || s.isOwnKill(s.process.PID)
	s.exitStatus, s.isReaped = s.process.Reap(), true
}

func (s *Sandbox) waitAndRelease(entry *launcher.Entry) {
	defer s.manager.running.Done()
	if !s.isReaped {
		s.process.WaitExited()
		s.reapProcess()
	}
	if !s.isKilled.Load() {
		s.reportStart(s.process.GetLateFailure(entry))
	}
	if cause := s.refreshOOMCause(); cause == cgroup.OuterLimit || s.exitStatus.Signal() == unix.SIGKILL && !s.mayBeOwnKill {
		s.session.Fail(errOutsideKill)
	} else {
		s.session.ReportExit(s.describeExit(s.exitStatus, cause))
	}
	s.process.RuntimeAPI.Close() // unless the session has had it
	s.manager.unregister(s)
	s.process.WaitGone()
	s.releaseCgroup()
	close(s.done)
	s.network.Close()
}

func (s *Sandbox) describeExit(status unix.WaitStatus, cause cgroup.OOMCause) error {
	switch {
	case !status.Signaled() && status.ExitStatus() == 0:
		return nil
	case !status.Signaled():
		return fmt.Errorf("exit status %d", status.ExitStatus())
	case cause == cgroup.OwnLimit:
		return s.newOutOfMemoryError()
	}
	return fmt.Errorf("signal: %s", status.Signal())
}

// WaitIdle waits until the function asks for an event, after any after-restore
// hooks. timeout and stallTime are as in a runtimeapi.Invocation. A failure of the
// function is an *InitError.
func (s *Sandbox) WaitIdle(ctx context.Context, timeout time.Duration, stallTime func() time.Duration) error {
	stallTime = s.addCPUWait(new(cpuwait.Meter), timeout, stallTime)
	suspensionCount := s.manager.suspensionCount.Load()
	return s.manager.reclassifyTimeout(s.session.WaitIdle(ctx, timeout, stallTime), suspensionCount)
}

// WaitReady is like WaitIdle for a sandbox that an invocation may take meanwhile.
func (s *Sandbox) WaitReady(ctx context.Context) error { return s.session.WaitReady(ctx) }

// Invoke runs one invocation. Calls must not overlap. An error is a failure of
// the platform, and the invocation should run elsewhere. After an error, or a
// result that is not Reusable, the sandbox has been killed.
func (s *Sandbox) Invoke(ctx context.Context, invocation runtimeapi.Invocation) (runtimeapi.Result, error) {
	s.forgetOwnOOMKill()
	s.network.SetBeforeWrite(invocation.BeforeNetworkWrite)
	wasIdle := s.thaw()
	s.resumeMemoryChecks()
	s.processBacklog(ctx)
	invocation.EscapesID = s.image != nil && s.image.hasRubyClient
	s.endStartSliceAfter(&invocation)
	cpuWait := cmp.Or(invocation.CPUWait, new(cpuwait.Meter))
	invocation.StallTime = s.addCPUWait(cpuWait, invocation.Timeout, invocation.StallTime)
	result, err := s.session.Invoke(ctx, invocation)
	if err == nil && result.Reusable && result.BecameIdle == nil {
		cpuWait.RecordEnd()
	}
	switch {
	case err != nil:
	case s.refreshOOMCause() == cgroup.OuterLimit:
		result, err = runtimeapi.Result{}, errOutsideKill
	case wasIdle && result.FailedBeforeHandler: // the cause may have ended before the invocation was submitted
		result, err = runtimeapi.Result{}, fmt.Errorf("%w: %s", runtimeapi.ErrStaleSandbox, result.FunctionError)
	case s.image != nil && s.image.process.RecordsEntryTime:
		result.SetEntryTime(checkpoint.ReadEntryTime(s.process.PID))
	}
	if s.isPageSample.Swap(false) && err == nil && result.FunctionError == "" && !invocation.IsDryRun {
		s.image.samplePages(s)
	}
	mustKill := err != nil || !result.Reusable
	if !mustKill && (s.isLeakingDescriptors() || s.supervisor.HasDisabledYields()) {
		// The caller kills a sandbox that is still finishing, once that is idle.
		result.Reusable, mustKill = false, result.BecameIdle == nil
	}
	if mustKill {
		s.fail(errKilled)
	}
	return result, err
}

// IsGoClientPolling reports whether aws-lambda-go would receive an idle sandbox's next event.
func (s *Sandbox) IsGoClientPolling() bool { return s.session.IsGoClientPolling() }

// CheckStart returns nil if the host has done its part of a start: the copy asks for an event, or fails in the
// function's own code, or is still in that code and waits for no page at the deadline of ctx.
func (s *Sandbox) CheckStart(ctx context.Context) error {
	const hookTimeout = 100 * time.Millisecond // reaching the hooks is enough
	err := s.WaitIdle(ctx, hookTimeout, nil)
	_, hasFailedItself := errors.AsType[*InitError](err)
	// Initialization may read files for as long as it likes. A page that cannot be fetched would have ended it.
	isInOwnCode := errors.Is(err, context.DeadlineExceeded) && s.hasResumed.Load() && (s.image.defersInitialization() || !threadstate.Read(s.ListThreadIDs()).IsBlocked)
	if hasFailedItself || errors.Is(err, runtimeapi.ErrRestorePollTimeout) || isInOwnCode {
		return nil
	}
	return err
}

// TakeInitOutput returns the end of what a sandbox has printed before its first event.
func (s *Sandbox) TakeInitOutput() []byte { return s.session.TakeInitOutput() }

// HostUserID returns the user that runs the sandbox's processes, and no others.
func (s *Sandbox) HostUserID() uint32 { return s.process.HostUserID }

// ListThreadIDs returns the threads of a restored copy and its subprocesses.
func (s *Sandbox) ListThreadIDs() []int {
	if ids := s.supervisor.ListThreadIDs(); len(ids) > 0 {
		return ids
	}
	return []int{s.process.PID} // the restore program has not finished
}

// GetCPUTime returns the CPU time of the sandbox's first process, or zero once that has been reaped.
func (s *Sandbox) GetCPUTime() time.Duration { return threadstate.ReadCPUTime(s.process.PID) }

// GetNetworkSetupTime is network.Network.GetSetupTime.
func (s *Sandbox) GetNetworkSetupTime() time.Duration { return s.network.GetSetupTime() }

// Kill ends the sandbox and does not wait. An invocation in progress returns an error.
func (s *Sandbox) Kill() {
	s.supervisor.DiscardTimes() // only the judgment of a result needs them
	s.fail(errKilled)
}

// Done is closed when the sandbox's processes are gone and its memory is free.
func (s *Sandbox) Done() <-chan struct{} { return s.done }

// fail ends the session before the process, so that its death is not taken for
// the function's fault.
func (s *Sandbox) fail(cause error) {
	s.isKilled.Store(true)
	s.session.Fail(cause)
	s.process.Kill()
}
