package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// echoSource returns its event with a random value that tells one run from another.
const echoSource = `
import os, time, uuid

def handler(event, context):
    print("handling", context.aws_request_id)
    if event.get("raise"):
        raise ValueError(event["raise"])
    if event.get("exit"):
        os._exit(event["exit"])
    time.sleep(event.get("sleep", 0))
    return {"event": event, "id": context.aws_request_id, "run": uuid.uuid4().hex}
`

type echoResult struct {
	Event   map[string]any
	ID, Run string
}

func TestHTTPInterface(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	version := c.deployPython(t, "echo", echoSource)
	const invocations = "/v1/functions/echo/invocations"
	withID := func(id string) http.Header { return http.Header{"Idempotency-Key": {id}} }

	t.Run("a retry returns the saved result", func(t *testing.T) {
		response, body := c.sendRequest(t, http.MethodPost, invocations+"?wait=60s", withID("order/1:a+b"), `{"n": 1}`)
		require.Equal(t, http.StatusOK, response.StatusCode, body)
		require.Equal(t, "order/1:a+b", decodeJSON[echoResult](t, body).ID)
		require.Equal(t, "order/1:a+b", response.Header.Get("Burst-Invocation-Id"))
		require.Equal(t, version.Version, response.Header.Get("Burst-Version"))
		require.Contains(t, c.NodeNames(api.RoleHost), response.Header.Get("Burst-Host"))
		require.Equal(t, "1", response.Header.Get("Burst-Attempt"))
		require.Equal(t, "restore", response.Header.Get("Burst-Start"))
		for _, name := range []string{"Burst-Accept-Latency-Ms", "Burst-Start-Latency-Ms"} {
			latency, err := strconv.ParseFloat(response.Header.Get(name), 64)
			require.NoError(t, err)
			require.Positive(t, latency, name)
		}
		require.Equal(t, body, string(c.invoke(t, "echo", "order/1:a+b", `{"n": 1}`).Body))

		response, _ = c.sendRequest(t, http.MethodPost, invocations, withID("order/1:a+b"), `{"n": 2}`)
		require.Equal(t, http.StatusUnprocessableEntity, response.StatusCode)
	})

	t.Run("an accepted invocation is read at its location", func(t *testing.T) {
		response, _ := c.sendRequest(t, http.MethodPost, invocations, withID("async/1"), `{"sleep": 3}`)
		require.Equal(t, http.StatusAccepted, response.StatusCode)
		response, body := c.sendRequest(t, http.MethodGet, response.Header.Get("Location")+"?wait=60s", nil, "")
		require.Equal(t, http.StatusOK, response.StatusCode, body)
		require.Equal(t, "async/1", decodeJSON[echoResult](t, body).ID)
	})

	t.Run("a 6 MB event and result pass", func(t *testing.T) {
		padding := strings.Repeat("x", 6_000_000)
		invocation := c.invoke(t, "echo", "", `{"padding": "`+padding+`"}`)
		require.True(t, decodeJSON[echoResult](t, string(invocation.Body)).Event["padding"] == padding)
	})

	t.Run("bad requests get problem documents", func(t *testing.T) {
		description, err := c.Describe()
		require.NoError(t, err)
		for _, test := range []struct {
			method, path   string
			header         http.Header
			body           string
			expectedStatus int
			expectedDetail string
		}{
			{"POST", invocations, http.Header{"Authorization": {"Bearer wrong"}}, "{}", 401, "valid token"},
			{"GET", "/v1/status", http.Header{"Authorization": {"Bearer " + description.InvokeToken}}, "", 403, "only invoke"},
			{"POST", invocations + "?wait=soon", nil, "{}", 400, "duration"},
			{"POST", invocations, withID(strings.Repeat("i", 256)), "{}", 400, "invocation ID"},
			{"POST", "/v1/functions/a%20b/invocations", nil, "{}", 400, "function name"},
			{"POST", invocations, http.Header{"Expect": {"100-continue"}}, strings.Repeat("x", api.MaxEventBytes+1), 413, "6291456"},
			{"POST", "/v1/functions/absent/invocations", nil, "{}", 404, "not deployed"},
			{"GET", invocations + "/absent", nil, "", 404, "no invocation"},
			{"GET", "/v1/functions/echo/versions/absent", nil, "", 404, "no version"},
			{"POST", "/v1/functions/echo/versions", nil, "not multipart", 400, "multipart"},
			{"GET", "/absent", nil, "", 404, "no route"},
		} {
			response, body := c.sendRequest(t, test.method, test.path, test.header, test.body)
			require.Equal(t, test.expectedStatus, response.StatusCode, "%s: %s", test.path, body)
			require.Equal(t, "application/problem+json", response.Header.Get("Content-Type"))
			require.Contains(t, decodeJSON[api.Problem](t, body).Detail, test.expectedDetail)
		}
	})

	t.Run("a client that sends an oversized event whole reads the refusal", func(t *testing.T) {
		config := c.ClientConfig()
		request, err := http.NewRequest(http.MethodPost, config.Endpoints[0]+invocations, bytes.NewReader(make([]byte, 4*api.MaxEventBytes)))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+config.Token)
		conn, err := net.Dial("tcp", request.URL.Host)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, request.Write(conn))
		response, err := http.ReadResponse(bufio.NewReader(conn), request)
		require.NoError(t, err)
		require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
	})

	t.Run("every node exports the documented counters", func(t *testing.T) {
		description, err := c.Describe()
		require.NoError(t, err)
		for _, node := range description.Nodes {
			response, err := http.Get(node.MetricsURL)
			require.NoError(t, err)
			metrics, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			for _, name := range []string{"link_sent_bytes", "link_received_bytes", "origin_read_bytes", "chunk_hash_failures"} {
				require.Contains(t, string(metrics), "\nburst_"+name+"_total ", node.Name)
			}
		}
	})

	t.Run("a version reports its origin reads", func(t *testing.T) {
		actual, err := c.client.GetVersion(newContext(t), "echo", version.Version)
		require.NoError(t, err)
		require.Equal(t, version.StoredBytes, actual.StoredBytes)
		require.Positive(t, *actual.OriginReadBytes)
		require.Less(t, *actual.OriginReadBytes, 3*actual.StoredBytes)
	})
}

func TestFailingFunctionsGetClearErrors(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	deployment := newPythonDeployment(t, "echo", echoSource)
	deployment.TimeoutMs = 5000
	version := c.deploy(t, deployment)

	_, err := c.client.Deploy(newContext(t), newPythonDeployment(t, "echo", "import absent_module"))
	require.ErrorContains(t, err, "absent_module")

	for event, expected := range map[string]client.Invocation{
		`{"raise": "sold out"}`: {FunctionError: "ValueError", Body: []byte("sold out")},
		`{"exit": 3}`:           {FunctionError: "Runtime.ExitError", Body: []byte("3")},
		`{"sleep": 600}`:        {FunctionError: "Sandbox.Timeout", Body: []byte("timed out")},
		`not JSON`:              {FunctionError: "Runtime.UnmarshalError", Body: []byte("errorMessage")},
		`{}`:                    {Body: []byte("run")},
	} {
		invocation := c.invoke(t, "echo", "", event)
		require.Equal(t, expected.FunctionError, invocation.FunctionError, "%s: %s", event, invocation.Body)
		require.Contains(t, string(invocation.Body), string(expected.Body))
		require.Equal(t, version.Version, invocation.Version)
	}
}
