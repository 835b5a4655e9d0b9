package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const sleepingHandler = "import time\ndef handler(seconds, context):\n    time.sleep(seconds)\n"

func hasFinding(status api.Status, fragments ...string) bool {
	return slices.ContainsFunc(status.Findings, func(finding api.Finding) bool {
		return !slices.ContainsFunc(fragments, func(fragment string) bool { return !strings.Contains(finding.Text, fragment) })
	})
}

func TestBrokenHostTakesItselfOutAndCostsNoAttempt(t *testing.T) {
	const slotCount = 2
	c := startCluster(t, localcluster.Options{Hosts: 2, Slots: slotCount})
	c.deployPython(t, "sleep", sleepingHandler)
	require.NoError(t, c.DropCaches(t.Context()))
	// The host may add a file while its directory is being removed.
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.NoError(t, os.RemoveAll(c.DataDirectory("host-0"))) }, waitTimeout, pollInterval)

	const invocationCount = 4
	for index := range invocationCount {
		// If host-0 has already taken itself out, the other host's slots are full until its first runs end.
		var err error
		require.Eventually(t, func() bool {
			_, err = c.client.Submit(newContext(t), client.Request{Function: "sleep", ID: fmt.Sprint(index), Event: []byte("2")}, 0)
			refused, isRefused := errors.AsType[*client.RefusedError](err)
			return !isRefused || index < slotCount && refused.Status == http.StatusTooManyRequests
		}, waitTimeout, pollInterval)
		require.NoError(t, err)
	}
	for index := range invocationCount {
		result := c.invoke(t, "sleep", fmt.Sprint(index), "2")
		require.Empty(t, result.FunctionError, string(result.Body))
		require.EqualValues(t, 1, result.Attempt)
	}
	status := c.waitForStatus(t, func(status api.Status) bool { return hasFinding(status, "cannot start sandboxes", "host-0") })
	require.False(t, status.FullyReplicated)

	applyFaults(t, "host-0", c.Kill, c.Restart)
	c.waitFullyReplicated(t)
}

func TestSecondProcessWithAHostsNameEndsNoEpoch(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	c.deployPython(t, "sleep", sleepingHandler)
	_, err := c.client.Submit(newContext(t), client.Request{Function: "sleep", ID: "long", Event: []byte("5")}, 0)
	require.NoError(t, err)

	host, err := c.GetNode("host-0")
	require.NoError(t, err)
	// The cluster has a loopback address of its own, and uses only higher ports.
	ip, _, _ := strings.Cut(host.HTTPAddress, ":")
	duplicate := exec.Command(host.Command[0], slices.Concat(host.Command[1:],
		[]string{"--listen", ip + ":16000", "--http-listen", ip + ":16001", "--data-dir", t.TempDir()})...)
	duplicate.Env, duplicate.Stderr = append(os.Environ(), "BURST_TOKEN="+c.ClientConfig().Token), t.Output()
	require.NoError(t, duplicate.Start())
	t.Cleanup(func() {
		require.NoError(t, duplicate.Process.Signal(syscall.SIGTERM))
		require.NoError(t, duplicate.Wait())
	})

	require.EqualValues(t, 1, c.invoke(t, "sleep", "long", "5").Attempt)
	c.waitForStatus(t, func(status api.Status) bool { return hasFinding(status, "has the same name", "host-0 at "+ip+":16000") })
}
