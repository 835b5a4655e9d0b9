package sandbox

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// startWorkers starts workers that each append to a file of their own, and resist SIGSTOP in various ways.
const startWorkers = `
def work(name, step=lambda: None):
    with open("/tmp/" + name, "ab", buffering=0) as file:
        while True:
            file.write(b".")
            step()
            time.sleep(0.001)
def fork(function, *args):
    if os.fork() == 0:
        function(*args)
        os._exit(0)
def work_with_continue_timer():
    timer = ctypes.c_void_p()
    assert libc.syscall(222, time.CLOCK_MONOTONIC, (ctypes.c_int * 16)(0, 0, signal.SIGCONT), ctypes.byref(timer)) == 0
    assert libc.syscall(223, timer, 0, (ctypes.c_long * 4)(0, 1000000, 0, 1000000), None) == 0
    work("timer")
def work_as_daemon():
    os.setsid()
    fork(work, "daemon")
for name in ("first", "second"):
    fork(work, name, lambda: os.kill(-1, signal.SIGCONT))
fork(work_with_continue_timer)
fork(work_as_daemon)
fork(work, "forking", lambda: os.fork() == 0 and time.sleep(0) is None or os._exit(0))
threading.Thread(target=work, args=("thread",), daemon=True).start()
while len(os.listdir("/tmp")) < 6:
    time.sleep(0.001)`

// parkedCall matches pause, called from the stub's code page.
var parkedCall = regexp.MustCompile(`^34 .* 0x10[0-9a-f]{3}\n$`)

// listThreadStates returns the state letter of each live thread of s, except a leader that is parked in the stub.
func listThreadStates(t testing.TB, s *Sandbox) (states string) {
	for _, pid := range listProcesses(t, s) {
		tasks, _ := os.ReadDir("/proc/" + pid + "/task")
		for _, task := range tasks {
			call, _ := os.ReadFile("/proc/" + task.Name() + "/syscall")
			if task.Name() == strconv.Itoa(s.process.PID) && parkedCall.Match(call) {
				continue
			}
			states += strings.Trim(getProcessState(task.Name()), "ZX")
		}
	}
	return states
}

func listProcesses(t testing.TB, s *Sandbox) (pids []string) {
	entries, err := os.ReadDir("/proc")
	require.NoError(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Sys().(*syscall.Stat_t).Uid == s.process.HostUserID {
			pids = append(pids, entry.Name())
		}
	}
	return pids
}

func freezeAndWait(t testing.TB, s *Sandbox) {
	s.Freeze()
	time.Sleep(freezeDelay) // Until then, a sample can show only the stops that signals cause.
	waitUntilStopped(t, s)
}

func waitUntilStopped(t testing.TB, s *Sandbox) {
	// Every signal stops a traced thread for a moment, so one sample proves nothing.
	stoppedCount := 0
	require.Eventually(t, func() bool {
		if states := listThreadStates(t, s); states != "" && strings.Trim(states, "t") == "" {
			stoppedCount++
		} else {
			stoppedCount = 0
		}
		return stoppedCount >= 3
	}, testTimeout, 10*time.Millisecond)
}

// requireNoProgress follows startWorkers.
func requireNoProgress(t *testing.T, s *Sandbox) {
	readProgress := func() map[string]string {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/root/tmp/*", s.process.PID))
		require.NoError(t, err)
		progress := map[string]string{}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			progress[path] = string(content)
		}
		return progress
	}
	expected := readProgress()
	require.Len(t, expected, 6)
	time.Sleep(200 * time.Millisecond)
	require.True(t, maps.Equal(expected, readProgress()), "a worker has written to its file")
}

func TestSuspendedSandboxMakesNoProgress(t *testing.T) {
	t.Parallel()
	manager := newManager(t, Config{})
	image := openImage(t, manager, python.withInit(pythonPrelude).snapshot(t))
	s := restore(t, image)
	invoke[any](t, s, startWorkers)
	manager.SetSuspended(true)
	waitUntilStopped(t, s)
	var invocations errgroup.Group
	var resultCount atomic.Int64
	for _, getSandbox := range []func() *Sandbox{func() *Sandbox { return s }, func() *Sandbox { return restore(t, image) }} {
		invocations.Go(func() error {
			invoked := getSandbox()
			invoked.Freeze() // so that the invocation thaws it
			_, err := tryInvoke(t.Context(), invoked, "")
			resultCount.Add(1)
			return err
		})
	}
	requireNoProgress(t, s)
	require.Zero(t, resultCount.Load())
	manager.SetSuspended(false)
	require.NoError(t, invocations.Wait())
}

func TestFrozenSandboxMakesNoProgress(t *testing.T) {
	t.Parallel()
	directory := python.withInit(pythonPrelude).snapshot(t)
	for _, useCgroups := range []bool{true, false} {
		t.Run(fmt.Sprint("cgroups=", useCgroups), func(t *testing.T) {
			t.Parallel()
			s := restore(t, openImage(t, newManager(t, Config{UseCgroups: useCgroups}), directory))
			invoke[any](t, s, startWorkers)
			for range 3 {
				freezeAndWait(t, s)
				requireNoProgress(t, s)
				invoke[any](t, s, `
for name in os.listdir("/tmp"):
    size = os.path.getsize("/tmp/" + name)
    while os.path.getsize("/tmp/" + name) == size:
        time.sleep(0.001)`)
			}
			freezeAndWait(t, s)
			s.Kill()
			<-s.Done()
			require.Empty(t, listProcesses(t, s))
		})
	}
}

func TestFreezingIsInvisibleToTheFunction(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+`
received = []
for number in (signal.SIGCONT, signal.SIGCHLD):
    signal.signal(number, lambda number, _: received.append(number))`).openImage(t))
	invoke[any](t, s, `
global running, stopped
def pause_forever():  # a child that returned after SIGCONT would answer the invocation too
    while True:
        signal.pause()
running, stopped = (os.fork() or pause_forever() for _ in range(2))
os.kill(stopped, signal.SIGSTOP)
assert os.WIFSTOPPED(os.waitpid(stopped, os.WUNTRACED)[1])
while not received:
    time.sleep(0.001)
received.clear()
reader, writer = socket.socketpair()
reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, bytes((ctypes.c_long * 2)(600, 0)))
poller, buffer = select.epoll(), ctypes.create_string_buffer(16)
def wait(call):
    call()
    received.append((ctypes.get_errno(), writer))
for call in (lambda: libc.recv(reader.fileno(), buffer, 1, 0), lambda: libc.epoll_wait(poller.fileno(), buffer, 1, -1)):
    threading.Thread(target=wait, args=(call,), daemon=True).start()`)
	freezeAndWait(t, s)
	invoke[any](t, s, `
time.sleep(0.05)
assert received == [] and os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED) == (0, 0)
os.kill(stopped, signal.SIGCONT)
assert os.WIFCONTINUED(os.waitpid(stopped, os.WCONTINUED)[1])`)
}

func TestUnusedCopyIsFrozenAndThenServes(t *testing.T) {
	t.Parallel()
	for _, fixture := range []runtimeFixture{python, node, golang} {
		s := restore(t, fixture.openImage(t))
		for range 2 {
			freezeAndWait(t, s)
			invoke[any](t, s, "")
		}
	}
}

func TestDeathOfAFrozenSandboxIsNoticed(t *testing.T) {
	t.Parallel()
	s := restore(t, golang.openImage(t))
	freezeAndWait(t, s)
	require.NoError(t, syscall.Kill(s.process.PID, syscall.SIGKILL))
	<-s.Done()
}

func TestConnectionsThatClosedWhileACopyDidNotRunAreNotReused(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	function := golang.withInit(server.URL)
	function.spec.AllowEgress = []string{server.Listener.Addr().String()}
	image := function.openImage(t)
	for range 5 {
		s := restore(t, image)
		for round, closedCount := 0, 0; closedCount < 4; round++ {
			require.Less(t, round, 40, "the copy keeps no connection")
			invoke[any](t, s, "post")
			freezeAndWait(t, s)
			if hasOpenConnection(t, s) {
				closedCount++
			}
			server.CloseClientConnections()
			require.Eventually(t, func() bool { return !hasOpenConnection(t, s) }, testTimeout, time.Millisecond)
		}
	}
}

func TestCopyThatIsFrozenForItsMaxIdleTimeIsKilled(t *testing.T) {
	t.Parallel()
	image := python.openImage(t)
	image.maxIdleTime = time.Millisecond
	s := restore(t, image)
	s.Freeze()
	select {
	case <-s.Done():
	case <-time.After(testTimeout):
		require.Fail(t, "the copy is still alive")
	}
	_, err := tryInvoke(t.Context(), s, "")
	require.ErrorIs(t, err, errKilled)
}

func TestBufferedNodeOutputBelongsToItsInvocation(t *testing.T) {
	t.Parallel()
	s := restore(t, node.openImage(t))
	for range 3 {
		// Like pino's default destination, it starts each write when the previous one has finished.
		result, err := tryInvoke(t.Context(), s, `
const write = (index) => index < 5 && require("fs").write(1, String(index), () => write(index + 1));
write(0);`)
		require.NoError(t, err)
		require.Equal(t, "01234", string(result.LogTail))
	}
}

// hasOpenConnection reports a TCP connection that neither end has closed. On a busy machine, net/http may keep none.
func hasOpenConnection(t *testing.T, s *Sandbox) bool {
	process, err := unix.PidfdOpen(s.process.PID, 0)
	require.NoError(t, err)
	defer unix.Close(process)
	for number := range 32 {
		if descriptor, err := unix.PidfdGetfd(process, number, 0); err == nil {
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.SOL_TCP, unix.TCP_INFO)
			if unix.Close(descriptor); err == nil && info.State == unix.BPF_TCP_ESTABLISHED {
				return true
			}
		}
	}
	return false
}
