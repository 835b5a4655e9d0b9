package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesStartFromTheSnapshotAndDiverge(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fixture runtimeFixture
		event   string
	}{
		"python": {python.withInit("counter = [40]"), "counter[0] += 1; return counter[0]"},
		"nodejs": {node.withInit("globalThis.counter = 40"), "return ++counter"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			image := test.fixture.openImage(t)
			for range 3 {
				s := restore(t, image)
				require.Equal(t, 41, invoke[int](t, s, test.event))
				require.Equal(t, 42, invoke[int](t, s, test.event))
			}
		})
	}
}

func TestGoHeapIsZeroAfterReleaseToTheKernel(t *testing.T) {
	t.Parallel()
	s := restore(t, golang.openImage(t))
	for range 3 {
		require.Zero(t, invoke[int](t, s, "reuse-memory"))
	}
}

// pythonCase is code for the initialization, and a handler body that asserts.
type pythonCase struct{ init, check string }

// runPythonCases runs each check in a fresh process, which validates the check,
// and then in two copies.
func runPythonCases(t *testing.T, cases map[string]pythonCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := python.withInit(pythonPrelude + test.init)
			image := fixture.openImage(t)
			for _, s := range []*Sandbox{fixture.boot(t), restore(t, image), restore(t, image), restore(t, fixture.openExecImage(t))} {
				invoke[any](t, s, test.check)
			}
		})
	}
}

const pythonPrelude = `
import ctypes, errno, fcntl, mmap, select, signal, socket, subprocess, sys, tempfile, threading, time
libc = ctypes.CDLL(None, use_errno=True)
def get_errno(function, *args):
    try:
        function(*args)
    except OSError as error:
        return error.errno
`

func TestMemorySemantics(t *testing.T) {
	t.Parallel()
	const filled = `
size = 4 << 20
block = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
block[:] = b"x" * size
`
	runPythonCases(t, map[string]pythonCase{
		"MADV_DONTNEED gives zeros": {filled, `
block.madvise(mmap.MADV_DONTNEED, 4096, 8192)
assert block[:16384] == b"x" * 4096 + bytes(8192) + b"x" * 4096
block.madvise(mmap.MADV_DONTNEED)
assert block[:] == bytes(size)`},
		"MADV_DONTNEED in a forked child": {filled, `
if (pid := os.fork()) == 0:
    os.setsid()
    block.madvise(mmap.MADV_DONTNEED)
    os._exit(block[:] != bytes(size))
assert os.waitpid(pid, 0)[1] == 0 and block[:] == b"x" * size`},
		"MADV_FREE": {filled, `
block.madvise(mmap.MADV_FREE)
block[0] = 1
assert block[0] == 1`},
		"MADV_WIPEONFORK after the snapshot": {filled, `
block.madvise(18)
if (pid := os.fork()) == 0:
    os._exit(block[:] != bytes(size))
assert os.waitpid(pid, 0)[1] == 0 and block[:] == b"x" * size`},
		"mremap grows with zeros": {filled, `
block.resize(3 * size)
assert block[:] == b"x" * size + bytes(2 * size)`},
		"mremap of partly touched memory": {`
size = 8 << 20
block = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
block[size // 2] = 7`, `
block.resize(2 * size)
assert block[:] == bytes(size // 2) + b"\7" + bytes(size + size // 2 - 1)`},
		"realloc and heap trimming": {`blocks = [bytearray(b"y" * 60000) for _ in range(500)]; large = bytearray(b"z" * (1 << 20))`, `
large.extend(b"w" * (8 << 20))
assert large == b"z" * (1 << 20) + b"w" * (8 << 20)
blocks.clear()
libc.malloc_trim(0)
assert not any(any(bytes(60000)) for _ in range(100))`},
		"shared anonymous memory": {`block = mmap.mmap(-1, 1 << 20); block[5000] = 1`, `
if (pid := os.fork()) == 0:
    block[5000] += 1
    os._exit(0)
os.waitpid(pid, 0)
assert block[5000] == 2`},
		"the main stack grows": {`import json; sys.setrecursionlimit(100000)`, `assert json.loads("[" * 5000 + "]" * 5000)`},
	})
}

func TestDescriptors(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"file offsets and duplicates": {`
source = open("/var/task/app.py", "rb").read()
first = os.open("/var/task/app.py", os.O_RDONLY)
second = os.dup2(first, 700)
os.read(first, 10)`, `
assert os.read(first, 5) + os.read(second, 5) == source[10:20]
assert not os.get_inheritable(first) and os.get_inheritable(second)`},
		"pipe, eventfd and epoll": {`
reader, writer = os.pipe2(os.O_NONBLOCK)
os.write(writer, b"queued")
event = os.eventfd(2, os.EFD_SEMAPHORE)
poller = select.epoll()
poller.register(reader, select.EPOLLIN)
poller.register(event, select.EPOLLIN)`, `
assert sorted(fd for fd, _ in poller.poll(0)) == [reader, event]
assert os.read(reader, 100) == b"queued" and get_errno(os.read, reader, 1) == errno.EAGAIN
assert [os.eventfd_read(event), os.eventfd_read(event)] == [1, 1] and poller.poll(0) == []`},
		"pipe without a writer": {`reader, writer = os.pipe(); os.write(writer, b"last"); os.close(writer)`,
			`assert os.read(reader, 100) == b"last" and os.read(reader, 100) == b""`},
		"socket pairs": {`
a, b = socket.socketpair()
c, d = socket.socketpair(type=socket.SOCK_SEQPACKET)
a.send(b"to b"); d.send(b"one"); d.send(b"two")`, `
b.send(b"to a")
assert (b.recv(9), a.recv(9), c.recv(9), c.recv(9)) == (b"to b", b"to a", b"one", b"two")`},
		"listening sockets": {`
servers = [socket.create_server(("127.0.0.1", 0)), socket.create_server("/tmp/socket", family=socket.AF_UNIX)]
addresses = [server.getsockname() for server in servers]`, `
for server, address in zip(servers, addresses):
    client = socket.socket(server.family)
    client.connect(address)
    client.send(b"!")
    assert server.accept()[0].recv(1) == b"!"`},
		"timerfd and signalfd": {`
timer = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
libc.timerfd_settime(timer, 0, (ctypes.c_long * 4)(0, 20000000, 0, 20000000), None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
signals = libc.signalfd(-1, (ctypes.c_ulong * 16)(1 << signal.SIGUSR1 - 1), 0)
os.kill(os.getpid(), signal.SIGUSR1)`, `
assert os.read(timer, 8) and os.read(timer, 8)
assert os.read(signals, 128)[0] == signal.SIGUSR1`},
		"files in /tmp": {`
os.makedirs("/tmp/a/b")
with open("/tmp/a/b/data", "wb") as data:
    data.write(b"head"); data.seek(5 << 20); data.write(b"tail")
os.link("/tmp/a/b/data", "/tmp/hard"); os.symlink("a/b/data", "/tmp/soft")
appender = open("/tmp/hard", "ab", buffering=0)
os.chmod("/tmp/hard", 0o440); os.utime("/tmp/hard", (1234, 1234)); os.chdir("/tmp/a"); os.umask(0o27)`, `
status = os.stat("/tmp/soft")
assert (status.st_mode & 0o777, status.st_mtime, status.st_nlink, status.st_uid) == (0o440, 1234, 2, os.getuid())
appender.write(b"!")
assert open("b/data", "rb").read() == b"head" + bytes((5 << 20) - 4) + b"tail!" and os.umask(0) == 0o27`},
		"deleted and mapped files": {`
file = tempfile.TemporaryFile(buffering=0); file.write(b"a" * 8192)
shared, private = mmap.mmap(file.fileno(), 0), mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
private[0] = ord("p")
memory = os.memfd_create("m"); os.write(memory, b"memfd")`, `
shared[1] = ord("s")
assert os.pread(file.fileno(), 3, 0) == b"asa" and private[:3] == b"paa"
assert os.pread(memory, 9, 0) == b"memfd" and os.listdir("/tmp") == []`},
		"SQLite in WAL mode": {`
import sqlite3
database = sqlite3.connect("/tmp/db")
database.executescript("pragma journal_mode=wal; create table t(x); insert into t values (1)")`, `
database.executescript("insert into t values (2)")
assert sqlite3.connect("/tmp/db").execute("select sum(x) from t").fetchone() == (3,)`},
		"file locks": {`file = open("/tmp/lock", "w"); fcntl.flock(file, fcntl.LOCK_EX)`,
			`assert get_errno(fcntl.flock, open("/tmp/lock"), fcntl.LOCK_SH | fcntl.LOCK_NB) == errno.EAGAIN`},
	})
}

func TestThreadsSignalsAndSubprocesses(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"threads keep their IDs": {`
from concurrent.futures import ThreadPoolExecutor
subprocess.run(["/bin/sh", "-c", ":"], check=True)
pool = ThreadPoolExecutor(1)
identify = lambda: (threading.main_thread().native_id, libc.gettid(), threading.get_ident())
before = pool.submit(identify).result()`, `
assert pool.submit(identify).result() == before and libc.gettid() == before[0]
signal.pthread_kill(before[2], 0)
pool.shutdown()`},
		"thread in vector code": {`
import hashlib
data, digests = os.urandom(4 << 20), []
def hash_forever():
    while True:
        digests.append(hashlib.sha512(data).digest())
threading.Thread(target=hash_forever, daemon=True).start()`, `
count = len(digests)
while len(digests) < count + 2:
    time.sleep(0.01)
assert set(digests) == {hashlib.sha512(data).digest()}`},
		"sleeping thread": {`
def tick():
    while True:
        time.sleep(0.01); ticked.set()
ticked = threading.Event()
threading.Thread(target=tick, daemon=True).start()`, `ticked.clear(); ticked.wait()`},
		"handlers and interval timers": {`
alarms = []
signal.signal(signal.SIGALRM, lambda *_: alarms.append(1))
signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)`, `
alarms.clear()
while len(alarms) < 2:
    time.sleep(0.01)`},
		"POSIX timers": {`
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
timer = ctypes.c_void_p()
for _ in range(3):
    libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer))
libc.timer_delete(timer)
libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer))
libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 20000000, 0, 20000000), None)`, `
for _ in range(3):
    signal.sigwait([signal.SIGALRM])
assert libc.timer_delete(timer) == 0`},
		"subprocesses": {`executable = os.readlink("/proc/self/exe"); arguments = open("/proc/self/cmdline").read()`, `
assert (os.readlink("/proc/self/exe"), open("/proc/self/cmdline").read()) == (executable, arguments)
assert subprocess.run(["/bin/sh", "-c", "echo $((6 * 7)); exit 3"], capture_output=True).stdout == b"42\n"
orphan = subprocess.check_output(["/bin/sh", "-c", ": & echo $!"], text=True).strip()
while os.path.exists("/proc/" + orphan):
    time.sleep(0.01)`},
		"multiprocessing": {`import multiprocessing; lock = multiprocessing.Lock(); value = multiprocessing.Value("i", 1)`, `
def add():
    with lock:
        value.value += 1
child = multiprocessing.get_context("fork").Process(target=add)
child.start(); child.join()
assert value.value == 2`},
	})
}

func TestGoGeneratorFromAFixedSeedIsUnchanged(t *testing.T) {
	t.Parallel()
	require.Equal(t, invoke[string](t, golang.boot(t), "seeded"), invoke[string](t, restore(t, golang.openImage(t)), "seeded"))
}

func TestWipeOnForkMemoryIsEmptyInACopy(t *testing.T) {
	t.Parallel()
	image := python.withInit("import mmap; block = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE); block.madvise(18); block[0] = 1").openImage(t)
	require.Zero(t, invoke[int](t, restore(t, image), "return block[0]"))
}

func TestNodeSurvivesGarbageCollectionAndUsesItsThreadPool(t *testing.T) {
	t.Parallel()
	s := restore(t, node.withInit("globalThis.rows = Array.from({length: 3e5}, (_, i) => ({i, name: 'row' + i}))").openImage(t))
	for range 5 {
		require.True(t, invoke[bool](t, s, `
			rows = rows.map(row => ({...row}));
			const zeros = new Uint8Array(8 << 20);
			await require("fs/promises").readFile("/var/task/index.js");
			await new Promise(resolve => setTimeout(resolve, 5));
			return rows.every((row, i) => row.name === "row" + i) && !zeros.some(Boolean) &&
				require("child_process").execSync("echo ok").toString() === "ok\n"`))
	}
}

func TestLargeReadOnlyTemporaryFilesAreSharedUntilWritten(t *testing.T) {
	t.Parallel()
	image := python.withInit(`
data = os.urandom(8 << 20)
os.mkdir("/tmp/model")
with open("/tmp/model/weights", "wb") as file:
    file.write(data)
os.chmod("/tmp/model/weights", 0o444)`).openImage(t)
	for range 2 {
		invoke[any](t, restore(t, image), `
get_used_bytes = lambda: (lambda s: (s.f_blocks - s.f_bfree) * s.f_frsize)(os.statvfs("/tmp"))
assert os.listdir("/tmp") == ["model"] and os.stat("/tmp/model/weights").st_uid == os.getuid()
os.rename("/tmp/model", "/tmp/moved")
assert open("/tmp/moved/weights", "rb").read() == data and get_used_bytes() < 1 << 20
os.chmod("/tmp/moved/weights", 0o644)
with open("/tmp/moved/weights", "r+b") as file:
    file.write(b"new")
assert open("/tmp/moved/weights", "rb").read() == b"new" + data[3:]
os.remove("/tmp/moved/weights")`)
	}
}

func TestMappingOfALargeTemporaryFileShowsALaterWrite(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{"closed at the snapshot": {`
with open("/tmp/seats", "wb") as file:
    file.write(b"-" * (1 << 20))`, `
with open("/tmp/seats", "rb") as reader:
    mapping = mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ)
with open("/tmp/seats", "r+b") as writer:
    writer.write(b"Ada")
assert mapping[:4] == b"Ada-"`}})
}
