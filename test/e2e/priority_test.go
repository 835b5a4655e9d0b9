package e2e

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// A positive nice value would make the timeouts of poll and epoll_wait five times less exact.
func TestFunctionKeepsTheNiceValueOfTheClustersParent(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	c.deployPython(t, "nice", "import os\ndef handler(event, context): return os.nice(0)")
	require.Equal(t, strconv.Itoa(launcher.GetNice()), string(c.invoke(t, "nice", "first", "{}").Body))
}
