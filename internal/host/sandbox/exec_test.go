package sandbox

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func (f runtimeFixture) openExecImage(t testing.TB) *Image {
	f.spec.Mode = barrier.Exec
	return f.openImage(t)
}

func TestUnusedSandboxIsFrozenOnlyAfterItsInitialization(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+`time.sleep(0.2); print("loaded", flush=True)`).openExecImage(t))
	s.Freeze()
	require.NoError(t, s.WaitReady(t.Context()))
	waitUntilStopped(t, s)
	result, err := tryInvoke(t.Context(), s, "pass")
	require.NoError(t, err)
	require.Equal(t, "loaded\n", string(result.LogTail))
}

func TestInitializationThatHangsIsTheFunctionsFaultAndAnOutsideKillIsNot(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+"time.sleep(600)").openExecImage(t))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return s.CheckStart(ctx) == nil
	}, testTimeout, time.Millisecond)
	require.NoError(t, unix.Kill(s.process.PID, unix.SIGKILL))
	_, err := tryInvoke(t.Context(), s, "pass")
	require.ErrorIs(t, err, errOutsideKill)
}

func TestFailedInitializationIsTheResultOnlyOfTheInvocationThatStartedIt(t *testing.T) {
	t.Parallel()
	image := python.withInit("raise KeyError").openExecImage(t)
	result, err := tryInvoke(t.Context(), restore(t, image), "pass")
	require.NoError(t, err)
	require.Equal(t, "KeyError", result.FunctionError)

	prewarmed := restore(t, image)
	prewarmed.Freeze()
	_, err = tryInvoke(t.Context(), prewarmed, "pass")
	require.ErrorIs(t, err, runtimeapi.ErrStaleSandbox)
}
