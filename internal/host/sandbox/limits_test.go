package sandbox

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

const writeFileSource = `
def write_file(name, megabytes):
    with open(name, "wb") as file:
        for _ in range(megabytes):
            file.write(b"x" * (1 << 20))
`

func TestTemporaryFilesDoNotCountAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for name, initialization := range map[string]string{"empty": "", "with a file of the snapshot": `cache = open("/tmp/cache", "wb")`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := python.withInit(writeFileSource + initialization)
			fixture.spec.MemoryMB = 64
			s := restore(t, fixture.openImage(t))
			if initialization == "" {
				invoke[any](t, s, `write_file("/tmp/download", 100)`)
			} else {
				invoke[any](t, s, `for _ in range(100): cache.write(b"x" * (1 << 20))`)
			}
			assert.Equal(t, 30<<20, invoke[int](t, s, `return len(b"x" * (30 << 20))`))

			result, err := tryInvoke(t.Context(), s, "import signal\ndata = b'x' * (80 << 20)\nsignal.pause()")
			require.NoError(t, err)
			assert.Contains(t, string(result.Body), "out of memory: the limit is 64 MB")
		})
	}
}

// A creation that waits for another thread of the host takes up to a millisecond, so a handler that makes many files times out.
func TestOnlyTheFirstFileCreationLeavesTheListenersThread(t *testing.T) {
	t.Parallel()
	s := restore(t, python.openImage(t))
	invoke[any](t, s, `open("/tmp/first", "w").close()`)
	s.callMu.Lock() // blocks every call that another goroutine completes
	defer s.callMu.Unlock()
	assert.Equal(t, 101, invoke[int](t, s, "for index in range(100): open(f'/tmp/{index}', 'w').close()\nreturn len(os.listdir('/tmp'))"))
}

func TestSandboxThatLeaksDescriptorsIsNotReused(t *testing.T) {
	t.Parallel()
	for _, initialization := range []string{"", `[os.open("/dev/null", os.O_RDONLY) for _ in range(600)]`} {
		s := restore(t, python.withInit(initialization).openImage(t))
		for index, isReusable := 0, true; isReusable; index++ {
			result, err := tryInvoke(t.Context(), s, `[os.open("/dev/null", os.O_RDONLY) for _ in range(150)]`)
			require.NoError(t, err)
			require.Empty(t, result.FunctionError, "%s", result.Body)
			isReusable = result.Reusable
			require.True(t, isReusable || index > 0)
		}
	}
}

// The addresses exist only in the sandbox's namespace, which no packet leaves.
func TestDeniedEgressIsInTheLogOfItsInvocation(t *testing.T) {
	t.Parallel()
	s := restore(t, python.openImage(t))
	for host, expected := range map[string]string{"pay.example": `"pay.example"`, "192.0.2.9": "192.0.2.9:443", "localhost": "127.0.0.1:443"} {
		result, err := tryInvoke(t.Context(), s, "import contextlib, socket\nwith contextlib.suppress(OSError): socket.create_connection(('"+host+"', 443))")
		require.NoError(t, err)
		assert.Equal(t, "burst: egress to "+expected+" was denied: it is not in --allow-egress\n", string(result.LogTail))
	}
}

func TestCPUCountHasTheStepsOfLambda(t *testing.T) {
	t.Parallel()
	for memoryMB, expected := range map[int]int{128: 2, 3008: 2, 3009: 3, 5307: 3, 5308: 4, 7077: 5, 8845: 5, 8846: 6, 10240: 6} {
		assert.Equal(t, expected, getCPUCount(memoryMB), memoryMB)
	}
}

func TestThreadThatIsBoundToVirtualCPUsRunsOnAllOfTheHosts(t *testing.T) {
	t.Parallel()
	s := restore(t, python.openImage(t))
	invoke[any](t, s, "os.sched_setaffinity(0, os.sched_getaffinity(0))")
	for _, threadID := range s.ListThreadIDs() {
		var actual unix.CPUSet
		require.NoError(t, unix.SchedGetaffinity(threadID, &actual))
		assert.Equal(t, runtime.NumCPU(), actual.Count())
	}
}

func TestSnapshotWithoutCPUFilesSeesTheHostsCPUs(t *testing.T) {
	t.Parallel()
	directory := python.snapshot(t)
	for _, name := range []string{launcher.CPUInfoPath, launcher.StatPath, "sys"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, bundle.RootDirectory, name)))
	}
	s := restore(t, openImage(t, sharedManager, directory))
	assert.Equal(t, runtime.NumCPU(), invoke[int](t, s, "return len(os.sched_getaffinity(0))"))
}
