package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// requestLoopSource repeats one step, which sends the host a request, for eight seconds, not counting waits for a CPU.
const requestLoopSource = `
import ctypes, itertools, mmap, os, time
pages = mmap.mmap(-1, 4096 * 4096, flags=mmap.MAP_PRIVATE)
pages.write(os.urandom(len(pages)))
libc, source = ctypes.CDLL(None), os.open(__file__, os.O_RDONLY)
def read_discarded_page(index):
    os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
    os.pread(source, 1, 0)
steps = {
    "sleep": lambda index: time.sleep(0.01),
    "compute": lambda index: sum(range(10000)),
    "absent name": lambda index: os.path.exists(f"/var/task/{os.getpid()}-{index}"),
    "absent name and sleep": lambda index: (os.path.exists(f"/var/task/{os.getpid()}-{index}"), time.sleep(0.01)),
    "forced attributes": lambda index: libc.statx(source, b"", 0x3000, 0x7FF, ctypes.create_string_buffer(256)),
    "discarded page": read_discarded_page,
    "new page and sleep": lambda index: (pages[index * 1021 % 4096 * 4096], time.sleep(0.015)),
}
def read_queue_seconds():
    with open("/proc/thread-self/schedstat") as times:
        return int(times.read().split()[1]) / 1e9
def handler(event, context):
    deadline, initial_queue_seconds = time.monotonic() + 8, read_queue_seconds()
    for index in itertools.count():
        steps[event](index)
        if time.monotonic() > deadline and time.monotonic() > deadline + read_queue_seconds() - initial_queue_seconds:
            return "outlived the timeout"
`

// The invocations overlap, so each also runs during the others' requests.
func TestRequestsOfAHandlerExtendNoTimeout(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	deployment := newPythonDeployment(t, "requests", requestLoopSource)
	deployment.TimeoutMs = 1000
	cluster.deploy(t, deployment)
	var group sync.WaitGroup
	for _, step := range []string{"sleep", "compute", "absent name", "absent name and sleep", "forced attributes", "discarded page", "new page and sleep"} {
		group.Go(func() {
			result := cluster.invoke(t, "requests", "", fmt.Sprintf("%q", step))
			assert.Equal(t, runtimeapi.ErrorTypeTimeout, result.FunctionError, "%s: %s", step, result.Body)
		})
	}
	group.Wait()
}
