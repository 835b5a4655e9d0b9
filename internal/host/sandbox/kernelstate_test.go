package sandbox

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

// guardedBlock has 2 MiB of data and, where the kernel has them, guard pages at indexes 1 and 300.
const guardedBlock = `
block = mmap.mmap(-1, 512 * 4096, flags=mmap.MAP_PRIVATE)
block.write(b"\xab" * len(block))
untouched = mmap.mmap(-1, 512 * 4096, flags=mmap.MAP_PRIVATE)
guards = [index for index in (1, 300) if not (get_errno(block.madvise, 102, index * 4096, 4096) or get_errno(untouched.madvise, 102, index * 4096, 4096))]
def list_unreadable_pages(memory):
    address, writer = ctypes.addressof(ctypes.c_char.from_buffer(memory)), os.pipe()[1]
    return [index for index in range(512) if libc.write(writer, ctypes.c_void_p(address + index * 4096), 1) != 1]
`

const callMembarrier = `
def call_membarrier(command):
    return 0 if libc.syscall(324, command, 0, 0) == 0 else ctypes.get_errno()
`

func TestMemoryStateIsRestored(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"guard pages": {guardedBlock, `
assert all(block[index * 4096] == 0xab for index in range(512) if index not in guards)
assert list_unreadable_pages(block) == list_unreadable_pages(untouched) == guards
block.madvise(mmap.MADV_DONTNEED)
assert list_unreadable_pages(block) == guards
for index in guards:
    block.madvise(103, index * 4096, 4096)
    assert block[index * 4096] == 0`},
		"mremap across guard pages": {guardedBlock, `
block.resize(1024 * 4096)
assert all(block[index * 4096] == 0xab for index in range(512) if index not in guards) and block[-1] == 0
assert list_unreadable_pages(block) == guards`},
		"paging hints": {`block = mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE); block.madvise(mmap.MADV_RANDOM)`,
			`assert " rr " in open("/proc/self/smaps").read()`},
		"a private mapping that is longer than its file": {`
file = tempfile.TemporaryFile(); file.write(b"a" * 65536); file.flush()
block = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY); block[0] = ord("p"); file.truncate(8192)`, `
beyond = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)) + 8192)
assert block[:8192] == b"p" + b"a" * 8191 and libc.write(os.pipe()[1], beyond, 1) == -1`},
		"data in inaccessible pages": {`
block = mmap.mmap(-1, 8192, flags=mmap.MAP_PRIVATE); block[5000] = 9
address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)))
assert libc.mprotect(address, 8192, 0) == 0`, `assert libc.mprotect(address, 8192, mmap.PROT_READ) == 0 and block[5000] == 9`},
		"locked memory": {`
block = mmap.mmap(-1, 8192, flags=mmap.MAP_PRIVATE)
assert libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(block)), 8192) == 0`,
			`assert "VmLck:\t       8 kB" in open("/proc/self/status").read()`},
		"membarrier": {callMembarrier + `assert call_membarrier(16) == 0`,
			`assert [call_membarrier(8), call_membarrier(32)] == [0, errno.EPERM]`},
		"membarrier for code": {callMembarrier + `assert call_membarrier(64) == 0`, `assert call_membarrier(32) == 0`},
	})
}

func TestFormat1RegistersForMembarrier(t *testing.T) {
	t.Parallel()
	directory := editSnapshot(t, python.withInit(pythonPrelude+callMembarrier).snapshot(t), setFormat1)
	require.Zero(t, invoke[int](t, restore(t, openImage(t, sharedManager, directory)), "return call_membarrier(8)"))
}

func TestProcessAndThreadStateIsRestored(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"prctl options": {`
def read_options():
    subreaper, death_signal = ctypes.c_int(), ctypes.c_int()
    libc.prctl(37, ctypes.byref(subreaper)); libc.prctl(2, ctypes.byref(death_signal))
    return [subreaper.value, death_signal.value] + [libc.prctl(option, 0, 0, 0, 0) for option in (3, 7, 30, 34, 42)]
for arguments in [(36, 1, 0), (1, signal.SIGWINCH, 0), (4, 0, 0), (8, 1, 0), (29, 1234, 0), (33, 1, 1), (41, 1, 0)]:
    assert libc.prctl(*arguments, 0, 0) == 0`, `assert read_options() == [1, signal.SIGWINCH, 0, 1, 1234, 1, 1], read_options()`},
		"scheduling of each thread": {`
from concurrent.futures import ThreadPoolExecutor
read_scheduling = lambda: (os.getpriority(os.PRIO_PROCESS, 0), os.sched_getscheduler(0), os.sched_getaffinity(0))
def lower_priority():
    os.nice(3); os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)); os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    return read_scheduling()
pool = ThreadPoolExecutor(1)
expected = [read_scheduling(), pool.submit(lower_priority).result()]`, `assert [read_scheduling(), pool.submit(read_scheduling).result()] == expected`},
		"resource limits": {`
import resource
limits = {resource.RLIMIT_DATA: (1 << 30, 1 << 31), resource.RLIMIT_NPROC: (50, 60), resource.RLIMIT_MEMLOCK: (0, 4096), resource.RLIMIT_FSIZE: (99999, 99999)}
for name, limit in limits.items():
    resource.setrlimit(name, limit)`, `assert {name: resource.getrlimit(name) for name in limits} == limits`},
		"queued signals": {`
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN, signal.SIGRTMAX])
for value in (11, 22):
    assert libc.sigqueue(os.getpid(), signal.SIGRTMIN, value) == 0
    signal.pthread_kill(threading.get_ident(), signal.SIGRTMAX)`, `
infos = [signal.sigtimedwait([number], 0) for number in [signal.SIGRTMIN] * 3 + [signal.SIGRTMAX] * 3]
assert [info and (info.si_pid == os.getpid(), info.si_status) for info in infos] == [(True, 11), (True, 22), None, (True, 0), (True, 0), None]`},
		"exited subprocesses": {`
children = [subprocess.Popen(["/bin/sh", "-c", command]) for command in ("exit 3", "kill $$")]
for child in children:
    os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)`, `assert [child.wait() for child in children] == [3, -signal.SIGTERM]`},
	})
}

func TestFileStateIsRestored(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"eventfd modes": {`events = [os.eventfd(count, flags) for count in (0, 1, 5) for flags in (0, os.EFD_SEMAPHORE)]`, `
for event in events:
    os.eventfd_write(event, 2)
assert [os.eventfd_read(event) for event in events] == [2, 1, 3, 1, 7, 1] and all(map(os.get_blocking, events))`},
		"a directory listing in progress": {`entries = os.scandir("/dev"); names = [next(entries).name]`,
			`assert sorted(names + [entry.name for entry in entries]) == sorted(os.listdir("/dev"))`},
		"a shared lock on a package file": {`descriptor = os.open("app.py", os.O_RDONLY); fcntl.flock(descriptor, fcntl.LOCK_SH); fcntl.lockf(descriptor, fcntl.LOCK_SH)`,
			`assert open(f"/proc/self/fdinfo/{descriptor}").read().count("READ") == 2`},
		"memfd seals": {`
sealed, sealable = (os.memfd_create(name, os.MFD_ALLOW_SEALING) for name in ("sealed", "sealable"))
os.write(sealed, b"fixed"); fcntl.fcntl(sealed, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
view = mmap.mmap(os.open(f"/proc/self/fd/{sealed}", os.O_RDONLY), 0, prot=mmap.PROT_READ)`, `
assert get_errno(os.write, sealed, b"x") == errno.EPERM and view[:] == os.pread(sealed, 9, 0) == b"fixed"
assert get_errno(fcntl.fcntl, sealable, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW) is None
assert os.listdir("/tmp") == [] and max(map(int, os.listdir("/proc/self/fd"))) < 20`},
		"extended attributes": {`
open("/tmp/file", "w").close(); get_errno(os.setxattr, "/tmp/file", "user.seat", b"A7"); os.chmod("/tmp/file", 0o400)
read_attributes = lambda: {name: os.getxattr("/tmp/file", name) for name in os.listxattr("/tmp/file")}
expected = read_attributes()`, `assert read_attributes() == expected`},
		"socket options": {`
import struct
server, (near, far) = socket.create_server(("127.0.0.1", 0)), socket.socketpair()
options = [(server, socket.SOL_TCP, socket.TCP_KEEPIDLE, 17), (server, socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3)),
    (server, socket.SOL_SOCKET, socket.SO_RCVBUF, 20000), (server, socket.SOL_IP, socket.IP_TTL, 9),
    (far, socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 2, 0)), (near, socket.SOL_SOCKET, socket.SO_SNDBUF, 30000)]
for target, *option in options:
    target.setsockopt(*option)
read_options = lambda: [target.getsockopt(level, name, 16) for target, level, name, _ in options]
expected = read_options()`, `assert read_options() == expected`},
		"an empty message": {`a, b = socket.socketpair(type=socket.SOCK_SEQPACKET); a.send(b""); a.send(b"next")`,
			`assert [b.recv(9), b.recv(9)] == [b"", b"next"]`},
		"a connected UDP socket": {`
server, client = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 0)); client.connect(server.getsockname()); address = client.getsockname()`, `
client.send(b"count:1")
assert server.recvfrom(9) == (b"count:1", address)`},
	})
}

func TestInitializationDoesNotSeeXSAVEC(t *testing.T) {
	t.Parallel()
	// The code returns EAX of CPUID leaf 0xd, subleaf 1.
	image := python.withInit(pythonPrelude + `
code = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
code.write(bytes.fromhex("53 b80d000000 b901000000 0fa2 5b c3"))
has_xsavec = ctypes.CFUNCTYPE(ctypes.c_uint)(ctypes.addressof(ctypes.c_char.from_buffer(code)))() & 2 != 0
is_masked = libc.syscall(158, 0x1011) == 0  # ARCH_GET_CPUID`).openImage(t)
	require.False(t, invoke[bool](t, restore(t, image), "return is_masked and has_xsavec"))
}

// The snapshot is edited to be that of a CPU with only AVX2, on which glibc reserves 896 bytes.
func TestSmallXSaveBufferOfTheDynamicLinkerIsEnlarged(t *testing.T) {
	t.Parallel()
	avx512, _ := cpufeature.Lookup("avx512f")
	directory := python.withInit(pythonPrelude).snapshot(t)
	editSnapshot(t, directory, func(process *checkpoint.Process) {
		var settings metadata
		require.NoError(t, json.Unmarshal(process.Metadata, &settings))
		settings.CPUFeatures &^= avx512
		process.Metadata, _ = json.Marshal(settings)
		editCount := 0
		for index := range process.DataFileCount {
			path := filepath.Join(directory, checkpoint.DataFileName(index+1))
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			for rest := data; len(rest) >= 24; rest = rest[8:] {
				size, fullSize, cacheBytes := binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:]), binary.LittleEndian.Uint64(rest[16:])
				if size%64 == 0 && 896 <= size && size <= fullSize && fullSize < 16<<10 && (cacheBytes == 32<<10 || cacheBytes == 48<<10) {
					binary.LittleEndian.PutUint64(rest, 896)
					editCount++
				}
			}
			require.NoError(t, os.WriteFile(path, data, 0o644))
		}
		require.Positive(t, editCount)
	})
	// The first call of each of these functions goes through the dynamic linker.
	require.Equal(t, "1970", invoke[string](t, restore(t, openImage(t, sharedManager, directory)), `
import math
math.atanh(0.5), os.getloadavg()
return time.strftime("%Y", time.gmtime(0))`))
}
