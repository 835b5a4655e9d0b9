package calls

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

const heldCalleePollInterval = time.Second

func (c *caller) FindHeldCallee(ctx context.Context) (waitForRelease func()) {
	c.stalls.mu.Lock()
	waits := slices.Collect(maps.Values(c.stalls.waits))
	c.stalls.mu.Unlock()
	searchCtx, cancel := context.WithTimeout(ctx, maxMeasureTime)
	defer cancel()
	for _, w := range waits {
		if !w.isAsync && searchCtx.Err() == nil && c.isCalleeHeld(searchCtx, w.key) {
			return func() {
				for isHeld := true; isHeld; {
					isHeld = clock.Sleep(ctx, heldCalleePollInterval) && c.isCalleeHeld(ctx, w.key)
				}
			}
		}
	}
	return nil
}

// isCalleeHeld reports whether the callee is assigned to a host that answers, but runs no handler for it. A callee that waits
// for a slot or is unreachable is not held, because its caller's rerun may end that wait.
func (c *caller) isCalleeHeld(ctx context.Context, key waitKey) bool {
	ctx, cancel := context.WithTimeout(ctx, maxMeasureTime)
	defer cancel()
	state, err := c.invoker.Get(ctx, key.function, key.id, 0)
	if err != nil || state.Result != nil || state.HostAddress == "" {
		return false
	}
	answer, err := c.getHandlerTime(ctx, state.HostAddress, &wire.HandlerTimeRequest{Function: key.function, InvocationId: key.id, CallerDepth: c.depth})
	return err == nil && answer.DurationNs == 0
}
