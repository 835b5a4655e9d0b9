package runs_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/calls"
)

// blockedCaller has a callee that never starts.
type blockedCaller struct{ fakeCaller }

func (*blockedCaller) WaitForCallees(ctx context.Context) { <-ctx.Done() }

func TestDrainEndsTheDelayOfAnEarlierRunWithoutUsingAnAttempt(t *testing.T) {
	for _, isReleasedInDrain := range []bool{false, true} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller = &blockedCaller{fakeCaller{stall: calls.Stall{HasAbandonedCall: true}}}
			f.functionError, f.isDraining = "TimeoutError", isReleasedInDrain
			f.release(newRequest("a"))
			finishRuns()
			time.Sleep(10 * time.Second)
			f.update(func() {
				require.Empty(t, f.outcomes)
				f.isDraining = true
			})
			time.Sleep(10 * time.Second)
			finishRuns()
			if isReleasedInDrain {
				require.Empty(t, f.outcomes)
				return
			}
			require.Len(t, f.outcomes, 1)
			require.True(t, f.outcomes[0].HasWaitedForOrigin)
		})
	}
}
