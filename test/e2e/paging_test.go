package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// scanSource reads one byte of each page of 128 MiB, which takes about 50 ms once they are in the page cache.
const scanSource = `
import mmap
PAGE_COUNT = 32768
pages = mmap.mmap(-1, PAGE_COUNT * 4096, flags=mmap.MAP_PRIVATE)
for index in range(PAGE_COUNT):
    pages[index * 4096 : index * 4096 + 4] = (2 * index + 1).to_bytes(4, "little")
def handler(event, context):
    return sum(pages[index * event["stride"] % PAGE_COUNT * 4096] & 1 for index in range(PAGE_COUNT))
`

func TestPagingDoesNotCountAgainstTheTimeout(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	for _, stride := range []int{1, 4099} {
		function := fmt.Sprint("scan-", stride)
		deployment := newPythonDeployment(t, function, scanSource)
		deployment.NoReuse, deployment.TimeoutMs = true, 1000
		cluster.deploy(t, deployment)
		for range 2 {
			require.Equal(t, "32768", string(cluster.invoke(t, function, "", fmt.Sprintf(`{"stride": %d}`, stride)).Body))
		}
	}
}

// largeReplySource makes calls whose reply could exceed one page, and returns the name of each error.
const largeReplySource = `
import ctypes, errno
libc = ctypes.CDLL(None, use_errno=True)
def handler(event, context):
    buffer, path = ctypes.create_string_buffer(65536), b"/var/task/app.py"
    calls = [
        lambda: libc.listxattr(path, buffer, len(buffer)),
        lambda: libc.getxattr(path, b"user.name", buffer, len(buffer)),
    ]
    return [call() < 0 and errno.errorcode[ctypes.get_errno()] for call in calls]
`

func TestFileSystemCallsWithLargeBuffersReturn(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	cluster.deployPython(t, "attributes", largeReplySource)
	require.JSONEq(t, `["ENOTSUP", "ENOTSUP"]`, string(cluster.invoke(t, "attributes", "", "{}").Body))
}
