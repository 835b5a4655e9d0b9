package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// runCounter counts the runs of each invocation. A run whose ID contains "blocked" stays in its request.
type runCounter struct {
	idCounter
	server *httptest.Server
}

func startRunCounter(t *testing.T) *runCounter {
	r := &runCounter{}
	r.server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if r.add(request.URL.Path[1:]); strings.Contains(request.URL.Path, "blocked") {
			<-request.Context().Done()
			r.add("ended" + request.URL.Path)
		}
	}))
	t.Cleanup(func() {
		r.server.CloseClientConnections()
		r.server.Close()
	})
	return r
}

func (r *runCounter) newDeployment(t *testing.T, function string) client.Deployment {
	deployment := newPythonDeployment(t, function, `import os, socket
def handler(event, context):
    with socket.socket() as connection:
        connection.connect(("127.0.0.1", int(os.environ["PORT"])))
        connection.sendall(f"GET /{context.aws_request_id} HTTP/1.0\r\n\r\n".encode())
        connection.recv(100)
    return {"statusCode": 200, "body": context.aws_request_id}`)
	address := r.server.Listener.Addr().String()
	deployment.Env, deployment.AllowEgress = map[string]string{"PORT": address[strings.LastIndex(address, ":")+1:]}, []string{address}
	deployment.TimeoutMs = uint32(api.MaxTimeout.Milliseconds())
	return deployment
}

func (r *runCounter) waitForCount(t *testing.T, id string) {
	require.Eventually(t, func() bool { return r.get(id) > 0 }, waitTimeout, pollInterval, id)
}

func (c *testCluster) enqueue(t *testing.T, function, id string, delay time.Duration) *client.Invocation {
	t.Helper()
	invocation, err := c.client.Enqueue(newContext(t), client.Request{Function: function, ID: id, Event: []byte("{}"), IsQueued: true, Delay: delay})
	require.NoError(t, err)
	return invocation
}

func (c *testCluster) restartStores(t *testing.T) {
	for _, store := range c.NodeNames(api.RoleStore) {
		require.NoError(t, c.Kill(t.Context(), store))
	}
	var restarts sync.WaitGroup
	for _, store := range c.NodeNames(api.RoleStore) {
		restarts.Go(func() { assert.NoError(t, c.Restart(newContext(t), store)) })
	}
	restarts.Wait()
}

func TestQueue(t *testing.T) {
	cluster, runs := startCluster(t, localcluster.Options{Hosts: 1, Slots: 2}), startRunCounter(t)
	run := func(t *testing.T, arguments string) string {
		return runCommand(t, cluster.newCommand(t, strings.Fields(arguments)...))
	}
	deployment := runs.newDeployment(t, "mail")
	deployment.URL = api.URLPublic
	cluster.deploy(t, deployment)
	getError := func(t *testing.T, id string) string { return cluster.waitForInvocation(t, "mail", id).FunctionError }

	t.Run("a pause holds events, which then run on the version of that time", func(t *testing.T) {
		run(t, "pause mail")
		for index := range 30 {
			header := http.Header{"X-Amz-Invocation-Type": {"Event"}, "X-Amz-Durable-Execution-Name": {fmt.Sprint("event-", index)}}
			require.Eventually(t, func() bool {
				response, _ := cluster.sendRequest(t, http.MethodPost, "/2015-03-31/functions/mail/invocations", header, `"`+strings.Repeat("x", index*3000)+`"`)
				return response.StatusCode == http.StatusAccepted && response.Header.Get(api.HeaderVersion) == ""
			}, waitTimeout, pollInterval)
		}
		response, body := cluster.sendRequest(t, http.MethodPost, "/v1/functions/mail/invocations", nil, "{}")
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
		require.Contains(t, body, "paused")
		response, _ = cluster.sendRequest(t, http.MethodPost, "/v1/functions/mail/invocations", http.Header{api.HeaderIdempotencyKey: {"event-1"}}, "[]")
		require.Equal(t, http.StatusUnprocessableEntity, response.StatusCode)
		require.Len(t, decodeJSON[[]api.InvocationSummary](t, run(t, "invocations mail --json")), 30)
		run(t, "cancel mail event-0")

		fixed := decodeJSON[api.Version](t, run(t, "update mail --env FIXED=1 --json"))
		require.Zero(t, runs.get("event-1"))
		run(t, "resume mail")
		for index := 1; index < 30; index++ {
			require.Equal(t, fixed.Version, cluster.waitForInvocation(t, "mail", fmt.Sprint("event-", index)).Version)
		}
		require.Equal(t, api.ErrorCancelled, getError(t, "event-0"))
		require.Zero(t, runs.get("event-0"))
		require.ErrorContains(t, cluster.client.Cancel(newContext(t), "mail", "event-1"), "has finished already")
	})

	t.Run("the Event of a handler waits in the same queue", func(t *testing.T) {
		sender := newPythonDeployment(t, "shop", `import os, urllib.request
def handler(event, context):
    headers = {"X-Amz-Invocation-Type": "Event", "X-Amz-Durable-Execution-Name": event}
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/mail/invocations"
    return urllib.request.urlopen(urllib.request.Request(url, b"{}", headers)).status`)
		sender.AllowInvoke = []string{"mail"}
		cluster.deploy(t, sender)
		run(t, "pause mail")
		require.Equal(t, "202", strings.TrimSpace(run(t, `invoke shop --data "ticket"`)))
		fixed := decodeJSON[api.Version](t, run(t, "update mail --env FIXED=2 --json"))
		run(t, "resume mail")
		require.Equal(t, fixed.Version, cluster.waitForInvocation(t, "mail", "ticket").Version)
	})

	t.Run("an event expires and is replayed", func(t *testing.T) {
		run(t, "pause mail")
		run(t, "update mail --max-queue-age 50ms")
		cluster.enqueue(t, "mail", "old", 0)
		require.Equal(t, api.ErrorExpired, getError(t, "old"))
		run(t, "update mail --max-queue-age 1h")
		replayID := decodeJSON[[]struct{ ID string }](t, run(t, "replay mail old --json"))[0].ID
		run(t, "resume mail")
		require.Empty(t, getError(t, replayID))
		require.Zero(t, runs.get("old"))
	})

	t.Run("a failure is listed by its own time, and a cancelled event is replayed on request at its due time", func(t *testing.T) {
		cluster.deploy(t, runs.newDeployment(t, "release-hold"))
		cluster.enqueue(t, "release-hold", "hold", time.Hour)
		acceptanceTime := time.Now()
		time.Sleep(time.Second) // The period below must begin after the arrival, whatever the time that a request takes.
		run(t, "cancel release-hold hold")
		require.Eventually(t, func() bool {
			period := time.Since(acceptanceTime) - time.Second/2
			return strings.Contains(run(t, "invocations release-hold --failed --since "+period.String()), api.ErrorCancelled)
		}, waitTimeout, pollInterval)
		require.Empty(t, decodeJSON[[]struct{ ID string }](t, run(t, "replay release-hold --failed --json")))
		replayID := decodeJSON[[]struct{ ID string }](t, run(t, "replay release-hold --cancelled --json"))[0].ID
		run(t, "update release-hold --max-concurrency 1") // An event that is due would then end before the next one starts.
		cluster.enqueue(t, "release-hold", "next", 0)
		require.Empty(t, cluster.waitForInvocation(t, "release-hold", "next").FunctionError)
		require.Zero(t, runs.get(replayID))
	})

	t.Run("the quota refuses, and a cancellation frees it", func(t *testing.T) {
		run(t, "update mail --queue-quota 1")
		acceptedCount := 0
		for range 40 {
			response, body := cluster.sendRequest(t, http.MethodPost, "/v1/functions/mail/invocations?queue=true&delay=168h", nil, "{}")
			if response.StatusCode == http.StatusAccepted {
				acceptedCount++
			} else {
				require.Contains(t, body, "--queue-quota")
			}
		}
		require.LessOrEqual(t, acceptedCount, 12, "each shard takes one")
		require.GreaterOrEqual(t, decodeJSON[api.CancelResult](t, run(t, "cancel mail --queued --json")).CancelledCount, int64(acceptedCount))
		cluster.enqueue(t, "mail", "after-quota", 0)
		require.Empty(t, getError(t, "after-quota"))
		run(t, "update mail --queue-quota 1GB")
		for _, query := range []string{"queue=maybe", "delay=1s", "queue=true&delay=169h", "queue=true&delay=-1s"} {
			response, _ := cluster.sendRequest(t, http.MethodPost, "/v1/functions/mail/invocations?"+query, nil, "{}")
			require.Equal(t, http.StatusBadRequest, response.StatusCode, query)
		}
	})

	t.Run("requests beyond capacity wait or time out, and a cancellation ends a run", func(t *testing.T) {
		run(t, "update mail --queue-timeout 10m")
		for _, id := range []string{"blocked-1", "blocked-2", "withdrawn"} {
			_, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "mail", ID: id, Event: []byte("{}")})
			require.NoError(t, err)
			if id != "withdrawn" {
				runs.waitForCount(t, id)
			}
		}
		run(t, "cancel mail withdrawn")
		run(t, "update mail --queue-timeout 100ms")
		request, err := http.NewRequestWithContext(newContext(t), http.MethodGet, cluster.ClientConfig().Endpoints[0]+"/fn/mail/", nil)
		require.NoError(t, err)
		request.Header.Set(api.HeaderIdempotencyKey, "late")
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			response, err := http.DefaultClient.Do(request)
			require.NoError(collect, err)
			require.NoError(collect, response.Body.Close())
			require.Equal(collect, api.ErrorQueueTimeout, response.Header.Get(api.HeaderFunctionError))
			require.Equal(collect, http.StatusServiceUnavailable, response.StatusCode)
		}, waitTimeout, pollInterval)

		run(t, "update mail --queue-timeout 10m")
		waiting, err := cluster.client.Enqueue(newContext(t), client.Request{Function: "mail", ID: "waiting", Event: []byte("{}")})
		require.NoError(t, err)
		require.Empty(t, waiting.Version)
		request.Header.Set(api.HeaderIdempotencyKey, "anonymous")
		var anonymous sync.WaitGroup
		anonymous.Go(func() {
			assert.EventuallyWithT(t, func(collect *assert.CollectT) {
				response, err := http.DefaultClient.Do(request)
				require.NoError(collect, err)
				require.NoError(collect, response.Body.Close())
				require.Equal(collect, api.ErrorCancelled, response.Header.Get(api.HeaderFunctionError))
				require.Equal(collect, http.StatusServiceUnavailable, response.StatusCode)
			}, waitTimeout, pollInterval)
		})
		require.Eventually(t, func() bool { return strings.Contains(run(t, "invocations mail --json"), "url:anonymous") }, waitTimeout, pollInterval)
		run(t, "update mail --url token")
		anonymous.Wait()
		run(t, "cancel mail blocked-1")
		runs.waitForCount(t, "ended/blocked-1")
		require.Empty(t, getError(t, "waiting"))
		run(t, "cancel mail --all")
		require.Equal(t, api.ErrorCancelled, getError(t, "blocked-2"))
		require.Zero(t, runs.get("withdrawn")+runs.get("url:late")+runs.get("url:anonymous"))
	})

	t.Run("a schedule and delays outlast a restart, a backup has the queue, and a deletion cancels it", func(t *testing.T) {
		runCommand(t, cluster.newCommand(t, "update", "mail", "--schedule", "* * * * * *"))
		first := time.Now().Add(2 * time.Second).Truncate(time.Second)
		cluster.enqueue(t, "mail", "soon", time.Second)
		cluster.enqueue(t, "mail", "tomorrow", 24*time.Hour)
		cluster.restartStores(t)
		for due, last := first, time.Now().Add(time.Second); !due.After(last) || due.Equal(first); due = due.Add(time.Second) {
			id := api.FormatScheduledID(due)
			require.Equal(t, cluster.waitForInvocation(t, "mail", id).Attempt, runs.get(id), id)
		}
		require.Empty(t, getError(t, "soon"))

		path := filepath.Join(t.TempDir(), "backup")
		run(t, "backup "+path)
		cluster.restoreBackup(t, path)
		run(t, "delete mail")
		require.Equal(t, api.ErrorCancelled, getError(t, "tomorrow"))
		require.Zero(t, runs.get("tomorrow"))
	})
}
