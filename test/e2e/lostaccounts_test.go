package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// findName returns the first of prefix-0, prefix-1 and so on that isExpected accepts.
func findName(prefix string, isExpected func(name string) bool) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, "-", index); isExpected(name) {
			return name
		}
	}
}

// The lost shard owns the cap, whose only permit a run of the other shard holds.
func TestShardThatStartsAgainKeepsTheCapAndTheFence(t *testing.T) {
	const shardCount, keptShard, lostShard = 2, 1, 2
	c, runs := startCluster(t, localcluster.Options{Stores: 6, Hosts: 2, NodeFlags: []string{"--shards", "2"}}), startRunCounter(t)
	function := findName("shop", func(name string) bool { return router.SelectShard(name, "", shardCount) == lostShard })
	findID := func(prefix string, shard uint32) string {
		return findName(prefix, func(id string) bool { return router.SelectShard(function, id, shardCount) == shard })
	}
	deployment := runs.newDeployment(t, function)
	deployment.MaxConcurrency = 1
	c.deploy(t, deployment)
	c.waitUntilStored(t, function)
	runCommand(t, c.newCommand(t, "token", "create", "--scope", "invoke", "--function", function))
	blockedID, laterID := findID("blocked", keptShard), findID("later", lostShard)
	c.enqueue(t, function, blockedID, 0)
	runs.waitForCount(t, blockedID)
	c.waitFullyReplicated(t)

	c.wipeTogether(t, "store-3", "store-4", "store-5")
	c.acceptListedLoss(t, "[a-z ]*2")
	var statusCode int
	require.Eventually(t, func() bool {
		var body string
		statusCode, body = c.sendOnce(t, http.MethodPost, "/v1/functions/"+function+"/invocations", laterID)
		return statusCode < http.StatusBadRequest || strings.Contains(body, "concurrency")
	}, waitTimeout, pollInterval)
	assert.Equal(t, http.StatusTooManyRequests, statusCode)

	_, routes, _ := c.connectAsNode(t)
	verdict, err := router.CallMethod(newContext(t), routes, lostShard, wire.NewFencesClient, wire.FencesClient.ConsultFence, &wire.ConsultFenceRequest{Shard: lostShard})
	require.NoError(t, err)
	assert.Positive(t, verdict.TokenRevision, "the shard would confirm a list of tokens from before the last change")

	require.NoError(t, c.client.Cancel(newContext(t), function, blockedID))
	require.Empty(t, c.invoke(t, function, laterID, "{}").FunctionError)
}

func TestInvocationWhoseEventIsLostSavesAnErrorAndReturnsItsPermit(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 1, Hosts: 1, NodeFlags: []string{"--shards", "2"}})
	deployment := newPythonDeployment(t, "orders", echoSource)
	deployment.MaxConcurrency = 1
	c.deploy(t, deployment)
	require.NoError(t, c.client.SetPaused(newContext(t), "orders", true))
	_, err := c.client.Enqueue(newContext(t), client.Request{Function: "orders", ID: "large", Event: fmt.Appendf(nil, `"%0300000d"`, 0), IsQueued: true})
	require.NoError(t, err)
	c.enqueue(t, "orders", "small", 0)
	files, err := filepath.Glob(filepath.Join(c.DataDirectory("store-0"), "raft", "payloads", "*", "*"))
	require.NoError(t, err)
	require.Len(t, files, 1)
	require.NoError(t, os.Remove(files[0]))

	require.NoError(t, c.client.SetPaused(newContext(t), "orders", false))
	require.Empty(t, c.waitForInvocation(t, "orders", "small").FunctionError)
	failed := c.waitForInvocation(t, "orders", "large")
	require.Equal(t, api.ErrorAttemptsExhausted, failed.FunctionError)
	require.Contains(t, string(failed.Body), "every replica has lost")
}
