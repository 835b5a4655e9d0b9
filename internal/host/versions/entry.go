package versions

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

// entry is one opening of a version. Its run goroutine owns the volume and the image.
type entry struct {
	cache    *Cache
	manifest chunk.Hash
	// ctx ends when opening has failed, or when the entry is retired and has no reference.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	version *wire.Version
	// startable is closed when volume and image are set, and installed when all working sets are.
	startable, installed chan struct{}
	volume               *imagefs.Volume
	image                atomic.Pointer[sandbox.Image]
	// dataFiles and dataBytes are the results of listDataFiles.
	dataFiles []manifest.NodeID
	dataBytes int64
	// fillChanged is signalled when the version may have come to need a fill.
	fillChanged chan struct{}
	// probes belongs to the run goroutine. It is nil until the first measurement.
	probes *probeSet
	// These belong to the running fill, and between fills to the run goroutine. filledFaultCount is the volume's
	// GetExtractedFaultCount when the page cache last got the data files.
	extraction          *extraction
	hasNoExtractionRoom bool
	filledFaultCount    int
	// isFetching is set from the start of a fill until one has brought its chunks to the disk.
	isFetching atomic.Bool
	// isAwaited is set from markAwaited until the end of its fill.
	isAwaited, hasAskedPeers atomic.Bool

	usage usage

	// The fields below are guarded by Cache.mutex.
	referenceCount, startCount int
	lastUsedAt                 time.Time
	// residency is zero while probes is nil.
	residency Residency
	// claimedBytes is the entry's part of the memory budget, and extractionBytes that of the limit of measureExtraction.
	claimedBytes, extractionBytes int64
}

func newEntry(cache *Cache, version *wire.Version) *entry {
	e := &entry{
		cache: cache, manifest: chunk.Hash(version.Manifest), version: version, fillChanged: make(chan struct{}, 1),
		startable: make(chan struct{}), installed: make(chan struct{}),
	}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	return e
}

func (e *entry) getWeightedUseTime() time.Time {
	return e.lastUsedAt.Add(time.Duration(min(e.startCount, maxCountedStarts)) * retentionPerStart)
}

// waitFor waits until stage is closed. The caller holds a reference.
func (e *entry) waitFor(ctx context.Context, stage <-chan struct{}) error {
	select {
	case <-stage:
		return nil
	case <-e.ctx.Done():
		return fmt.Errorf("open version %s: %w", e.manifest, context.Cause(e.ctx))
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// run opens the version, maintains it, and closes it when ctx ends.
func (e *entry) run() {
	defer e.close()
	if err := e.open(); err != nil {
		e.cache.retireEntry(e)
		e.cancel(err)
		return
	}
	e.maintainResidency()
}

func (e *entry) open() (err error) {
	config, startedAt := &e.cache.config, time.Now()
	previousSample := e.cache.GetSample(e.manifest)
	defer config.Processors.Boost()()
	e.volume, err = config.FileSystem.OpenVolume(e.ctx, imagefs.VolumeConfig{
		Manifest:    e.manifest,
		WorkingSets: listWorkingSets(e.version),
		Source:      config.Delivery.Source(e.manifest),
		Subscribe: func(ctx context.Context, hashes []chunk.Hash, access chunk.Access, deliver func(int, []byte)) error {
			return config.Delivery.Subscribe(ctx, e.manifest, hashes, access, deliver)
		},
		GetLastArrivalTime: func() time.Time { return config.Delivery.GetLastArrivalTime(e.manifest) },
		Disk:               config.Disk,
		FirstFile:          checkpoint.DescriptionFile,
		OnReadError:        e.fail,
		OnFillNeeded:       e.markAwaited,
	})
	if err != nil {
		return err
	}
	startedAt = e.cache.observeStage("manifest", startedAt)
	directory := e.volume.Directory()
	if e.dataFiles, e.dataBytes = e.cache.listDataFiles(e.volume.Manifest()); e.dataFiles != nil {
		if directory, err = e.volume.LinkEntries(); err != nil {
			return err
		}
	}
	image, err := config.Sandboxes.OpenImage(directory, e.volume)
	if err != nil {
		return err
	}
	e.image.Store(image)
	if err := e.volume.WaitStartable(e.ctx); err != nil {
		return err
	}
	e.cache.observeStage("working_set", startedAt)
	close(e.startable)
	e.cache.goroutines.Go(func() { e.addSample(previousSample) })
	if err := e.volume.WaitInstalled(e.ctx); err != nil {
		return err
	}
	close(e.installed)
	config.OnChange(e.manifest)
	return nil
}

func (e *entry) close() {
	if image := e.image.Load(); image != nil {
		image.Close()
	}
	if e.volume != nil {
		e.volume.Close()
	}
}

// fail kills the sandbox of threadID, so that it cannot observe a read error and save a wrong result. A thread of no
// sandbox may be reading for any of them, so all are then killed, and the next restore opens the version again.
func (e *entry) fail(threadID int, cause error) {
	if e.ctx.Err() != nil {
		return
	}
	image, failure := e.image.Load(), fmt.Errorf("%w: %w", runtimeapi.ErrUnfetchablePage, cause)
	if image != nil && image.FailThreadOwner(threadID, failure) {
		e.cache.config.Logger.Error("page cannot be fetched; killing the sandbox that reads it", "version", e.manifest, "error", cause)
		// The other waiters for the page repeat the read in turn, and each would take a fetch timeout. For a lost chunk,
		// each gets the cached error at once.
		if !errors.Is(cause, chunk.ErrNotFound) {
			image.FailBlockedCopies(failure)
		}
		return
	}
	e.cache.config.Logger.Error("page cannot be fetched; killing the version's sandboxes", "version", e.manifest, "error", cause)
	e.cache.retireEntry(e)
	if image != nil {
		image.Fail(failure)
	}
}

// listWorkingSets skips malformed hashes, because working sets are hints.
func listWorkingSets(version *wire.Version) (hashes []chunk.Hash) {
	for _, encoded := range version.WorkingSets {
		if hash, err := chunk.HashFromBytes(encoded); err == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
