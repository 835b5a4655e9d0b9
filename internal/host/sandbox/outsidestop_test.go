package sandbox

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

func TestStopFromOutsideDoesNotReachAHandlerOrItsSubprocess(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude).openImage(t))
	childPID := startSubprocess(t, s, "pass")
	require.NoError(t, syscall.Kill(childPID, syscall.SIGSTOP))
	require.NoError(t, syscall.Kill(s.process.PID, syscall.SIGSTOP))
	require.Zero(t, invoke[int](t, s, "os.kill(child, signal.SIGUSR1); return os.waitpid(child, os.WUNTRACED)[1]"))

	freezeAndWait(t, s)
	require.NoError(t, syscall.Kill(s.process.PID, syscall.SIGSTOP))
	result, err := s.Invoke(t.Context(), runtimeapi.Invocation{
		ID: "id", Event: []byte(strconv.Quote("return libc.usleep(200_000)")), Timeout: testTimeout,
		OnDelivered: func(time.Time) { _ = syscall.Kill(s.process.PID, syscall.SIGSTOP) },
	})
	require.NoError(t, err)
	require.Equal(t, "0", string(result.Body))
}

func TestCopyThatWasStoppedBeforeItsSupervisorAttachedRuns(t *testing.T) {
	t.Parallel()
	image := python.openImage(t)
	mounts, err := image.getMounts(t.Context())
	require.NoError(t, err)
	s, err := sharedManager.newSandbox(t.Context(), image, image.metadata.MemoryMB, image.allowlist)
	require.NoError(t, err)
	defer killAndWait(s)
	require.NoError(t, s.process.Run(image.entry, mounts))
	s.session.ServeLog(s.process.Log)
	require.NoError(t, s.process.WaitStarted(image.entry))
	require.NoError(t, syscall.Kill(s.process.PID, syscall.SIGSTOP))
	require.Eventually(t, func() bool { return procfile.ReadState(s.process.PID) == "T" }, testTimeout, time.Millisecond)
	go func() {
		s.supervisor.Run()
		s.waitAndRelease(image.entry)
	}()
	require.Equal(t, 1, invoke[int](t, s, "return 1"))
}
