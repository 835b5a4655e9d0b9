package e2e

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestMaxConcurrencyBoundsPrewarmedAndIdleSandboxes(t *testing.T) {
	const maxConcurrency = 3
	cluster := startCluster(t, localcluster.Options{Hosts: 4})
	deployment := newPythonDeployment(t, "query", `import time, uuid
sandbox_id = None
def handler(event, context):
    global sandbox_id
    sandbox_id = sandbox_id or uuid.uuid4().hex
    end = time.process_time() + 0.02
    while time.process_time() < end:
        pass
    return sandbox_id`)
	deployment.MaxConcurrency = maxConcurrency
	cluster.deploy(t, deployment)
	prewarmed, err := cluster.client.Prewarm(newContext(t), "query", api.PrewarmRequest{Concurrency: 10, HoldMs: 60_000})
	require.NoError(t, err)
	require.EqualValues(t, maxConcurrency, prewarmed.Sandboxes)

	var mu sync.Mutex
	var clients sync.WaitGroup
	sandboxIDs := map[string]bool{}
	for range maxConcurrency {
		clients.Go(func() {
			for range 30 {
				result := cluster.invoke(t, "query", "", "{}")
				mu.Lock()
				sandboxIDs[string(result.Body)] = true
				mu.Unlock()
			}
		})
	}
	clients.Wait()
	require.LessOrEqual(t, len(sandboxIDs), maxConcurrency)
}
