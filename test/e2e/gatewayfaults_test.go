package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// sendRawRequest returns once the request is in the socket. Its connection ends with the response.
func sendRawRequest(t *testing.T, endpoint, token, method, path, body string) (readResponse func() string) {
	socket, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(2*time.Minute)))
	_, err = fmt.Fprintf(socket, "%s %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", method, path, token, len(body), body)
	require.NoError(t, err)
	return func() string {
		response, _ := io.ReadAll(socket) // A reset leaves the response empty.
		return string(response)
	}
}

func TestDrainedGatewayAnswersEveryRequestBeforeItStops(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 2})
	// Each handler runs until the test closes the channel that it has sent.
	runs := make(chan chan struct{})
	witness := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		release := make(chan struct{})
		runs <- release
		select {
		case <-release:
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(witness.CloseClientConnections)
	deployment := newPythonDeployment(t, "shop", fmt.Sprintf(`
from urllib.request import urlopen
def handler(event, context):
    if event.get("body"):
        urlopen(%q)
    return "paid"`, witness.URL))
	deployment.URL, deployment.AllowEgress, deployment.TimeoutMs = api.URLPublic, []string{witness.Listener.Addr().String()}, 120_000
	cluster.deploy(t, deployment)
	name, endpoint := cluster.NodeNames(api.RoleGateway)[0], cluster.ClientConfig().Endpoints[0]
	startOrder := func() (release chan struct{}, response chan string) {
		for response = make(chan string, 1); ; {
			readResponse := sendRawRequest(t, endpoint, "", http.MethodPost, "/fn/shop/", "seat=A1")
			go func() { response <- readResponse() }()
			select {
			case release = <-runs:
				return release, response
			case refusal := <-response: // A busy machine can cause one at any time.
				require.Regexp(t, `^HTTP/1.0 (429|503) `, refusal)
			}
		}
	}

	releaseEarlier, earlier := startOrder()
	drain := cluster.newCommand(t, "drain", name)
	require.NoError(t, drain.Start())
	cluster.waitForStatus(t, func(status api.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return strings.Contains(node.RemainingWork, "serves 1 requests") })
	})
	releaseLater, later := startOrder()
	close(releaseEarlier)
	require.NoError(t, drain.Wait())
	require.Contains(t, <-earlier, "paid")

	stopped := make(chan error, 1)
	go func() { stopped <- cluster.Stop(t.Context(), name) }()
	address, err := url.Parse(endpoint)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		socket, err := net.Dial("tcp", address.Host)
		return err != nil || socket.Close() != nil
	}, time.Minute, pollInterval)
	close(releaseLater)
	require.Contains(t, <-later, "paid")
	require.NoError(t, <-stopped)
}

func TestChangeWithoutAnIDInAPausedGatewayUndoesNoLaterOne(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 2})
	cluster.deployPython(t, "shop", constantSource)
	name, config := cluster.NodeNames(api.RoleGateway)[0], cluster.ClientConfig()
	other, err := client.New(client.Config{Endpoints: config.Endpoints[1:], Token: config.Token})
	require.NoError(t, err)
	defer other.Close()

	require.NoError(t, cluster.Pause(t.Context(), name))
	time.Sleep(500 * time.Millisecond) // longer than a pause that a gateway overlooks, and shorter than its lease
	readResponse := sendRawRequest(t, config.Endpoints[0], config.Token, http.MethodPatch, "/v1/functions/shop", `{"config": {"max_concurrency": 1}}`)
	_, err = other.Update(newContext(t), "shop", api.UpdateRequest{Config: map[string]any{"max_concurrency": 2}})
	require.NoError(t, err)
	require.NoError(t, cluster.Resume(t.Context(), name))
	require.Regexp(t, `^HTTP/1.0 (409|503)`, readResponse())
	versions, err := other.ListVersions(newContext(t), "shop")
	require.NoError(t, err)
	require.EqualValues(t, 2, versions[0].Config.MaxConcurrency)

	require.NoError(t, cluster.Pause(t.Context(), name))
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, cluster.Resume(t.Context(), name))
	for limit := range 3 { // These were sent after the pause, each after the answer to the one before.
		response, body := cluster.sendRequest(t, http.MethodPatch, "/v1/functions/shop", nil, fmt.Sprintf(`{"config": {"max_concurrency": %d}}`, limit))
		require.Equal(t, http.StatusCreated, response.StatusCode, body)
	}
}

func TestDeployWaitsForTheFirstHost(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	cluster.deployPython(t, "shop", constantSource)
	name, config := cluster.NodeNames(api.RoleHost)[0], cluster.ClientConfig()
	require.NoError(t, cluster.Kill(t.Context(), name))
	cluster.waitForStatus(t, func(status api.Status) bool { return len(status.AbsentNodes) > 0 })
	startTime := time.Now()
	response := sendRawRequest(t, config.Endpoints[0], config.Token, http.MethodPatch, "/v1/functions/shop", `{"config": {"memory_mb": 200}}`)()
	require.Contains(t, response, "no host is available")
	require.GreaterOrEqual(t, time.Since(startTime), 5*time.Second)
}

func TestRepeatedDrainWaitsForAnUnreachableGateway(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 2, Stores: 1, Schedulers: 1})
	name, config := cluster.NodeNames(api.RoleGateway)[0], cluster.ClientConfig()
	deployment := newPythonDeployment(t, "shop", "import time\ndef handler(event, context):\n    time.sleep(600)\n")
	deployment.TimeoutMs = 600_000
	cluster.deploy(t, deployment)
	request := urlRequest{"POST", config.Endpoints[0] + "/v1/functions/shop/invocations", "{}", newHeader("Authorization", "Bearer "+config.Token, api.HeaderIdempotencyKey, "order")}
	request.expect(t, http.StatusAccepted)
	operator, err := client.New(client.Config{Endpoints: config.Endpoints[1:], Token: config.Token}) // Its own requests must not count.
	require.NoError(t, err)
	defer operator.Close()
	// A request that is refused, or that arrives after the drain, holds nothing up, so the drain is undone and repeated.
	drainWithOpenRequest := func() {
		require.Eventually(t, func() bool {
			undoErr := operator.SetDraining(t.Context(), name, false)
			sendRawRequest(t, config.Endpoints[0], config.Token, http.MethodGet, "/v1/functions/shop/invocations/order?wait=10m", "")
			drainErr := operator.SetDraining(t.Context(), name, true)
			status, _ := operator.GetStatus(t.Context())
			return undoErr == nil && drainErr == nil && slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return strings.Contains(node.RemainingWork, "it serves") })
		}, waitTimeout, pollInterval)
	}
	waitUntilAbsent := func() {
		cluster.waitForStatus(t, func(status api.Status) bool {
			return slices.ContainsFunc(status.AbsentNodes, func(node api.Node) bool { return node.Name == name })
		})
	}
	drainWithOpenRequest()
	require.NoError(t, cluster.Kill(t.Context(), name))
	waitUntilAbsent()
	output, err := cluster.newCommand(t, "drain", name, "--timeout", "2s").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has not finished")

	require.NoError(t, cluster.Restart(t.Context(), name))
	runCommand(t, cluster.newCommand(t, "drain", name))

	// A gateway that answers its last request after SIGTERM closes the drain before it exits.
	drainWithOpenRequest()
	stopped := make(chan error, 1)
	go func() { stopped <- cluster.Stop(t.Context(), name) }()
	require.Eventually(t, func() bool {
		socket, err := net.Dial("tcp", strings.TrimPrefix(config.Endpoints[0], "http://"))
		return err != nil || socket.Close() != nil
	}, waitTimeout, pollInterval)
	urlRequest{"POST", config.Endpoints[1] + "/v1/functions/shop/invocations/order/cancel", "", newHeader("Authorization", "Bearer "+config.Token)}.expect(t, http.StatusOK)
	require.NoError(t, <-stopped)
	waitUntilAbsent()
	runCommand(t, cluster.newCommand(t, "drain", name))
}
