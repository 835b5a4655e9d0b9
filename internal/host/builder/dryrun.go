package builder

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

const (
	// dryRunEvent has a value of each JSON type.
	dryRunEvent   = `{"text": "a\u00e9", "integer": 12345, "list": [1.5, true, null], "object": {}}`
	dryRunTimeout = 10 * time.Second
	// settleInterval without a fault shows that a copy has finished resuming.
	settleInterval = 50 * time.Millisecond

	bootstrapPath  = bundle.TaskRoot + "/bootstrap"
	goClientModule = "github.com/aws/aws-lambda-go"
	// The Go client answers malformedClientContext with an error, without calling the handler.
	malformedClientContext = `{"custom":{"dry":"run"}`
)

func (b *build) newDryRun(volume *imagefs.Volume) runtimeapi.Invocation {
	return runtimeapi.Invocation{
		ID: "dry-run", Event: []byte(dryRunEvent), FunctionARN: runtimeapi.FormatFunctionARN(b.spec.Function), IsDryRun: true,
		Timeout: dryRunTimeout, StallTime: volume.StallTime,
	}
}

// chooseDryRun returns a function that takes an idle copy as far along the path from an event to the next
// poll as it can go without running the handler.
func (b *build) chooseDryRun(ctx context.Context, volume *imagefs.Volume) func(*sandbox.Sandbox) error {
	invocation := b.newDryRun(volume)
	switch {
	case len(b.listWarmupEvents()) > 0:
		// A warm-up event takes that path more exactly.
		return func(*sandbox.Sandbox) error { return nil }
	case b.spec.GetConfig().GetRuntime() != bundle.RuntimeProvided:
	case b.hasGoClient():
		invocation.ClientContext = malformedClientContext
	default:
		return func(process *sandbox.Sandbox) error { return waitSettled(ctx, process, volume) }
	}
	return func(process *sandbox.Sandbox) error {
		if !b.hasKnownClient(process) {
			return waitSettled(ctx, process, volume)
		}
		result, err := process.Invoke(ctx, invocation)
		if err != nil {
			return fmt.Errorf("send a dry run to a restored copy: %w", err)
		}
		return checkHandlerReached(result)
	}
}

// checkHandlerReached returns a startError if a copy failed on the path that every event takes. A later error
// may be that of the dry run's stand-in or of one warm-up event.
func checkHandlerReached(result runtimeapi.Result) error {
	if !result.FailedBeforeHandler {
		return nil
	}
	return startError{&sandbox.InitError{Type: result.FunctionError, LogTail: result.LogTail, Message: fmt.Sprintf(
		"the process failed before it called the handler: %s", result.Body[:min(len(result.Body), maxErrorObjectBytes)])}}
}

// hasKnownClient reports whether a dry run would reach one of our bootstraps or the Go client. A program
// can link the Go client and still poll with other code.
func (b *build) hasKnownClient(process *sandbox.Sandbox) bool {
	return b.spec.GetConfig().GetRuntime() != bundle.RuntimeProvided || process.IsGoClientPolling()
}

// waitSettled waits until a copy stops faulting. A program that was checkpointed in its poll for an
// event counts as idle before it has resumed.
func waitSettled(ctx context.Context, process *sandbox.Sandbox, volume *imagefs.Volume) error {
	deadline := time.Now().Add(dryRunTimeout)
	for previousStall := time.Duration(-1); volume.StallTime() != previousStall && time.Now().Before(deadline); {
		previousStall = volume.StallTime()
		select {
		case <-time.After(settleInterval):
		case <-process.Done():
			return cmp.Or(markStartError(process.WaitIdle(ctx, 0, nil)), errors.New("restored copy exited before any event"))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// hasGoClient reports whether the function's process has aws-lambda-go's invocation loop. A fork of
// that module may call the handler in other ways.
func (b *build) hasGoClient() bool {
	if len(b.snapshot.HandlerGates) == 0 {
		return false
	}
	name, err := bundle.ResolveInRoot(os.DirFS(b.directory), bootstrapPath)
	if err != nil {
		return false
	}
	executable, err := os.OpenInRoot(b.directory, name)
	if err != nil {
		return false
	}
	defer executable.Close()
	info, err := buildinfo.Read(executable)
	return err == nil && slices.ContainsFunc(info.Deps, func(module *debug.Module) bool { return module.Path == goClientModule && module.Replace == nil })
}
