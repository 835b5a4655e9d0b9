package network

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/osthread"
)

// Without Fast Open, a race in Linux resets a rare egress connection.
func TestNamespaceGetsItsSettingsIfProcSysIsReadOnly(t *testing.T) {
	var actual []byte
	require.NoError(t, osthread.RunDisposable(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWNET); err != nil {
			return err
		}
		if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		mountErr := errors.Join(unix.Mount("/proc/sys", "/proc/sys", "", unix.MS_BIND, ""), unix.Mount("", "/proc/sys", "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
		writeIPv4Setting("tcp_fastopen", "3")
		actual, err = os.ReadFile("/proc/sys/net/ipv4/tcp_fastopen")
		return errors.Join(mountErr, err)
	}))
	require.Equal(t, "3\n", string(actual))
}
