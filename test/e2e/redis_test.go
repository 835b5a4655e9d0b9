//go:build thirdparty

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// startRedis returns the port of a new server on the loopback interface.
func startRedis(t *testing.T) (port string) {
	port = transporttest.ReservePort(t)
	server := exec.CommandContext(t.Context(), "redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir())
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	waitForRedisReply(t, port, "PONG", "PING")
	return port
}

func waitForRedisReply(t *testing.T, port, expected string, command ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		reply, _ := exec.Command("redis-cli", append([]string{"-h", "127.0.0.1", "-p", port}, command...)...).Output()
		assert.Equal(collect, expected, strings.TrimSpace(string(reply)))
	}, waitTimeout, pollInterval)
}

func TestSeatHoldRedis(t *testing.T) {
	const function, buyerCount = "seat-hold-redis", 20
	c := startCluster(t, localcluster.Options{Hosts: 1})
	port := startRedis(t)
	deployment := client.Deployment{Function: function, Path: "../../examples/seat-hold-redis"}
	deployment.Runtime, deployment.Handler = api.RuntimePython, "app.handler"
	deployment.AllowEgress = []string{"localhost:" + port}
	deployment.Env = map[string]string{"REDIS_ADDRESS": "localhost:" + port}
	c.deploy(t, deployment)
	enqueue := func(t *testing.T, id, event string) {
		_, err := c.client.Enqueue(newContext(t), client.Request{Function: function, ID: id, Event: []byte(event)})
		require.NoError(t, err)
	}

	t.Run("one of many buyers gets the seats", func(t *testing.T) {
		const event = `{"show": "gala", "seats": ["A1", "A2"]}`
		for buyer := range buyerCount {
			enqueue(t, fmt.Sprint("buyer-", buyer), event)
		}
		var holders []string
		for buyer := range buyerCount {
			result := c.invoke(t, function, fmt.Sprint("buyer-", buyer), event)
			require.Empty(t, result.FunctionError, "%s", result.Body)
			if decodeJSON[struct{ Held bool }](t, string(result.Body)).Held {
				holders = append(holders, result.ID)
			}
		}
		require.Len(t, holders, 1)
		waitForRedisReply(t, port, holders[0], "GET", `seat:["gala", "A2"]`)
	})

	t.Run("a rerun keeps its hold", func(t *testing.T) {
		const event = `{"show": "gala", "seats": ["B1"], "work_ms": 5000}`
		enqueue(t, "interrupted", event)
		waitForRedisReply(t, port, "interrupted", "GET", `seat:["gala", "B1"]`)
		host := c.NodeNames("host")[0]
		require.NoError(t, c.Kill(t.Context(), host))
		require.NoError(t, c.Restart(t.Context(), host))

		result := c.invoke(t, function, "interrupted", event)
		assert.JSONEq(t, `{"held": true, "hold_id": "interrupted"}`, string(result.Body))
		assert.Greater(t, result.Attempt, 1)
	})
}
