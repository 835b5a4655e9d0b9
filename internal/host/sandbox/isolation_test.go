package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

func TestSandboxHasNoPrivileges(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"every thread": {`threading.Thread(target=threading.Event().wait, daemon=True).start()`, `
assert len(os.listdir("/proc/self/task")) == 2 + (os.getpid() != libc.gettid())  # a copy has an idle leader
for tid in os.listdir("/proc/self/task"):
    status = open(f"/proc/self/task/{tid}/status").read()
    for line in ["Uid:\t1000\t1000\t1000\t1000", "CapPrm:\t" + "0" * 16, "CapEff:\t" + "0" * 16, "NoNewPrivs:\t1", "Seccomp:\t2"]:
        assert line in status, line
    assert os.sched_getscheduler(int(tid)) == os.SCHED_OTHER and os.getpriority(os.PRIO_PROCESS, int(tid)) >= 5`},
		"system calls outside the allowlist": {"", `
for name, number in {"ptrace": 101, "chroot": 161, "mount": 165, "keyctl": 250, "unshare": 272, "bpf": 321, "io_uring_setup": 425}.items():
    assert libc.syscall(number, -1, 0, 0, 0, 0, 0) == -1 and ctypes.get_errno() == errno.ENOSYS, name
for flag in (0x10000000, 0x800000):  # CLONE_NEWUSER and CLONE_UNTRACED
    assert libc.syscall(56, flag, 0, 0, 0, 0, 0) == -1 and ctypes.get_errno() == errno.EPERM
assert get_errno(socket.socket, socket.AF_PACKET, socket.SOCK_RAW) == errno.EAFNOSUPPORT`},
		"read-only root": {"", `
assert get_errno(open, "/var/task/new", "w") == errno.EROFS and get_errno(open, "/dev/new", "w") == errno.EROFS
assert get_errno(open, "/var/task/app.py", "r+") in (errno.EROFS, errno.EACCES)`},
		"no inherited descriptors or processes": {"", `
assert [name for name in os.listdir("/proc") if name.isdigit()] == [str(os.getpid())]
assert get_errno(os.kill, 1, 0) == errno.EPERM
assert len(os.listdir("/proc/self/fd")) == 5  # the standard three, the Runtime API and this listing`},
	})
}

func TestSandboxHasItsOwnNamespaces(t *testing.T) {
	t.Parallel()
	image := python.openImage(t)
	first, second := restore(t, image), restore(t, image)
	for _, kind := range []string{"user", "pid", "mnt", "ipc", "time"} {
		event := fmt.Sprintf(`return os.readlink("/proc/self/ns/%s")`, kind)
		host, err := os.Readlink("/proc/self/ns/" + kind)
		require.NoError(t, err)
		require.Len(t, map[string]bool{host: true, invoke[string](t, first, event): true, invoke[string](t, second, event): true}, 3, kind)
	}
}

func TestSandboxReachesNeitherTheHostNorAnotherSandbox(t *testing.T) {
	t.Parallel()
	hostFile := filepath.Join(t.TempDir(), "host-file")
	require.NoError(t, os.WriteFile(hostFile, nil, 0o644))
	image := python.withInit(pythonPrelude + "table = bytearray(1 << 20); table[:] = b'a' * len(table)").openImage(t)
	neighbor := restore(t, image)
	neighborPort := invoke[int](t, neighbor, `
global servers
servers = [socket.create_server(("127.0.0.1", 0)), socket.create_server("\0neighbor", family=socket.AF_UNIX)]
open("/tmp/neighbor", "w").close()
table[:] = b"b" * len(table)
return servers[0].getsockname()[1]`)

	invoke[any](t, restore(t, image), fmt.Sprintf(`
assert not os.path.exists(%[1]q) and not os.path.exists("/../.." + %[1]q)
assert os.listdir("/tmp") == [] and set(table) == {ord("a")}
assert get_errno(os.kill, %[2]d, 0) == errno.ESRCH
for port in (%[3]d, %[4]d):
    assert get_errno(socket.create_connection, ("127.0.0.1", port)) == errno.ECONNREFUSED
assert get_errno(socket.socket(socket.AF_UNIX).connect, "\0neighbor") == errno.ECONNREFUSED`,
		hostFile, neighbor.process.PID, neighborPort, startEchoServer(t)))
}

func TestResourceLimits(t *testing.T) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) {
		t.Parallel()
		result, err := tryInvoke(t.Context(), restoreWithSmallMemory(t, Config{UseCgroups: true}), `return len(b"x" * (256 << 20))`)
		require.NoError(t, err)
		require.Contains(t, string(result.Body), "out of memory: the limit is 64 MB")
	})
	t.Run("memory without cgroups", func(t *testing.T) {
		t.Parallel()
		result, err := tryInvoke(t.Context(), restoreWithSmallMemory(t, Config{}), `return len(b"x" * (1 << 30))`)
		require.NoError(t, err)
		require.Equal(t, "MemoryError", result.FunctionError)
	})
	t.Run("threads", func(t *testing.T) {
		t.Parallel()
		count := invoke[int](t, restore(t, python.withInit(pythonPrelude).openImage(t)), `
attributes = ctypes.create_string_buffer(64)
libc.pthread_attr_init(attributes); libc.pthread_attr_setstacksize(attributes, 65536)
for count in range(2000):
    if libc.pthread_create(ctypes.byref(ctypes.c_ulong()), attributes, libc.pause, None) != 0:
        break
return count`)
		require.InDelta(t, launcher.MaxProcesses, count, 4)
	})
	t.Run("tmp", func(t *testing.T) {
		t.Parallel()
		invoke[any](t, restore(t, python.withInit(pythonPrelude).openImage(t)),
			`assert get_errno(os.posix_fallocate, os.open("/tmp/large", os.O_CREAT | os.O_RDWR), 0, 513 << 20) == errno.ENOSPC`)
	})
	t.Run("log", func(t *testing.T) {
		t.Parallel()
		result, err := tryInvoke(t.Context(), restore(t, python.openImage(t)), `print("x" * (8 << 20), "end", flush=True)`)
		require.NoError(t, err)
		require.Len(t, result.LogTail, runtimeapi.LogTailBytes)
	})
}

// A cgroup that is not the sandbox's own stands for the machine.
func TestHostOutOfMemoryIsAPlatformError(t *testing.T) {
	t.Parallel()
	const hostBytes, allocate = 64 << 20, `return len(b"x" * (256 << 20))`
	fixture := python
	fixture.spec.MemoryMB = 512
	directory := fixture.snapshot(t)
	const allocateInSubprocess = `return os.fork() and os.wait()[1] or (len(b"x" * (256 << 20)), os._exit(0))`
	const exceedOwnLimitInSubprocess = `assert os.fork() and os.wait()[1] or (len(b"x" * (1 << 30)), os._exit(0))`
	for name, test := range map[string]struct{ earlierCode, code string }{
		"with cgroups":                    {"", allocate},
		"in a subprocess":                 {"", allocateInSubprocess},
		"after reaching its memory limit": {exceedOwnLimitInSubprocess, allocate},
	} {
		t.Run(name, func(t *testing.T) {
			s := restore(t, openImage(t, newManager(t, Config{UseCgroups: true}), directory))
			invoke[any](t, s, test.earlierCode)
			parent := filepath.Dir(filepath.Dir(s.cgroup.GetAttachment().Path))
			// Two of these files exist, depending on the cgroup version.
			for file, value := range map[string]int{"memory.max": hostBytes, "memory.swap.max": 0, "memory.limit_in_bytes": hostBytes, "memory.swappiness": 0} {
				if _, err := os.Stat(filepath.Join(parent, file)); err == nil {
					require.NoError(t, os.WriteFile(filepath.Join(parent, file), []byte(strconv.Itoa(value)), 0))
				}
			}
			_, err := tryInvoke(t.Context(), s, test.code)
			require.ErrorIs(t, err, errOutsideKill)
		})
	}
	t.Run("without cgroups", func(t *testing.T) {
		pool, err := cgroup.NewPool()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, pool.Close()) })
		group, err := pool.Acquire()
		require.NoError(t, err)
		require.NoError(t, group.SetMemoryLimit(hostBytes))
		s := restore(t, openImage(t, newManager(t, Config{}), directory))
		invoke[any](t, s, "")
		require.NoError(t, os.WriteFile(group.GetAttachment().Path, []byte(strconv.Itoa(s.process.PID)), 0))
		_, err = tryInvoke(t.Context(), s, allocate)
		require.ErrorIs(t, err, errOutsideKill)
	})
}

func TestFunctionThatKillsItselfHasAResult(t *testing.T) {
	t.Parallel()
	s := restore(t, openImage(t, newManager(t, Config{UseCgroups: true}), python.snapshot(t)))
	result, err := tryInvoke(t.Context(), s, "os.kill(os.getpid(), 9)")
	require.NoError(t, err)
	require.Contains(t, string(result.Body), "signal: killed")
}

func restoreWithSmallMemory(t *testing.T, config Config) *Sandbox {
	fixture := python
	fixture.spec.MemoryMB = 64
	return restore(t, openImage(t, newManager(t, config), fixture.snapshot(t)))
}
