package node

import (
	"os"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestSetNiceChangesEveryThread(t *testing.T) {
	const expectedNice = -3
	require.NoError(t, setNice(expectedNice))
	threads, err := procfs.AllThreads(os.Getpid())
	require.NoError(t, err)
	require.Greater(t, len(threads), 1)
	for _, thread := range threads {
		stat, err := thread.Stat()
		require.NoError(t, err)
		require.Equal(t, expectedNice, stat.Nice, "thread %d", thread.PID)
	}
}
