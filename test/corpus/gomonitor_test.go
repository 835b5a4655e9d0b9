package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

func TestMonitorThreadOfAGoCopyHasMoreTimerSlack(t *testing.T) {
	t.Parallel()
	restored := golang.newFunction(t, "cache").takeSnapshot()()
	restored.call("0")
	var slacks []string
	for _, threadID := range restored.ListThreadIDs() {
		slack, err := procfile.Read(procfile.Path(threadID, "timerslack_ns"))
		require.NoError(t, err)
		slacks = append(slacks, slack)
	}
	require.Contains(t, slacks, "500000\n")
	require.Contains(t, slacks, "50000\n", "the other threads keep the default")
}
