package sandbox

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// editSnapshot changes the description of the snapshot in directory, and returns directory.
func editSnapshot(t testing.TB, directory string, edit func(*checkpoint.Process)) string {
	path := filepath.Join(directory, checkpoint.DescriptionFile)
	description, err := os.ReadFile(path)
	require.NoError(t, err)
	process, err := checkpoint.Parse(description)
	require.NoError(t, err)
	edit(process)
	description, err = json.Marshal(process)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, description, 0o644))
	return directory
}

func setFormat1(process *checkpoint.Process) { process.Version = 1 }

func TestEachCopyHasItsOwnProcessID(t *testing.T) {
	t.Parallel()
	fixture := python.withInit("initial_id = os.getpid()")
	for _, directory := range []string{fixture.snapshot(t), editSnapshot(t, fixture.snapshot(t), setFormat1)} {
		image, seen := openImage(t, sharedManager, directory), map[int]bool{launcher.BootProcessID: true}
		for range 50 {
			s := restore(t, image)
			ids := invoke[[2]int](t, s, "return initial_id, os.getpid()")
			require.Equal(t, launcher.BootProcessID, ids[0])
			require.False(t, seen[ids[1]], "process ID %d repeats", ids[1])
			seen[ids[1]] = true
			s.Kill()
		}
	}
}

func TestThreadedPythonOfFormat1KeepsItsProcessID(t *testing.T) {
	t.Parallel()
	directory := python.withInit("import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()").snapshot(t)
	s := restore(t, openImage(t, sharedManager, editSnapshot(t, directory, setFormat1)))
	require.Equal(t, launcher.BootProcessID, invoke[int](t, s, "return os.getpid()"))
}

func TestProcessIDAvoidsTheThreadIDsOfTheSnapshot(t *testing.T) {
	t.Parallel()
	directory := python.withInit("import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()").snapshot(t)
	manager := newManager(t, Config{})
	first, err := manager.spares.takePooled(t.Context())
	require.NoError(t, err)
	first.discard()
	// The next spare serves the image's mounts, and the one after it would serve the copy.
	threadID := first.process.InnerPID + 2
	editSnapshot(t, directory, func(process *checkpoint.Process) { process.Threads[1].ID = threadID })
	require.NotEqual(t, threadID, invoke[int](t, restore(t, openImage(t, manager, directory)), "return os.getpid()"))
}

func TestStateThatNamesTheProcessID(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"a stored ID": {`stored_id = os.getpid(); received = []; signal.signal(signal.SIGUSR1, lambda *_: received.append(1))`, `
os.kill(stored_id, signal.SIGUSR1)
assert received and os.listdir(f"/proc/{stored_id}/fd") == os.listdir("/proc/self/fd")`},
		"open files of /proc/self": {`status = open("/proc/self/stat"); tasks = os.open("/proc/self/task", os.O_RDONLY)`,
			`assert int(status.read().split()[0]) == os.getpid() and str(libc.gettid()) in os.listdir(tasks)`},
		"a signal for the process interrupts the main thread": {`
threading.Thread(target=threading.Event().wait, daemon=True).start()
signal.signal(signal.SIGALRM, lambda *_: os.close(-1))
received = []; signal.signal(signal.SIGWINCH, lambda *_: received.append(1))`, `
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])
os.kill(os.getpid(), signal.SIGWINCH)  # the kernel must choose the other thread
while received == []:
    time.sleep(0.01)
for _ in range(5):
    assert get_errno(lambda: (signal.setitimer(signal.ITIMER_REAL, 0.02), time.sleep(1000))) == errno.EBADF`},
		"a timer on the process's CPU clock": {`
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
clock, timer = ctypes.c_int(), ctypes.c_void_p()
assert libc.clock_getcpuclockid(os.getpid(), ctypes.byref(clock)) == libc.timer_create(clock, None, ctypes.byref(timer)) == 0
libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 20000000, 0, 20000000), None)`, `
signal.sigtimedwait([signal.SIGALRM], 0)
while not signal.sigpending():
    pass`},
		"no thread has a capability": {"", `
for thread_id in os.listdir("/proc/self/task"):
    assert "CapPrm:\t0000000000000000" in open(f"/proc/self/task/{thread_id}/status").read()`},
	})
}
