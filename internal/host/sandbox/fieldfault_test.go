package sandbox

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

func TestCopiesNeverRepeatRandomValues(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		fixture runtimeFixture
		event   string
	}{
		{
			python.withInit("import random, ssl, uuid\ndraw = lambda: [str(random.random()), str(uuid.uuid4()), ssl.RAND_bytes(16).hex()]\ndraw()"),
			"return draw()",
		},
		{
			node.withInit(`const c = require("crypto"); globalThis.draw = () => [String(Math.random()), c.randomUUID(), c.randomBytes(16).toString("hex")]; draw()`),
			"return draw()",
		},
		{golang, "random"},
	} {
		t.Run(test.fixture.spec.Runtime, func(t *testing.T) {
			t.Parallel()
			image, seen := test.fixture.openImage(t), map[string]bool{}
			for copyIndex := range 200 {
				s := restore(t, image)
				for drawIndex, value := range invoke[[]string](t, s, test.event) {
					require.False(t, seen[value], "draw %d of copy %d repeats %s", drawIndex, copyIndex, value)
					seen[value] = true
				}
				s.Kill()
			}
		})
	}
}

const (
	childSnapshotVariable = "BURST_TEST_SNAPSHOT"
	clockCheck            = `
now = time.monotonic()
assert stored <= now < stored + 100 and stored_boot <= time.clock_gettime(time.CLOCK_BOOTTIME) < stored_boot + 100, (stored, now)
wall = time.time()
time.sleep(0.1)
assert 0.1 <= time.monotonic() - now < 100 and 0.09 <= time.time() - wall < 100
assert 0 < context.get_remaining_time_in_millis() <= 120000
return time.time()`
)

// A time namespace gives a second host process a different uptime.
func TestClocksContinueOnHostsWithOtherUptimes(t *testing.T) {
	t.Parallel()
	if directory := os.Getenv(childSnapshotVariable); directory != "" {
		before := time.Now()
		wallTime := invoke[float64](t, restore(t, openImage(t, sharedManager, directory)), clockCheck)
		require.WithinRange(t, time.UnixMicro(int64(wallTime*1e6)), before, time.Now())
		return
	}
	directory := python.withInit("import time; stored, stored_boot = time.monotonic(), time.clock_gettime(time.CLOCK_BOOTTIME)").snapshot(t)
	var system syscall.Sysinfo_t
	require.NoError(t, syscall.Sysinfo(&system))
	for _, offsetSeconds := range []int64{-system.Uptime / 2, 1e7} {
		offset := fmt.Sprint(offsetSeconds)
		host := exec.Command("unshare", "--time", "--fork", "--monotonic="+offset, "--boottime="+offset, os.Args[0], "-test.run=^"+t.Name()+"$")
		host.Env = append(os.Environ(), childSnapshotVariable+"="+directory)
		output, err := host.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

// startEchoServer returns the port of a loopback server.
func startEchoServer(t *testing.T) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestConnectionsFromInitializationFailAtOnce(t *testing.T) {
	t.Parallel()
	port := startEchoServer(t)
	fixture := python.withInit(pythonPrelude + fmt.Sprintf(`
import snapshot_restore_py
connect = lambda: socket.create_connection(("127.0.0.1", %d))
idle, old, new = connect(), connect(), []
idle.send(b"x"); idle.recv(1)
old.send(b"unread"); old.recv(1)
snapshot_restore_py.register_after_restore(lambda: new.append(connect()))`, port))
	fixture.spec.AllowEgress = []string{fmt.Sprintf("127.0.0.1:%d", port)}
	image := fixture.openImage(t)
	for index := range 20 {
		require.Equal(t, index, invoke[int](t, restore(t, image), fmt.Sprintf(`
assert idle.recv(1) == b"" and get_errno(idle.send, b"x") == errno.EPIPE
assert get_errno(old.send, b"x") == errno.EPIPE and get_errno(old.recv, 1) == errno.ECONNRESET
assert old.recv(1) == b"" and get_errno(old.send, b"x") == errno.EPIPE
new[0].send(bytes([%d]))
return new[0].recv(9)[0]`, index)))
	}
}

func TestSnapshotDependsOnlyOnTheRequestedCPUFeatures(t *testing.T) {
	t.Parallel()
	avx2, _ := cpufeature.Lookup("avx2")
	fixture, directory := golang, golang.newDirectory(t)
	fixture.spec.CPUFeatures = cpufeature.Detect() &^ avx2
	info, err := sharedManager.Snapshot(t.Context(), directory, fixture.spec)
	require.NoError(t, err)
	// A machine without CPUID faulting must report the features that it showed.
	require.Contains(t, []cpufeature.Set{fixture.spec.CPUFeatures, cpufeature.Detect()}, info.RequiredCPUFeatures)
	require.Equal(t, info.RequiredCPUFeatures&avx2 != 0, invoke[bool](t, restore(t, openImage(t, sharedManager, directory)), "has-avx2"))
}

func TestHostWithoutARequiredCPUFeatureRefusesTheImage(t *testing.T) {
	t.Parallel()
	directory := editSnapshot(t, golang.snapshot(t), func(process *checkpoint.Process) {
		process.Metadata, _ = json.Marshal(metadata{CPUFeatures: ^cpufeature.Set(0)})
	})
	_, err := sharedManager.OpenImage(directory, os.DirFS(directory))
	require.ErrorContains(t, err, "this CPU lacks "+(^cpufeature.Detect()).String())
}

// allowAllFilter defines a function that returns a struct sock_fprog of one return instruction.
const allowAllFilter = `
import struct
instruction = ctypes.create_string_buffer(8)
def make_filter(result):
    instruction.raw = struct.pack("HBBI", 6, 0, 0, result)
    return struct.pack("HP", 1, ctypes.addressof(instruction))
`

func TestFailedInitializationNamesItsCause(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ init, expectedMessage string }{
		"inotify":               {"os.dup2(fd := libc.inotify_init(), 77); os.close(fd)", "descriptor 77 (anon_inode:inotify)"},
		"named pipe":            {`os.mkfifo("/tmp/fifo"); os.open("/tmp/fifo", os.O_RDWR)`, "(/tmp/fifo): named pipes"},
		"descriptor in flight":  {`a, b = socket.socketpair(); socket.send_fds(a, [b"x"], [0])`, "unread descriptors"},
		"subprocess":            {`child = subprocess.Popen(["/bin/sh"], stdin=subprocess.PIPE)`, "(sh), which is still running"},
		"O_ASYNC":               {`fcntl.fcntl(os.pipe()[0], fcntl.F_SETFL, os.O_ASYNC)`, "signal-driven I/O"},
		"partly read directory": {`libc.syscall(217, os.open("/dev", os.O_RDONLY), ctypes.create_string_buffer(64), 64)`, "(/dev): the directory has been read in part"},
		"unread datagram":       {`a = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); a.bind("/tmp/a"); a.sendto(b"x", "/tmp/a")`, "unread datagrams"},
		"unread UDP datagram":   {`a = socket.socket(type=socket.SOCK_DGRAM); a.bind(("127.0.0.1", 0)); a.sendto(b"x", a.getsockname()); select.select([a], [], [])`, "unread datagrams"},
		"multicast membership":  {`a = socket.socket(type=socket.SOCK_DGRAM); a.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, bytes([239, 1, 2, 3, 127, 0, 0, 1]))`, "multicast memberships"},
		"locked package file":   {`fcntl.flock(os.open("app.py", os.O_RDONLY), fcntl.LOCK_EX)`, "(/var/task/app.py): copies share this file"},
		"socket filter":         {allowAllFilter + `a = socket.socket(type=socket.SOCK_DGRAM); a.setsockopt(socket.SOL_SOCKET, 26, make_filter(0xffff))`, "socket filters"},
		"MAP_GROWSDOWN":         {`block = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE | 0x100)`, "MAP_GROWSDOWN"},
		"file of a thread":      {`thread = threading.Thread(target=threading.Event().wait, daemon=True); thread.start(); stat = open(f"/proc/self/task/{thread.native_id}/stat")`, "files of other threads"},
		"seccomp filter in a thread": {allowAllFilter + `
installed = threading.Event()
threading.Thread(target=lambda: (libc.prctl(22, 2, make_filter(0x7fff0000)), installed.set(), time.sleep(1000)), daemon=True).start()
installed.wait()`, "a seccomp filter that the function installed in thread"},
		"exception": {`raise ValueError("bad seat map")`, "bad seat map"},
		"exit":      {"os._exit(7)", "exit status 7"},
		"crash":     {"ctypes.string_at(8)", "segmentation fault"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := python.withInit(pythonPrelude + test.init)
			_, err := sharedManager.Snapshot(t.Context(), fixture.newDirectory(t), fixture.spec)
			require.ErrorAs(t, err, new(*InitError))
			require.ErrorContains(t, err, test.expectedMessage)
		})
	}
}

func TestInitializationTimesOut(t *testing.T) {
	t.Parallel()
	fixture := python.withInit("while True: pass")
	fixture.spec.InitTimeout = 200 * time.Millisecond
	_, err := sharedManager.Snapshot(t.Context(), fixture.newDirectory(t), fixture.spec)
	require.ErrorAs(t, err, new(*InitError))
	require.ErrorContains(t, err, "did not finish within 200ms")
}
