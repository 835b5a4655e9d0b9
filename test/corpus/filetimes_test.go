package corpus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

// fileTimeMargin is twice the coarsest resolution of file times.
const fileTimeMargin = 20 * time.Millisecond

// This is a limit of docs/snapshots.md.
func TestFilesThatPrecedeTheSnapshotKeepTheirTimesUnlessEachSandboxInitializes(t *testing.T) {
	t.Parallel()
	const source = `
import os
os.mkdir("/tmp/directory")
open("/tmp/directory/file", "w").close()
def read_times(): return [os.stat(path).st_mtime_ns for path in ["/var/task", "/tmp/directory", "/tmp/directory/file"]]
initial_times = read_times()
def handler(event, context): return [initial_times, read_times()]`
	for _, mode := range []barrier.Mode{barrier.Full, barrier.Exec} {
		f := python.newInlineFunction(t, ".py", source)
		f.spec.Mode = mode
		restore := f.takeSnapshot()
		first := decodeJSON[[2][3]int64](t, restore().call("0"))
		time.Sleep(fileTimeMargin)
		second := decodeJSON[[2][3]int64](t, restore().call("0"))
		require.Equal(t, first[0], first[1], mode)
		require.Equal(t, second[0], second[1], mode)
		if mode == barrier.Full {
			require.Equal(t, first, second)
		} else {
			require.Greater(t, second[1][2], first[1][2])
		}
	}
}
