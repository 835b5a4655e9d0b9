package sandbox

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func TestPrerequisitesAreMet(t *testing.T) {
	require.NoError(t, CheckPrerequisites())
}

func TestExitIsTheFunctionsFault(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude).openImage(t)
	for event, expectedMessage := range map[string]string{
		"os._exit(3)": "exit status 3",
		"os.abort()":  "aborted",
		"os.kill(os.getpid(), signal.SIGTERM); time.sleep(60)": "terminated",
	} {
		s := restore(t, image)
		result, err := tryInvoke(t.Context(), s, event)
		require.NoError(t, err)
		require.Equal(t, runtimeapi.ErrorTypeExit, result.FunctionError)
		require.Contains(t, string(result.Body), expectedMessage)
		<-s.Done()
	}
}

func TestFailedRestoreIsThePlatformsFault(t *testing.T) {
	t.Parallel()
	directory := python.snapshot(t)
	image := openImage(t, sharedManager, directory)
	dataFile := filepath.Join(directory, checkpoint.DataFileName(1))

	require.NoError(t, os.Truncate(dataFile, 0))
	_, err := tryInvoke(t.Context(), restore(t, image), "")
	require.ErrorContains(t, err, "input/output error")

	require.NoError(t, os.Remove(dataFile))
	_, err = tryInvoke(t.Context(), restore(t, image), "")
	require.ErrorContains(t, err, dataFile+": no such file")
}

func TestFailedImageEndsItsInvocations(t *testing.T) {
	t.Parallel()
	image, cause := python.withInit(pythonPrelude).openImage(t), errors.New("chunk is unavailable")
	s := restore(t, image)
	require.NoError(t, s.WaitIdle(t.Context(), testTimeout, nil))
	time.AfterFunc(20*time.Millisecond, func() { image.Fail(cause) })
	_, err := tryInvoke(t.Context(), s, "time.sleep(600)")
	require.ErrorIs(t, err, cause)
	_, err = image.Restore(t.Context())
	require.ErrorIs(t, err, cause)
}

func TestFailedReadEndsOnlyTheCopyOfItsThread(t *testing.T) {
	t.Parallel()
	image, cause := python.withInit(pythonPrelude).openImage(t), errors.New("chunk is unavailable")
	other := restore(t, image)
	invoke[any](t, other, "pass")
	for _, start := range []string{"threading.Thread(target=time.sleep, args=[600]).start()", "os.fork() or time.sleep(600)"} {
		reader := restore(t, image)
		invoke[any](t, reader, "pass")
		initialIDs := reader.ListThreadIDs()
		invoke[any](t, reader, start)
		var addedIDs []int
		require.Eventually(t, func() bool {
			addedIDs = slices.DeleteFunc(reader.ListThreadIDs(), func(id int) bool { return slices.Contains(initialIDs, id) })
			return len(addedIDs) > 0
		}, testTimeout, time.Millisecond)
		require.True(t, image.FailThreadOwner(addedIDs[0], cause))
		_, err := tryInvoke(t.Context(), reader, "pass")
		require.ErrorIs(t, err, cause)
	}
	require.False(t, image.FailThreadOwner(os.Getpid(), cause))
	invoke[any](t, other, "pass")
}

// getProcessState returns the state letter of a process, or "Z" if it is gone.
func getProcessState(pid string) string {
	stat, err := os.ReadFile("/proc/" + pid + "/stat")
	if err != nil {
		return "Z"
	}
	return strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))[0]
}

func waitForState(t *testing.T, state string, pids []string) {
	for _, pid := range pids {
		require.Eventually(t, func() bool { return getProcessState(pid) == state }, testTimeout, time.Millisecond, "process %s", pid)
	}
}

// startDaemon returns the host's PIDs of s and of a subprocess in a new session.
func startDaemon(t *testing.T, s *Sandbox) []string {
	invoke[any](t, s, `
global daemon
daemon = subprocess.Popen(["/bin/sh"], stdin=subprocess.PIPE, start_new_session=True)`)
	pids := listProcesses(t, s)
	require.Len(t, pids, 2)
	return pids
}

func TestSuspendResumeAndCloseCoverSubprocesses(t *testing.T) {
	t.Parallel()
	manager := newManager(t, Config{})
	image := openImage(t, manager, python.withInit(pythonPrelude).snapshot(t))
	s := restore(t, image)
	pids := startDaemon(t, s)
	for range 2 {
		manager.SetSuspended(true)
		waitUntilStopped(t, s)
		require.Equal(t, "tt", listThreadStates(t, s)) // the main thread and the daemon
		manager.SetSuspended(false)
		waitForState(t, "S", pids)
		require.Equal(t, 1, invoke[int](t, s, "return 1"))
		require.Equal(t, 1, invoke[int](t, restore(t, image), "return 1"))
	}
	manager.Close()
	require.Equal(t, []string{"Z", "Z"}, []string{getProcessState(pids[0]), getProcessState(pids[1])})
	_, err := image.Restore(t.Context())
	require.ErrorIs(t, err, ErrClosed)
}

func TestSandboxesDieWithTheirHost(t *testing.T) {
	t.Parallel()
	if directory := os.Getenv(childSnapshotVariable); directory != "" {
		fmt.Println(strings.Join(startDaemon(t, restore(t, openImage(t, sharedManager, directory))), " "))
		time.Sleep(testTimeout)
		return
	}
	host := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	host.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), childSnapshotVariable+"="+python.withInit(pythonPrelude).snapshot(t))
	output, err := host.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, host.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	pids := strings.Fields(line)
	waitForState(t, "S", pids)

	require.NoError(t, host.Process.Kill())
	require.Error(t, host.Wait())
	waitForState(t, "Z", pids)
}

// Each snapshot takes a spare that has only just been forked.
func TestSnapshotsSucceedWhileSuspensionsComeAndGo(t *testing.T) {
	t.Parallel()
	manager := newManager(t, Config{})
	var snapshots errgroup.Group
	for range 12 {
		directory := golang.newDirectory(t)
		snapshots.Go(func() error {
			_, err := manager.Snapshot(t.Context(), directory, golang.spec)
			return err
		})
	}
	for range 50 {
		manager.SetSuspended(true)
		time.Sleep(time.Millisecond)
		manager.SetSuspended(false)
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, snapshots.Wait())
}

// Signals interrupt the host's threads while they serve the seccomp listener.
func TestSocketCallsSucceedWhileTheHostReceivesSignals(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude).openImage(t)
	var copies errgroup.Group
	for range 8 {
		s := restore(t, image)
		copies.Go(func() error {
			result, err := tryInvoke(t.Context(), s, `
for _ in range(500):
    with socket.socket() as opened:
        assert opened.fileno() > 2`)
			assert.Empty(t, result.FunctionError, "%s", result.Body)
			return err
		})
	}
	finished := make(chan error, 1)
	go func() { finished <- copies.Wait() }()
	for len(finished) == 0 {
		threads, err := os.ReadDir("/proc/self/task")
		require.NoError(t, err)
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			_ = syscall.Tgkill(os.Getpid(), tid, syscall.SIGURG) // the thread may have exited
		}
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, <-finished)
}

// The Go client is checkpointed in its poll for an event, so no request of its own shows that a copy runs.
func TestCopyThatCannotStartIsNotReady(t *testing.T) {
	t.Parallel()
	directory := golang.snapshot(t)
	image := openImage(t, sharedManager, directory)
	require.NoError(t, os.Remove(filepath.Join(directory, checkpoint.DataFileName(1))))
	require.ErrorContains(t, restore(t, image).WaitReady(t.Context()), "no such file")
}

func TestDelayedRestoreDoesNotCountAgainstTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	image := golang.openImage(t)
	mounts, err := image.getMounts(t.Context())
	require.NoError(t, err)
	s, err := sharedManager.newSandbox(t.Context(), image, image.metadata.MemoryMB, image.allowlist)
	require.NoError(t, err)
	defer killAndWait(s)
	require.NoError(t, syscall.Kill(s.process.PID, syscall.SIGSTOP))
	s.start(image.entry, mounts)
	defer time.AfterFunc(timeout+time.Second, func() { _ = syscall.Kill(s.process.PID, syscall.SIGCONT) }).Stop()
	result, err := s.Invoke(t.Context(), runtimeapi.Invocation{ID: "id", Event: []byte(`""`), Timeout: timeout})
	require.NoError(t, err)
	require.Empty(t, result.FunctionError)
}

func TestWaitForTheTracerThreadDoesNotCountAgainstTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	image := golang.openImage(t)
	mounts, err := image.getMounts(t.Context())
	require.NoError(t, err)
	s, err := sharedManager.newSandbox(t.Context(), image, image.metadata.MemoryMB, image.allowlist)
	require.NoError(t, err)
	defer killAndWait(s)
	// A goroutine delays the callback, because other tests share the tracer thread. As on that thread, it ends before OnExited.
	var resuming sync.WaitGroup
	s.supervisor = tracee.NewSupervisor(s.process.PID, s.process.HostUserID, !image.process.KeepsProcessID(), tracee.Observer{
		OnAttached:      func(err error) { resuming.Go(func() { time.Sleep(timeout + time.Second); s.resumeCopy(err) }) },
		OnOutsideSignal: s.handleOutsideSignal, OnKilled: s.handleKilledThread, OnExited: func() { resuming.Wait(); s.reapProcess() },
	})
	s.start(image.entry, mounts)
	result, err := s.Invoke(t.Context(), runtimeapi.Invocation{ID: "id", Event: []byte(`""`), Timeout: timeout})
	require.NoError(t, err)
	require.Empty(t, result.FunctionError)
}
