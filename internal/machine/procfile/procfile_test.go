package procfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestInterruptedReadIsRepeated(t *testing.T) {
	const path = "/proc/self/cmdline"
	callCount := 0
	actual, err := readAll(path, func(descriptor int, buffer []byte) (int, error) {
		if callCount++; callCount%2 == 1 {
			return -1, unix.EINTR
		}
		return unix.Read(descriptor, buffer[:4])
	})
	require.NoError(t, err)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
