package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// invokeAndSignal sends signal to pid once the handler has the event.
func invokeAndSignal(t *testing.T, s *Sandbox, event string, timeout time.Duration, pid int, signal syscall.Signal) error {
	_, err := s.Invoke(t.Context(), runtimeapi.Invocation{
		ID: "id", Event: []byte(strconv.Quote(event)), Timeout: timeout,
		OnDelivered: func(time.Time) { require.NoError(t, syscall.Kill(pid, signal)) },
	})
	return err
}

// startSubprocess runs code in a child of s that waits for SIGUSR1 first, and returns the child's PID on the host.
func startSubprocess(t *testing.T, s *Sandbox, code string) int {
	invoke[any](t, s, `
global child
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if (child := os.fork()) == 0:
    signal.sigwait([signal.SIGUSR1]); `+code+`; os._exit(0)`)
	return findSubprocess(t, s)
}

// findSubprocess returns the PID on the host of the only child of s.
func findSubprocess(t *testing.T, s *Sandbox) int {
	pids := slices.DeleteFunc(listProcesses(t, s), func(pid string) bool { return pid == strconv.Itoa(s.process.PID) })
	require.Len(t, pids, 1)
	pid, err := strconv.Atoi(pids[0])
	require.NoError(t, err)
	return pid
}

func TestSignalFromOutsideIsAPlatformError(t *testing.T) {
	t.Parallel()
	images := map[*Image]string{
		python.withInit(pythonPrelude).openImage(t): "time.sleep(600)",
		node.openImage(t): "for (;;);",
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGABRT} {
		expected := errOutsideSignal
		if signal == syscall.SIGKILL {
			expected = errOutsideKill
		}
		for image, event := range images {
			s := restore(t, image)
			invoke[any](t, s, "")
			require.ErrorIs(t, invokeAndSignal(t, s, event, testTimeout, s.process.PID, signal), expected, "%s", signal)
		}
	}
}

func TestSignalFromOutsideToASubprocessIsAPlatformError(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude).openImage(t)
	for signal, expected := range map[syscall.Signal]error{syscall.SIGKILL: errOutsideKill, syscall.SIGTERM: errOutsideSignal} {
		s := restore(t, image)
		invoke[any](t, s, `os.kill(os.fork() or signal.pause(), signal.SIGKILL); os.wait()`)
		pid := startSubprocess(t, s, "pass")
		require.ErrorIs(t, invokeAndSignal(t, s, "return os.wait()[1]", testTimeout, pid, signal), expected)
	}
}

// A cgroup that the manager does not know stands for the machine.
func TestHostOutOfMemoryInASubprocessWithoutCgroupsIsAPlatformError(t *testing.T) {
	t.Parallel()
	pool, err := cgroup.NewPool()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pool.Close()) })
	group, err := pool.Acquire()
	require.NoError(t, err)
	require.NoError(t, group.SetMemoryLimit(64<<20))
	s := restore(t, openImage(t, newManager(t, Config{}), python.withInit(pythonPrelude).snapshot(t)))
	pid := startSubprocess(t, s, `b"x" * (256 << 20)`)
	require.NoError(t, os.WriteFile(group.GetAttachment().Path, []byte(strconv.Itoa(pid)), 0))
	_, err = tryInvoke(t.Context(), s, "os.kill(child, signal.SIGUSR1); return os.wait()[1]")
	require.ErrorIs(t, err, errOutsideKill)
}

func TestSubprocessThatTheFunctionKillsIsItsResult(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude).openImage(t)
	for name, test := range map[string]struct{ parent, child string }{
		"kill":         {"os.kill(pid, 9)", "pass"},
		"group":        {"os.setpgid(pid, pid); os.killpg(pid, 9)", "pass"},
		"own group":    {"pass", "os.setsid(); os.kill(0, 9)"},
		"all":          {"os.kill(-1, 9)", "pass"},
		"pidfd":        {"signal.pidfd_send_signal(os.pidfd_open(pid), 9)", "pass"},
		"raise":        {"pass", "signal.raise_signal(9)"},
		"tkill":        {"pass", "threading.Thread(target=lambda: libc.syscall(200, threading.get_native_id(), 9)).start()"},
		"CPU limit":    {"pass", "import resource; resource.setrlimit(resource.RLIMIT_CPU, (0, 0)); sum(range(1 << 62))"},
		"parent death": {"pass", "os.fork() and (time.sleep(0.1), os.kill(os.getpid(), 9)); libc.prctl(1, 9)"},
	} {
		actual := invoke[int](t, restore(t, image), fmt.Sprintf(`
if (pid := os.fork()) == 0:
    %s; time.sleep(600)
%s
status = os.wait()[1]
time.sleep(0.05)
return status`, test.child, test.parent))
		require.Equal(t, int(syscall.SIGKILL), actual, name)
	}
}

// Python installs its handlers without SA_RESTART.
const interruptedCalls = `
def count_interruptions():
    signal.signal(signal.SIGALRM, lambda *_: None)
    block = mmap.mmap(-1, 8192, flags=mmap.MAP_PRIVATE)
    ended = os.fork() or os._exit(0)
    def bind():
        with socket.socket(type=socket.SOCK_DGRAM) as opened:
            opened.bind(("127.0.0.1", 0))
    calls = [
        lambda: socket.socket().close(), bind, lambda: block.madvise(mmap.MADV_DONTNEED), lambda: block.resize(8192),
        lambda: os.kill(ended, signal.SIGKILL),
    ]
    signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
    errors = [get_errno(call) for _ in range(500) for call in calls]
    signal.setitimer(signal.ITIMER_REAL, 0)
    os.waitpid(ended, 0)
    return len(errors) - errors.count(None)
`

func TestSignalsDoNotInterruptCallsThatTheHostCompletes(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+interruptedCalls+"initial_count = count_interruptions() + os.waitpid(os.fork() or os._exit(min(count_interruptions(), 1)), 0)[1]").openImage(t))
	require.Zero(t, invoke[int](t, s, "return initial_count"))
	require.Zero(t, invoke[int](t, s, "return count_interruptions()"))
	require.Zero(t, invoke[int](t, s, "return os.waitpid(os.fork() or os._exit(min(count_interruptions(), 1)), 0)[1]"))
}

func TestIgnoredSignalInterruptsNoTimedRead(t *testing.T) {
	t.Parallel()
	invoke[any](t, restore(t, python.withInit(pythonPrelude).openImage(t)), `
reader, writer = socket.socketpair()
reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, bytes((ctypes.c_long * 2)(600, 0)))
parent, thread = os.getpid(), threading.get_native_id()
if os.fork() == 0:
    for _ in range(20):
        libc.syscall(234, parent, thread, signal.SIGURG)
        time.sleep(0.005)
    os._exit(writer.send(b"x"))
assert libc.recv(reader.fileno(), ctypes.create_string_buffer(1), 1, 0) == 1, ctypes.get_errno()`)
}
