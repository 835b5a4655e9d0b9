package runs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A caller can join a replay or a client's invocation, and needs its time to compute the platform's part of the wait.
func TestResultAtCallDepthZeroHasItsHandlerTime(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.release(newRequest("a"))
		finishRuns()
		require.EqualValues(t, handlerTime, f.outcomes[0].Result.HandlerTimeNs)
	})
}
