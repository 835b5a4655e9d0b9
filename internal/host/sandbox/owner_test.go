package sandbox

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// The kernel charges inotify instances to the owner of a user namespace too. Reaching that limit would harm the machine.
func TestSandboxesShareNoUserWithTheHostOrEachOther(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude).openImage(t)
	owners := map[uint32]bool{}
	for range 3 { // two of the random owners may be equal
		s := restore(t, image)
		invoke[any](t, s, "assert libc.inotify_init() >= 0")
		namespace, err := os.Open(procfile.Path(s.process.PID, "ns", "user"))
		require.NoError(t, err)
		owner, err := unix.IoctlGetUint32(int(namespace.Fd()), unix.NS_GET_OWNER_UID)
		require.NoError(t, namespace.Close())
		require.NoError(t, err)
		require.NotContains(t, []uint32{uint32(os.Geteuid()), s.HostUserID()}, owner)
		owners[owner] = true
	}
	require.Greater(t, len(owners), 1)
}
