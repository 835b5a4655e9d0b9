package runs

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

const capPollInterval = 20 * time.Millisecond

// handlerClock measures the time that counts against one run's timeout.
type handlerClock struct {
	function, invocationID string
	callDepth              uint32
	startedAt              time.Time
	// getHostStall returns the time for which this host has kept the sandbox from running.
	getHostStall func() time.Duration
	// caller is nil if the function may make no calls.
	caller calls.Caller
	// hasAbandonedCall is measured when the timeout is due. The end of the sandbox abandons its open calls too.
	hasAbandonedCall atomic.Bool
}

// getStall returns the platform's part of the time since startedAt.
func (c *handlerClock) getStall() time.Duration {
	if c.caller == nil {
		return c.getHostStall()
	}
	return c.getHostStall() + c.caller.GetStall().Duration
}

func (c *handlerClock) getHandlerTime() time.Duration {
	return max(time.Since(c.startedAt)-c.getStall(), time.Nanosecond)
}

// measureStall asks about the unanswered calls of a handler whose timeout is due. For a call at a cap, it first waits for
// the refusals that show whose wait that has been.
func (c *handlerClock) measureStall(ctx context.Context) {
	if c.caller == nil {
		return
	}
	for end := time.Now().Add(calls.CapVerdictDelay); c.caller.GetStall().HasCallAtCap && time.Now().Before(end); {
		if !clock.Sleep(ctx, capPollInterval) {
			return
		}
	}
	c.hasAbandonedCall.Store(c.caller.MeasureStall(ctx).HasAbandonedCall)
}

// findCallFault returns an error if the platform has caused functionError by delaying the handler's calls.
func (c *handlerClock) findCallFault(ctx context.Context, functionError string) error {
	if c.caller == nil || functionError == "" {
		return nil
	}
	isTimeout := functionError == runtimeapi.ErrorTypeTimeout
	if stall := c.caller.GetStall(); isTimeout && stall.IsAtLimit {
		return fmt.Errorf("the function timed out after its calls had waited for the platform for %s", stall.Duration.Round(time.Second))
	} else if isTimeout && c.hasAbandonedCall.Load() || !isTimeout && c.caller.MeasureStall(ctx).HasAbandonedCall {
		return fmt.Errorf("the function failed with %s after it had given up on a call that waited for the platform", functionError)
	}
	return nil
}

// GetHandlerTime answers wire.HostServer.GetHandlerTime.
func (t *Table[S]) GetHandlerTime(ctx context.Context, request *wire.HandlerTimeRequest) time.Duration {
	var latest *handlerClock
	var finalTime time.Duration
	t.mutex.Lock()
	for _, r := range t.active {
		clock := r.clock.Load()
		if clock != nil && clock.function == request.Function && clock.invocationID == request.InvocationId && (latest == nil || clock.startedAt.After(latest.startedAt)) {
			latest, finalTime = clock, time.Duration(r.outcome.GetResult().GetHandlerTimeNs())
		}
	}
	t.mutex.Unlock()
	if latest == nil || finalTime > 0 {
		return finalTime
	}
	if latest.caller != nil && (latest.callDepth > request.CallerDepth || request.IsTokenHolder) {
		latest.caller.MeasureStall(ctx)
	}
	return latest.getHandlerTime()
}
