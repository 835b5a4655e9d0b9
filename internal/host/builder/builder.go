// Package builder turns a function's bundle into a stored version.
//
// A build extracts the bundle, initializes and checkpoints the function, and chunks the snapshot.
// While the chunks upload, it restores throwaway copies from those same chunks, which proves the
// snapshot and records its working sets. A barrier, or a copy that fails, makes it start over with a slower mode.
package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/rootfs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	maxRunningBuilds = 4
	maxWaitingBuilds = 64
	// minFreeBytes is enough for a small function and its interpreter.
	minFreeBytes = 256 << 20
)

// ErrBusy reports a host whose build queue is full.
var ErrBusy = errors.New("too many builds are queued on this host")

// Uploader stores chunks in the origin. *origin.Uploader implements it.
type Uploader interface {
	chunk.Sink
	Flush(ctx context.Context) (newBytes int64, err error)
	ConfirmChunks(ctx context.Context, source chunk.Source) (storeNames []string, err error)
}

// Config configures a Builder.
type Config struct {
	// Directory holds the files of builds in progress. New empties it.
	Directory   string
	FileSystem  *imagefs.FileSystem
	Sandboxes   *sandbox.Manager
	NewUploader func() Uploader
	// Bases has the runtimes and versions on which a build may start.
	Bases chunk.Source
	// ChunkSize is the number of bytes that a data chunk covers.
	ChunkSize int
	Logger    *slog.Logger
}

// Builder is safe for concurrent use.
type Builder struct {
	config            Config
	manifests         *manifest.Builder
	admitted, running *semaphore.Weighted
	// cleanups removes the files of finished builds without delaying their responses.
	cleanups errgroup.Group
}

// build is the state of one Build call.
type build struct {
	*Config
	manifests *manifest.Builder
	spec      *wire.BuildSpec
	directory string
	// The fields up to report belong to the latest mode that has been tried. causes are the barriers of the faster modes.
	snapshot sandbox.SnapshotInfo
	causes   []barrier.Barrier
	spool    *spool
	response *wire.BuildResponse
	version  *wire.Version
	report   *wire.BuildReport
	// stageTimes holds slog attributes.
	stageTimes     []any
	stageStartedAt time.Time
}

// New returns a builder.
func New(config Config) (*Builder, error) {
	manifests, err := manifest.NewBuilder(config.ChunkSize)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(os.RemoveAll(config.Directory), os.MkdirAll(config.Directory, 0o755)); err != nil {
		return nil, fmt.Errorf("reset build directory: %w", err)
	}
	return &Builder{
		config:    config,
		manifests: manifests,
		admitted:  semaphore.NewWeighted(maxRunningBuilds + maxWaitingBuilds),
		running:   semaphore.NewWeighted(maxRunningBuilds),
	}, nil
}

// Close waits for the builds in progress, whose contexts must have ended, and refuses new ones.
func (b *Builder) Close() error {
	return errors.Join(b.admitted.Acquire(context.Background(), maxRunningBuilds+maxWaitingBuilds), b.cleanups.Wait())
}

// IsFunctionFault reports whether an error from Build is the fault of the function or its package.
func IsFunctionFault(err error) bool {
	_, isInvalidPackage := errors.AsType[*bundle.InvalidError](err)
	_, isInitError := errors.AsType[*sandbox.InitError](err)
	return isInvalidPackage || isInitError
}

// Build returns a version whose chunks are durable in the origin.
func (b *Builder) Build(ctx context.Context, spec *wire.BuildSpec, source *wire.BuildSource, bundleReader io.Reader) (*wire.BuildResponse, error) {
	if !b.admitted.TryAcquire(1) {
		return nil, ErrBusy
	}
	defer b.admitted.Release(1)
	if err := b.running.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.running.Release(1)

	if err := checkFreeSpace(b.config.Directory); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(b.config.Directory, "")
	if err != nil {
		return nil, err
	}
	defer b.cleanups.Go(func() error { return os.RemoveAll(directory) })
	current := &build{Config: &b.config, manifests: b.manifests, spec: spec, directory: filepath.Join(directory, "snapshot"), stageStartedAt: time.Now()}
	response, err := current.run(ctx, rootfs.Request{Config: spec.Config, Source: source, Upload: bundleReader, Chunks: b.config.Bases})
	if _, statErr := os.Stat(directory); err != nil && statErr != nil {
		// A function whose files vanish fails with an error of its own, which would end the deploy.
		return nil, fmt.Errorf("the build lost its directory: %w", statErr)
	}
	return response, err
}

func checkFreeSpace(directory string) error {
	var usage syscall.Statfs_t
	if err := syscall.Statfs(directory, &usage); err != nil {
		return fmt.Errorf("measure free space in %s: %w", directory, err)
	}
	if freeBytes := usage.Bavail * uint64(usage.Bsize); freeBytes < minFreeBytes {
		return fmt.Errorf("%s has %d free bytes, expected %d: %w", directory, freeBytes, minFreeBytes, syscall.ENOSPC)
	}
	return nil
}

func (b *build) run(ctx context.Context, root rootfs.Request) (*wire.BuildResponse, error) {
	if err := b.assembleRoot(ctx, root); err != nil {
		return nil, err
	}
	if root.Source.GetIsRuntime() {
		return b.storeRuntime(ctx)
	}
	b.finishStage("extract")
	err := b.Sandboxes.SelectSnapshot(ctx, b.directory, b.newSandboxSpec(), func(info sandbox.SnapshotInfo, causes []barrier.Barrier) ([]barrier.Barrier, error) {
		b.finishStage("snapshot")
		return b.trySnapshot(ctx, info, causes)
	})
	if err != nil {
		explainMissingProgram(err)
		return nil, err
	}
	b.Logger.Info("version built", "function", b.spec.Function, "version", chunk.Hash(b.version.Manifest), "mode", b.snapshot.Mode,
		"stored_bytes", b.version.StoredBytes, "working_set_bytes", b.version.WorkingSetBytes, slog.Group("time", b.stageTimes...))
	return b.response, nil
}

func (b *build) finishStage(name string) {
	b.stageTimes = append(b.stageTimes, slog.Duration(name, time.Since(b.stageStartedAt).Round(time.Millisecond)))
	b.stageStartedAt = time.Now()
}

func (b *build) assembleRoot(ctx context.Context, root rootfs.Request) error {
	if err := os.Mkdir(b.directory, 0o755); err != nil {
		return err
	}
	return root.Assemble(ctx, filepath.Join(b.directory, bundle.RootDirectory))
}

func (b *build) newSandboxSpec() sandbox.Spec {
	config := b.spec.GetConfig()
	env := b.spec.Env
	if len(config.GetAllowInvoke()) > 0 {
		env = runtimeapi.CallEnvironment()
		maps.Copy(env, b.spec.Env)
	}
	return sandbox.Spec{
		Function: b.spec.Function, Runtime: config.GetRuntime(), Language: rootfs.GetLanguage(config), Port: uint16(config.GetPort()), Handler: config.GetHandler(), Env: env,
		MemoryMB: int(config.GetMemoryMb()), AllowEgress: config.GetAllowEgress(), CPUFeatures: cpufeature.Set(b.spec.CpuFeatures),
		Timeout: b.getFunctionTimeout(), Mode: barrier.Mode(b.spec.SnapshotMode), AcceptedSites: b.spec.AcceptSharedRandom,
		PrimeEvents: b.spec.PrimeEvents,
	}
}

func (b *build) storeSnapshot(ctx context.Context) (err error) {
	if b.spool, err = createSpool(filepath.Join(filepath.Dir(b.directory), "chunks")); err != nil {
		return err
	}
	defer b.spool.file.Close()
	if err := b.chunkSnapshot(ctx); err != nil {
		return err
	}
	b.finishStage("chunk")
	defer b.finishStage("upload")
	return b.uploadAndRecord(ctx, b.response)
}

func (b *build) chunkSnapshot(ctx context.Context) error {
	if err := buildinput.SaveSpec(b.directory, b.spec); err != nil {
		return err
	}
	estimate, err := loadUsePrior(b.directory, b.snapshot.Mode)
	if err != nil {
		return err
	}
	summary, err := b.manifests.BuildWithPrior(ctx, b.directory, b.spool, estimate)
	b.version.Manifest = summary.Hash[:]
	b.version.SnapshotBytes, b.version.StoredBytes = uint64(summary.SnapshotBytes), uint64(summary.StoredBytes)
	return err
}

func (b *build) uploadAndRecord(ctx context.Context, response *wire.BuildResponse) error {
	uploader := b.NewUploader()
	group, ctx := errgroup.WithContext(ctx)
	recorded := make(chan struct{})
	group.Go(func() error {
		err := b.recordWorkingSets(ctx)
		if err == nil {
			close(recorded)
		}
		return err
	})
	group.Go(func() error {
		if err := b.spool.copyPending(ctx, uploader); err != nil {
			return err
		}
		select {
		case <-recorded:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := b.spool.copyPending(ctx, uploader); err != nil {
			return err
		}
		newBytes, err := uploader.Flush(ctx)
		if err != nil {
			return err
		}
		response.NewBytes = uint64(newBytes)
		response.UploadStores, err = uploader.ConfirmChunks(ctx, b.spool)
		return err
	})
	return group.Wait()
}
