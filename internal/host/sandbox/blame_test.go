package sandbox

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

func requireExitError(t *testing.T, s *Sandbox, event, expectedMessage string) {
	t.Helper()
	result, err := tryInvoke(t.Context(), s, event)
	require.NoError(t, err)
	require.Equal(t, runtimeapi.ErrorTypeExit, result.FunctionError, "%s", result.Body)
	require.Contains(t, string(result.Body), expectedMessage)
}

func TestKillOfTheStoredProcessIDIsTheFunctionsResult(t *testing.T) {
	t.Parallel()
	requireExitError(t, restore(t, python.withInit("stored_id = os.getpid()").openImage(t)), "os.kill(stored_id, 9)", "killed")
}

func TestParentDeathSignalDoesNotExcuseAKillFromOutside(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+"libc.prctl(1, 9)").openImage(t))
	invoke[any](t, s, "libc.prctl(1, 9)")
	require.ErrorIs(t, invokeAndSignal(t, s, "time.sleep(600)", testTimeout, s.process.PID, syscall.SIGKILL), errOutsideKill)

	s = restore(t, s.image)
	invoke[any](t, s, `
reader, writer = os.pipe()
if os.fork() == 0:
    libc.prctl(1, 9); os.write(writer, b"x"); signal.pause()
os.read(reader, 1)`)
	require.ErrorIs(t, invokeAndSignal(t, s, "return os.wait()[1]", testTimeout, findSubprocess(t, s), syscall.SIGKILL), errOutsideKill)

	require.Equal(t, 9, invoke[int](t, restore(t, s.image), `
reader, writer = os.pipe()
def start_child():
    if os.fork() == 0:
        libc.prctl(1, 9); os.write(writer, b"x"); signal.pause()
    os.read(reader, 1)
thread = threading.Thread(target=start_child); thread.start(); thread.join()
return os.wait()[1]`))
}

func TestSignalThatSigwaitTakesKeepsItsSender(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude + `
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
def exit_at_signal():
    os._exit(40 + (signal.sigwaitinfo({signal.SIGTERM}).si_pid == os.getpid()))
threading.Thread(target=exit_at_signal, daemon=True).start()`).openImage(t)
	s := restore(t, image)
	invoke[any](t, s, "")
	require.ErrorIs(t, invokeAndSignal(t, s, "time.sleep(600)", testTimeout, s.process.PID, syscall.SIGTERM), errOutsideSignal)
	requireExitError(t, restore(t, image), "os.kill(os.getpid(), signal.SIGTERM); time.sleep(600)", "exit status 41")
}

func TestPendingSignalsHaveALimitThatCostsOnlyTheFunction(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude).openImage(t))
	timerCount := invoke[int](t, s, `
timer_id = ctypes.c_int()
return sum(libc.syscall(222, 1, None, ctypes.byref(timer_id)) == 0 for _ in range(2000))`)
	require.InDelta(t, 1024, timerCount, 2)
	// The kernel has no room to store this signal's sender.
	requireExitError(t, s, "os.abort()", "abort")
}

func TestGrowingSnapshotMemoryNeedsNoSecondCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]pythonCase{
		"written": {`table = bytearray(b"a") * (150 << 20)`, `
for offset in range(0, len(table), 4096):
    table[offset] = 1
table.extend(bytes(1 << 20))
assert table.count(1) == (150 << 20) // 4096 and table.count(0) == 1 << 20`},
		"sparse": {`table = mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE); table[0] = 1`, `
table[1 << 29] = 2
table.resize(2 << 30)
assert [table[0], table[1 << 29], table[-1]] == [1, 2, 0]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := python.withInit(pythonPrelude + test.init)
			fixture.spec.MemoryMB = 256
			invoke[any](t, restore(t, fixture.openImage(t)), test.check)
		})
	}
}

func TestSocketBuffersCountAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	fixture := python.withInit(pythonPrelude + `
sockets = []
def fill_connections(count):
    listener = socket.create_server(("127.0.0.1", 0))
    for _ in range(count):
        sockets.extend([socket.create_connection(listener.getsockname()), listener.accept()[0]])
        sockets[-1].setblocking(False)
        while not get_errno(sockets[-1].send, bytes(1 << 16)):
            pass`)
	fixture.spec.MemoryMB = 48
	s := restore(t, fixture.openImage(t))
	invoke[any](t, s, "fill_connections(5); time.sleep(0.5)")
	requireExitError(t, s, "fill_connections(300); time.sleep(600)", "out of memory")

	// These sockets are in no table of the kernel when they are first measured.
	requireExitError(t, restore(t, s.image), `
listener, clients = socket.create_server(("127.0.0.1", 0), backlog=500), [socket.socket() for _ in range(300)]
time.sleep(1)
for client in clients:
    client.connect(listener.getsockname()); client.setblocking(False)
    while not get_errno(client.send, bytes(1 << 16)):
        pass
time.sleep(600)`, "out of memory")
}

func TestMemoryShareLowersTheOOMScore(t *testing.T) {
	t.Parallel()
	s := restore(t, python.openImage(t))
	invoke[any](t, s, "")
	for share, expected := range map[float64]int{0: 1000, 0.25: 750, 3: 500} {
		s.SetMemoryShare(share)
		actual, err := procfile.Read(procfile.Path(s.process.PID, "oom_score_adj"))
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(expected)+"\n", actual)
	}
}

func TestCopyThatHangsBeforeItsFirstPollIsNotTheHostsFault(t *testing.T) {
	t.Parallel()
	directory := python.withInit(pythonPrelude + "signal.signal(signal.SIGALRM, lambda *_: time.sleep(600)); signal.alarm(1800)").snapshot(t)
	image, err := sharedManager.OpenIsolatedImage(directory, os.DirFS(directory), nil) // its timers are overdue
	require.NoError(t, err)
	t.Cleanup(image.Close)
	s := restore(t, image)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return s.CheckStart(ctx) == nil
	}, testTimeout, time.Millisecond)
	s.Kill()
	require.ErrorIs(t, s.CheckStart(t.Context()), errKilled)
}

var goTable = newRuntimeFixture(bundle.RuntimeProvided, "", func() (string, error) { return buildGoFunction("gotable") })

// It is not parallel, because it counts the allocations of the whole process.
func TestSnapshotDoesNotReadUntouchedGlobalArrays(t *testing.T) {
	_, err := goTable.getRoot()
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	goTable.snapshot(t)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(256<<20))
}

func TestOutsideSignalIsSeenIfTheHandlerBlocksIt(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude).openImage(t))
	invoke[any](t, s, "signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})")
	err := invokeAndSignal(t, s, "os._exit(signal.sigwait({signal.SIGTERM}))", testTimeout, s.process.PID, syscall.SIGTERM)
	require.ErrorIs(t, err, errOutsideSignal)
}

func TestWriteThatIsBlockedAtTheCheckpointIsCompleted(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+`
reader, writer = os.pipe()
threading.Thread(target=lambda: (os.write(writer, bytes(1 << 20)), os.close(writer)), daemon=True).start()
select.select([reader], [], [])`).openImage(t))
	byteCount := invoke[int](t, s, `return len(open(reader, "rb").read())`)
	require.Equal(t, 1<<20, byteCount)
}
