package builder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// restoreTimeout bounds the wait for a throwaway copy's process.
	restoreTimeout = time.Minute
	// Copies are repeated up to maxCopyCount times, until repeatBudget has passed.
	maxCopyCount = 24
	repeatBudget = time.Second
	// isolatedTimeout ends a copy that waits for a server, and maxFurtherPages bounds what an overdue timer adds.
	isolatedTimeout = 3 * time.Second
	maxFurtherPages = 512
	// errorTypeUnmarshal is how a bootstrap rejects an event that it cannot parse.
	errorTypeUnmarshal = "Runtime.UnmarshalError"
	// maxErrorObjectBytes bounds the report of a failed warm-up event.
	maxErrorObjectBytes = 4 << 10
)

// recordWorkingSets proves that a restored copy asks for an event, and records the pages that it
// needs to get there, and for a dry run, as the first working set.
// The pages that the warm-up events add are the second.
func (b *build) recordWorkingSets(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	volume, err := b.FileSystem.OpenVolume(ctx, imagefs.VolumeConfig{
		Manifest: chunk.Hash(b.version.Manifest), Source: b.spool, OnReadError: func(_ int, err error) { cancel(err) },
	})
	if err != nil {
		return err
	}
	defer volume.Close()
	traces, err := b.traceCopies(ctx, volume)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}
	for _, pages := range traces {
		hash, storedBytes, err := volume.Manifest().BuildWorkingSet(ctx, pages, b.spool)
		if err != nil {
			return err
		}
		b.version.WorkingSets = append(b.version.WorkingSets, hash[:])
		b.version.WorkingSetBytes += uint64(storedBytes)
		b.version.StoredBytes += uint64(storedBytes)
	}
	return nil
}

func (b *build) traceCopies(ctx context.Context, volume *imagefs.Volume) ([][]manifest.Page, error) {
	volume.StartTrace()
	image, err := b.Sandboxes.OpenImage(volume.Directory(), volume)
	if err != nil {
		return nil, fmt.Errorf("open the new snapshot: %w", err)
	}
	defer image.Close()
	if err := b.useCopies(ctx, image, volume, b.chooseDryRun(ctx, volume)); err != nil {
		return nil, err
	}
	traces := [][]manifest.Page{volume.StopTrace()}
	if err := b.measureStart(ctx, image, volume); err != nil {
		return nil, err
	}
	if len(b.listWarmupEvents()) == 0 {
		return [][]manifest.Page{appendNewPages(traces[0], b.traceIsolatedCopies(ctx, volume))}, nil
	}
	volume.StartTrace()
	for index := range b.listWarmupEvents() {
		if err := b.useCopies(ctx, image, volume, func(process *sandbox.Sandbox) error { return b.runWarmup(ctx, process, volume, index) }); err != nil {
			return nil, err
		}
	}
	return append(traces, volume.StopTrace()), nil
}

// traceIsolatedCopies returns the pages on which copies without egress fault when they get an event long after
// the deploy, as most do: their timers are then overdue. The pages are a hint, so it ignores errors.
//
// The Go client knows no dry run, and faults on about 100 pages between its check of the client context and the
// handler. It gets a real event, and exits wherever it would call the handler.
func (b *build) traceIsolatedCopies(ctx context.Context, volume *imagefs.Volume) []manifest.Page {
	if b.snapshot.Mode != barrier.Full || b.spec.GetConfig().GetRuntime() == bundle.RuntimeProvided && !b.hasGoClient() {
		return nil
	}
	image, err := b.Sandboxes.OpenIsolatedImage(volume.Directory(), volume, b.snapshot.HandlerGates)
	if err != nil {
		return nil
	}
	defer image.Close()
	ctx, cancel := context.WithTimeout(ctx, isolatedTimeout)
	defer cancel()
	volume.StartTrace()
	_ = b.useCopies(ctx, image, volume, func(process *sandbox.Sandbox) error {
		if b.hasKnownClient(process) {
			_, _ = process.Invoke(ctx, b.newDryRun(volume))
		}
		return nil
	})
	return volume.StopTrace()
}

// appendNewPages appends the first maxFurtherPages of further that pages lacks.
func appendNewPages(pages, further []manifest.Page) []manifest.Page {
	known := slices.SortedFunc(slices.Values(pages), manifest.ComparePages)
	further = slices.DeleteFunc(further, func(page manifest.Page) bool {
		_, isKnown := slices.BinarySearchFunc(known, page, manifest.ComparePages)
		return isKnown
	})
	return append(pages, further[:min(len(further), maxFurtherPages)]...)
}

// useCopies calls useCopy once for our own bootstraps, which touch the same pages every time. Another
// program's pages may depend on how its threads are scheduled, so it gets several copies.
func (b *build) useCopies(ctx context.Context, image *sandbox.Image, volume *imagefs.Volume, use func(*sandbox.Sandbox) error) error {
	startedAt := time.Now()
	for range maxCopyCount {
		err := b.useCopy(ctx, image, volume, use)
		for errors.Is(err, runtimeapi.ErrRestorePollTimeout) { // at most twice for an image
			err = b.useCopy(ctx, image, volume, use)
		}
		if err != nil {
			return err
		}
		if b.spec.GetConfig().GetRuntime() != bundle.RuntimeProvided || b.snapshot.Mode != barrier.Full || time.Since(startedAt) > repeatBudget {
			break
		}
	}
	return nil
}

// useCopy restores a copy, calls use once it is idle, and waits for its death.
func (b *build) useCopy(ctx context.Context, image *sandbox.Image, volume *imagefs.Volume, use func(*sandbox.Sandbox) error) error {
	restoreCtx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	process, err := image.Restore(restoreCtx)
	if err != nil {
		return fmt.Errorf("restore the new snapshot: %w", err)
	}
	defer func() {
		process.Kill()
		<-process.Done()
	}()
	meter := volume.StartStallMeter(process)
	err = markStartError(process.WaitIdle(ctx, b.getFunctionTimeout(), meter.GetTotal))
	meter.Stop()
	if err != nil {
		return fmt.Errorf("restore the new snapshot: %w", err)
	}
	return use(process)
}

// listWarmupEvents includes the prime events, which are safe to run too.
func (b *build) listWarmupEvents() [][]byte {
	return slices.Concat(b.spec.WarmupEvents, b.spec.PrimeEvents)
}

// runWarmup only reports a handler's error, because a handler that fails still shows which pages it needs.
func (b *build) runWarmup(ctx context.Context, process *sandbox.Sandbox, volume *imagefs.Volume, index int) error {
	meter := volume.StartStallMeter(process)
	defer meter.Stop()
	result, err := process.Invoke(ctx, runtimeapi.Invocation{
		ID:          fmt.Sprintf("warmup-%x-%d", b.version.Manifest[:8], index+1),
		Event:       b.listWarmupEvents()[index],
		FunctionARN: runtimeapi.FormatFunctionARN(b.spec.Function),
		Timeout:     b.getFunctionTimeout(),
		StallTime:   meter.GetTotal,
	})
	if err != nil {
		return fmt.Errorf("run warm-up event %d: %w", index+1, err)
	}
	if err := checkHandlerReached(result); err != nil {
		return err
	}
	if result.FunctionError == errorTypeUnmarshal {
		message := fmt.Sprintf("warm-up event %d is not JSON, so the handler did not run", index+1)
		return &sandbox.InitError{Type: errorTypeUnmarshal, Message: message, LogTail: result.LogTail}
	}
	eventNumber := uint32(index + 1)
	isReported := slices.ContainsFunc(b.report.WarmupFailures, func(failure *wire.WarmupFailure) bool { return failure.EventNumber == eventNumber })
	if result.FunctionError != "" && !isReported {
		b.report.WarmupFailures = append(b.report.WarmupFailures, &wire.WarmupFailure{
			EventNumber: eventNumber, ErrorType: result.FunctionError,
			ErrorObject: result.Body[:min(len(result.Body), maxErrorObjectBytes)], Output: result.LogTail,
		})
	}
	return nil
}

func (b *build) getFunctionTimeout() time.Duration {
	return time.Duration(b.spec.GetConfig().GetTimeoutMs()) * time.Millisecond
}
