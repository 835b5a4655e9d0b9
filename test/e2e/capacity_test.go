package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// submitAtOnce returns the IDs that were accepted. It repeats a request whose outcome is unknown.
func (c *testCluster) submitAtOnce(t *testing.T, function, idPrefix, event string, count int) (acceptedIDs []string) {
	var mu sync.Mutex
	var clients sync.WaitGroup
	for index := range count {
		clients.Go(func() {
			for id, ctx := fmt.Sprint(idPrefix, index), newContext(t); ; time.Sleep(pollInterval) {
				_, err := c.client.Submit(ctx, client.Request{Function: function, ID: id, Event: []byte(event)}, 0)
				refusal, isRefused := errors.AsType[*client.RefusedError](err)
				if isRefused && refusal.Status == http.StatusServiceUnavailable {
					continue
				}
				if isRefused {
					t.Logf("%s %s: %v", function, id, err)
				} else if assert.NoError(t, err) {
					mu.Lock()
					defer mu.Unlock()
					acceptedIDs = append(acceptedIDs, id)
				}
				return
			}
		})
	}
	clients.Wait()
	return acceptedIDs
}

// restartWithMemoryLimit runs a host in a cgroup of its own until the test ends.
func (c *testCluster) restartWithMemoryLimit(t *testing.T, name string, limitBytes int64) {
	pool, err := cgroup.NewPool()
	require.NoError(t, err)
	group, err := pool.Acquire()
	require.NoError(t, err)
	require.NoError(t, group.SetMemoryLimit(limitBytes))
	node, err := c.GetNode(name)
	require.NoError(t, err)
	applyFaults(t, name, c.Stop)
	c.waitUntilUnlisted(t, name)
	host := exec.Command("sh", slices.Concat([]string{"-c", `echo 0 > "$0" && exec "$@"`, group.GetAttachment().Path}, node.Command)...)
	host.Env, host.Stderr = append(os.Environ(), "BURST_TOKEN="+c.ClientConfig().Token), t.Output()
	require.NoError(t, host.Start())
	t.Cleanup(func() {
		assert.NoError(t, host.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, host.Wait())
		group.Release()
		assert.EventuallyWithT(t, func(collect *assert.CollectT) { assert.NoError(collect, pool.Close()) }, waitTimeout, pollInterval)
	})
	c.waitForStatus(t, func(status api.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == name && node.HasSession })
	})
}

func TestHostRunsNoMoreInvocationsThanItsMemoryHolds(t *testing.T) {
	const invocationCount = 16
	c := startCluster(t, localcluster.Options{Hosts: 1})
	deployment := newPythonDeployment(t, "large", "import time\ndef handler(seconds, context):\n    data = b'x' * (200 << 20)\n    time.sleep(seconds)\n")
	deployment.MemoryMB = 256
	c.deploy(t, deployment)
	c.restartWithMemoryLimit(t, "host-0", 1280<<20)

	// The first invocations arrive before anything is known of the function but its limit.
	for _, wave := range []string{"unmeasured-", "measured-"} {
		acceptedIDs := c.submitAtOnce(t, "large", wave, "1", invocationCount)
		t.Log(wave, len(acceptedIDs))
		for _, id := range acceptedIDs {
			result := c.invoke(t, "large", id, "1")
			require.Empty(t, result.FunctionError, string(result.Body))
			require.EqualValues(t, 1, result.Attempt, "the kernel has killed a sandbox")
		}
	}
	for index := range 5 {
		_, err := c.client.Enqueue(newContext(t), client.Request{Function: "large", ID: fmt.Sprint(index), Event: []byte("20")})
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		_, err := c.client.Submit(t.Context(), client.Request{Function: "large", Event: []byte("20")}, 0)
		refusal, isRefused := errors.AsType[*client.RefusedError](err)
		return isRefused && strings.Contains(refusal.Error(), "memory")
	}, 10*time.Second, pollInterval)
}

func TestReservedConcurrencyIsKeptFromOtherFunctions(t *testing.T) {
	const slots, reservedCount = 4, 3
	c := startCluster(t, localcluster.Options{Hosts: 2, Slots: slots})
	deployment := newPythonDeployment(t, "checkout", sleepingHandler)
	deployment.ReservedConcurrency = reservedCount
	c.deploy(t, deployment)
	c.deployPython(t, "search", sleepingHandler)
	countBusy := func(status api.Status) (count int) {
		for _, node := range status.Nodes {
			count += int(node.BusyCount)
		}
		return count
	}

	for range 2*slots - reservedCount {
		_, err := c.client.Enqueue(newContext(t), client.Request{Function: "search", Event: []byte("25")})
		require.NoError(t, err)
	}
	c.submitAtOnce(t, "search", "", "25", 20)
	c.waitForStatus(t, func(status api.Status) bool { return countBusy(status) == 2*slots-reservedCount })
	for range reservedCount {
		require.Empty(t, c.invoke(t, "checkout", "", "0").FunctionError)
	}
	require.Len(t, c.submitAtOnce(t, "checkout", "", "25", reservedCount), reservedCount)
}
