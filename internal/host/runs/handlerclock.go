package runs

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

const capPollInterval = 20 * time.Millisecond

// handlerClock measures the time that counts against one run's timeout.
type handlerClock struct {
	function, invocationID string
	callDepth              uint32
	startedAt              time.Time
	// stoppedAt is nil until the handler has ended.
	stoppedAt atomic.Pointer[time.Time]
	// getPageStall and getSuspension return the times for which this host has kept the sandbox from running.
	getPageStall, getSuspension func() time.Duration
	// cpuWait is started by the sandbox, which adds it to getStall.
	cpuWait cpuwait.Meter
	// caller is nil if the function may make no calls.
	caller calls.Caller
	// hasAbandonedCall is measured when the timeout is due. The end of the sandbox abandons its open calls too.
	hasAbandonedCall atomic.Bool
}

// stop keeps the time that the host takes to judge a failure out of the handler's time.
func (c *handlerClock) stop() { c.stoppedAt.Store(new(time.Now())) }

func (c *handlerClock) getCallStall() calls.Stall {
	if c.caller == nil {
		return calls.Stall{}
	}
	return c.caller.GetStall()
}

// getStall returns the platform's part of the time since startedAt, as far as it extends the run's timeout.
func (c *handlerClock) getStall() time.Duration {
	return c.getSuspension() + min(c.getPageStall(), maxPageStall) + c.getCallStall().Duration
}

// getHandlerTime returns the time that counts against the run's callers. It excludes stalls beyond their limits too.
func (c *handlerClock) getHandlerTime() time.Duration {
	elapsed, callStall := cmp.Or(c.stoppedAt.Load(), new(time.Now())).Sub(c.startedAt), c.getCallStall()
	return max(elapsed-c.getSuspension()-c.getPageStall()-c.cpuWait.GetTotal()-callStall.Duration-callStall.Excess, time.Nanosecond)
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
