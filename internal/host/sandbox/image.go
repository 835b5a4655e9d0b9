package sandbox

import (
	"context"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/threadstate"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

// metadata is what a snapshot records beside the state of its process.
type metadata struct {
	Endpoint           runtimeapi.Endpoint
	ClosesConnection   bool // see runtimeapi.Poll
	IsFromGoClient     bool `json:",omitempty"` // see runtimeapi.Poll
	IsFromDotnetClient bool `json:",omitempty"` // see runtimeapi.Poll
	MemoryMB           int
	AllowEgress        []string
	CPUFeatures        cpufeature.Set
	// ResolvedNames is the result of network.Network.ListResolvedNames.
	ResolvedNames map[string]netip.Addr `json:",omitempty"`
	// ResumesInHooks is set if a copy runs the function's code from its first instruction, as a
	// provided runtime does.
	ResumesInHooks bool `json:",omitempty"`
	// IsEarly is set if the process was saved in the middle of its initialization.
	IsEarly bool `json:",omitempty"`
	// Port is set for an HTTP server. With InvocationNext, the process has no connection to the Runtime API.
	Port uint16 `json:",omitempty"`
	// Command is nil unless no process was saved.
	Command *command `json:",omitempty"`
}

// Image is a snapshot from which copies can be restored. It is safe for
// concurrent use.
type Image struct {
	manager       *Manager
	metadata      metadata
	allowlist     network.Allowlist
	entry         *launcher.Entry
	process       *checkpoint.Process // empty if metadata has a Command
	writableBytes uint64
	hasCPUFiles   bool
	// hasBacklog is set if a copy can read its first event before it has seen its connections close. See freezer.
	hasBacklog bool
	// hasRubyClient is set if a copy's runtime client rejects a URL that RFC 3986 does not allow.
	hasRubyClient bool
	// maxIdleTime is how long a copy may be frozen; 0 means no limit.
	maxIdleTime time.Duration
	// elapsedLimitIndex selects one of elapsedLimits.
	elapsedLimitIndex atomic.Int32
	pages             pageLearner

	mountsEntry *launcher.Entry
	mountsLock  chan struct{} // a mutex whose wait can be cancelled
	mounts      *launcher.Mounts

	cause error // why it has no more copies; guarded by manager.mu
}

// isolatedImageAge makes the timers of an isolated image overdue, as they are in most copies.
const isolatedImageAge = time.Hour

// OpenImage prepares to restore the snapshot in directory. files must show the
// same tree: this process reads only through files, and only in this call.
func (m *Manager) OpenImage(directory string, files fs.FS) (*Image, error) {
	return m.openImage(directory, files, func(*checkpoint.Process, *metadata) {})
}

// OpenIsolatedImage is OpenImage for copies that only show which pages a start needs. They have no egress, begin
// long after the checkpoint, and exit when they call a function of exitAddresses.
func (m *Manager) OpenIsolatedImage(directory string, files fs.FS, exitAddresses []uint64) (*Image, error) {
	return m.openImage(directory, files, func(process *checkpoint.Process, settings *metadata) {
		settings.AllowEgress, process.CapturedAt = nil, process.CapturedAt.Add(-isolatedImageAge)
		for _, address := range exitAddresses {
			process.ExitAt(address)
		}
	})
}

func (m *Manager) openImage(directory string, files fs.FS, edit func(*checkpoint.Process, *metadata)) (_ *Image, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open snapshot %s: %w", directory, err)
		}
	}()
	process, settings, err := loadSnapshot(files)
	if err != nil {
		return nil, err
	}
	edit(process, &settings)
	if missing := cpufeature.Detect().Missing(settings.CPUFeatures); missing != 0 {
		return nil, fmt.Errorf("this CPU lacks %s", missing)
	}
	if avx512, _ := cpufeature.Lookup("avx512f"); cpufeature.Detect()&^settings.CPUFeatures&avx512 != 0 {
		if err := process.EnlargeXSaveBuffer(files); err != nil {
			return nil, err
		}
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	image := &Image{manager: m, metadata: settings, process: process, hasCPUFiles: hasCPUFiles(files)}
	image.hasBacklog = process.HasClosedConnections() && (settings.Endpoint == runtimeapi.InvocationNext || settings.ResumesInHooks)
	if settings.IsFromDotnetClient || settings.Command != nil { // the client of a Command is unknown
		image.maxIdleTime = maxDotnetPollTime
	}
	if settings.Command != nil {
		image.entry, image.hasRubyClient = settings.Command.newEntry(), settings.Command.HasRubyClient
	} else {
		image.entry = launcher.NewRestoreEntry(directory, process)
		if image.hasRubyClient, err = hasRubyClient(process, files); err != nil {
			return nil, err
		}
	}
	var largeFileDirectory string
	if checkpoint.HasLargeFiles(process.TemporaryFiles) {
		largeFileDirectory = filepath.Join(directory, checkpoint.LargeFileDirectory)
	}
	image.mountsEntry = launcher.NewMountsEntry(filepath.Join(directory, bundle.RootDirectory), largeFileDirectory)
	image.mountsLock = make(chan struct{}, 1)
	for _, mapping := range process.Mappings {
		if mapping.Protection&unix.PROT_WRITE != 0 {
			image.writableBytes += mapping.Length()
		}
	}
	if size := image.entry.Size(); size > launcher.MaxProgramBytes {
		return nil, fmt.Errorf("restore program has %d bytes, and the limit is %d", size, launcher.MaxProgramBytes)
	}
	if image.allowlist, err = network.ParseAllowlist(image.metadata.AllowEgress); err != nil {
		return nil, err
	}
	image.allowlist = image.allowlist.WithNames(image.metadata.ResolvedNames)
	// The mounts need no page, so they are built while the working set arrives. A restore repeats a failed attempt.
	go func() { _, _ = image.getMounts(context.Background()) }()
	return image, nil
}

// defersInitialization reports whether each sandbox runs a part of initialization, or all of it.
func (i *Image) defersInitialization() bool { return i.metadata.IsEarly || i.metadata.Command != nil }

// Restore starts a copy. It returns before the copy runs; a later failure is returned by
// WaitIdle or Invoke. ctx bounds only this call.
func (i *Image) Restore(ctx context.Context) (*Sandbox, error) {
	mounts, err := i.getMounts(ctx)
	if err != nil {
		return nil, fmt.Errorf("restore: %w", err)
	}
	s, err := i.manager.newSandbox(ctx, i, i.metadata.MemoryMB, i.allowlist)
	if err != nil {
		return nil, fmt.Errorf("restore: %w", err)
	}
	s.isServer.Store(i.metadata.Port != 0)
	s.start(i.prepareEntry(s), mounts)
	return s, nil
}

// Fail kills every copy, and refuses new ones, because the snapshot cannot be
// read. It does not wait for them to exit, but accepts no result from them once
// it has returned.
func (i *Image) Fail(cause error) {
	for _, s := range i.manager.failImage(i, cause) {
		s.fail(cause)
	}
}

// FailThreadOwner kills the copy that has threadID as Fail does, and reports whether there is one.
func (i *Image) FailThreadOwner(threadID int, cause error) (found bool) {
	for _, s := range i.manager.listCopies(i) {
		if slices.Contains(s.ListThreadIDs(), threadID) {
			s.fail(cause)
			found = true
		}
	}
	return found
}

// FailBlockedCopies kills, as Fail does, each copy that has a thread in an uninterruptible wait, such as that for a page.
func (i *Image) FailBlockedCopies(cause error) {
	for _, s := range i.manager.listCopies(i) {
		if !s.isKilled.Load() && threadstate.Read(s.ListThreadIDs()).IsBlocked {
			s.fail(cause)
		}
	}
}

// Close kills any remaining copies and does not wait for them.
func (i *Image) Close() {
	i.Fail(ErrClosed)
	go i.releaseMounts() // unmounting waits for an RCU grace period
}
