package runs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleSandboxIsReplacedWithinTheRun(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		request := newRequest("a")
		claim := f.pool.Claim(1, request.Version)
		sandbox, _, err := claim.WaitRestored(t.Context())
		require.NoError(t, err)
		sandbox.fixture = &fixture{hookError: "Runtime.AfterRestoreError"}
		claim.Free(true)

		require.Equal(t, running, f.release(request))
		finishRuns()
		require.Len(t, f.outcomes, 1)
		require.Empty(t, f.outcomes[0].PlatformError)
		require.False(t, f.outcomes[0].Result.Reused)
		require.Len(t, f.invocations, 1)
		require.Error(t, sandbox.exited.Err())
	})
}

func TestFailureBeforeTheHandlerIsSavedIfTheNewSandboxHasItToo(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.hookError = "Runtime.AfterRestoreError"
		f.release(newRequest("a"))
		finishRuns()
		require.Equal(t, f.hookError, f.outcomes[0].Result.GetFunctionError())
	})
}
