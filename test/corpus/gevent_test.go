//go:build thirdparty

package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

// The task cannot finish before the event loop has run, which is when gevent looks at the process ID.
func TestGeventThreadPoolsKeepTheirTasksInACopy(t *testing.T) {
	t.Parallel()
	options := bundle.Options{Runtime: bundle.RuntimePython, Handler: "use_numpy.handler", Interpreter: "/usr/bin/python3"}
	restore := newSuite(options, copyPaths(listDebianPackages("gevent", "greenlet", "zope", "pkg_resources")...)).newInlineFunction(t, ".py", `
from gevent import monkey; monkey.patch_all()
import gevent, gevent.threadpool
pools = [gevent.get_hub().threadpool, gevent.threadpool.ThreadPool(1)]
pools[0].maxsize = 1
lock = monkey.get_original("_thread", "allocate_lock")()
def wait_for_lock():
    with lock: return "done"
for pool in pools:
    pool.apply(wait_for_lock)
def handler(event, context):
    with lock:
        tasks = [pool.spawn(wait_for_lock) for pool in pools]
        for _ in range(3): gevent.idle()
        counts = [len(pool) for pool in pools]
    return counts == [1, 1] and [task.get() for task in tasks]`).takeSnapshot()
	require.JSONEq(t, `["done", "done"]`, restore().call("0"))
}
