package calls

import (
	"context"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// callerPathKey is the context key of the wire.HandlerTimeRequest.CallerPath that has led to a measurement.
type callerPathKey struct{}

func formatPathEntry(function, invocationID string) string { return function + "/" + invocationID }

// WithCallerPath returns the context for a Caller.MeasureStall that serves request.
func WithCallerPath(ctx context.Context, request *wire.HandlerTimeRequest) context.Context {
	return context.WithValue(ctx, callerPathKey{}, request.CallerPath)
}

// CanExtendCallerPath reports whether request is from a caller, and its run neither closes a cycle nor exceeds the length limit.
func CanExtendCallerPath(request *wire.HandlerTimeRequest) bool {
	path := request.CallerPath
	return len(path) > 0 && len(path) < api.MaxCallChainLength && !slices.Contains(path, formatPathEntry(request.Function, request.InvocationId))
}

func (c *caller) extendCallerPath(ctx context.Context) []string {
	path, _ := ctx.Value(callerPathKey{}).([]string)
	return append(slices.Clip(path), formatPathEntry(c.function, c.invocationID))
}
