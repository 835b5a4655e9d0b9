package builder

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxRebuiltMB bounds the memory that a fallback may make every sandbox build for itself.
	maxRebuiltMB = 100
	maxNoteCount = 256
	// errorTypeAfterRestore is how a runtime client reports an exception of an after-restore hook.
	errorTypeAfterRestore = "Runtime.AfterRestoreError"
)

// startError is the function's failure in a throwaway copy before the call of its handler.
type startError struct{ *sandbox.InitError }

func (e startError) Unwrap() error { return e.InitError }

// markStartError takes a result of WaitIdle.
func markStartError(err error) error {
	if initError, isInitError := errors.AsType[*sandbox.InitError](err); isInitError {
		return startError{initError}
	}
	return err
}

// trySnapshot is the sandbox.TrialFunc of a build. It stores the version unless a copy fails.
func (b *build) trySnapshot(ctx context.Context, info sandbox.SnapshotInfo, causes []barrier.Barrier) ([]barrier.Barrier, error) {
	b.snapshot, b.causes = info, causes
	b.version = &wire.Version{
		Function: b.spec.Function, Config: b.spec.Config, SnapshotMode: string(info.Mode), RequiredCpuFeatures: uint64(info.RequiredCPUFeatures),
	}
	b.report = &wire.BuildReport{Output: info.Output, ClosedConnections: info.ClosedConnections, PrimeCount: uint32(info.PrimeCount)}
	for _, note := range info.Notes[:min(len(info.Notes), maxNoteCount)] {
		b.report.EntropyCallSites = append(b.report.EntropyCallSites, limitText(note))
	}
	for _, cause := range causes {
		b.report.Barriers = append(b.report.Barriers, &wire.Barrier{
			Kind: limitText(string(cause.Kind)), Location: limitText(cause.Location), Description: limitText(cause.Description), Remedy: limitText(cause.GetRemedy()),
		})
	}
	b.response = &wire.BuildResponse{Version: b.version, Report: b.report}
	err := b.storeSnapshot(ctx)
	failure, isStartError := errors.AsType[startError](err)
	switch {
	case !isStartError, info.Mode == barrier.Full && (failure.Type == errorTypeAfterRestore || failure.Type == runtimeapi.ErrorTypeTimeout):
		return nil, err // a hook would fail in every mode
	case b.spec.SnapshotMode == "" && info.Mode != barrier.Exec || info.PrimeCount > 0:
		return []barrier.Barrier{{
			Kind: barrier.State, Description: fmt.Sprintf("a failure of a copy of the %s snapshot: %s: %s", info.Mode, failure.Type, failure.Message),
			Remedy: "start the code that fails in the handler or in an after-restore hook",
		}}, nil
	case len(causes) > 0:
		failure.Message = sandbox.NewBarrierError(failure.Message+"\nInitialization must run in every sandbox, because copies cannot share:", causes,
			"Remove that, or make initialization safe to repeat within --timeout.").Message
	}
	return nil, failure.InitError
}

// limitText makes text, which a function controls, fit a string field.
func limitText(text string) string {
	return fmt.Sprintf("%.1000s", strings.ToValidUTF8(text, "\uFFFD"))
}

// measureStart reports how long a sandbox takes to ask for its first event on a host that has its pages. It refuses
// a fallback whose cost the deployer should choose knowingly.
func (b *build) measureStart(ctx context.Context, image *sandbox.Image, volume *imagefs.Volume) error {
	startedAt := time.Now()
	return b.useCopy(ctx, image, volume, func(process *sandbox.Sandbox) error {
		b.report.StartUs = uint64(time.Since(startedAt).Microseconds())
		if b.snapshot.Mode == barrier.Full {
			return nil
		}
		b.report.Output = append(b.report.Output, process.TakeInitOutput()...)
		b.report.Output = b.report.Output[max(0, len(b.report.Output)-runtimeapi.InitOutputBytes):]
		rebuiltMB := process.GetPrivateBytes() >> 20
		if len(b.causes) == 0 || rebuiltMB <= maxRebuiltMB {
			return nil
		}
		return sandbox.NewBarrierError(
			fmt.Sprintf("every sandbox would rebuild %d MB and take %d ms to start, because copies of a full snapshot cannot share:", rebuiltMB, b.report.StartUs/1000),
			b.causes, fmt.Sprintf("Apply each remedy to keep a full snapshot, or pass --snapshot %s to accept the slower start.", b.snapshot.Mode))
	})
}
