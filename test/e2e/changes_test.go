package e2e

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// lossyTransport fails the first failureCount tries of a change, and keeps a copy of the first.
type lossyTransport struct {
	failureCount int
	// isDelivered loses the responses to those tries, and not the requests.
	isDelivered bool
	// answersUnavailable fails them with 503, after which a client gives up sooner than after a dropped connection.
	answersUnavailable bool
	request            *http.Request
	body               []byte
}

func (l *lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet || request.URL.Path == "/v1/changes" || l.failureCount == 0 {
		return http.DefaultTransport.RoundTrip(request)
	}
	l.failureCount--
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	if l.request == nil {
		l.request, l.body = request, body
	}
	if l.isDelivered {
		if response, err := http.DefaultTransport.RoundTrip(l.copyRequest(request.Context(), bytes.NewReader(body))); err == nil {
			response.Body.Close()
		}
	}
	if l.answersUnavailable {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody, Request: request}, nil
	}
	return nil, errors.New("the test has dropped the connection")
}

func (l *lossyTransport) copyRequest(ctx context.Context, body io.Reader) *http.Request {
	request := l.request.Clone(ctx)
	request.Body, request.GetBody = io.NopCloser(body), nil
	return request
}

// sendCopy delivers the first try, and returns the response's status.
func (l *lossyTransport) sendCopy(t *testing.T) int {
	response, err := http.DefaultTransport.RoundTrip(l.copyRequest(newContext(t), bytes.NewReader(l.body)))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func (c *testCluster) newLossyClient(t *testing.T, transport *lossyTransport) *client.Client {
	config := c.ClientConfig()
	config.HTTPClient = &http.Client{Transport: transport}
	lossy, err := client.New(config)
	require.NoError(t, err)
	return lossy
}

func (c *testCluster) listVersionIDs(t *testing.T, function string) (ids []string) {
	versions, err := c.client.ListVersions(newContext(t), function)
	require.NoError(t, err)
	for _, version := range versions {
		ids = append(ids, version.Version)
	}
	return ids
}

// A proxy's repeat has the bytes of a new request. See journal/changes-without-an-id.md.
func TestRepeatedChangeWithoutAnIDUndoesNoLaterOne(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 1, Stores: 1, Schedulers: 1})
	c.deployPython(t, "echo", echoSource)
	setLimit := func(limit int) (status int) {
		for ctx := newContext(t); ; {
			response, _ := c.sendRequest(t, http.MethodPatch, "/v1/functions/echo", nil, fmt.Sprintf(`{"config": {"max_concurrency": %d}}`, limit))
			// A gateway that has just been paused refuses a change without an ID.
			if response.StatusCode != http.StatusConflict || !clock.Sleep(ctx, pollInterval) {
				return response.StatusCode
			}
		}
	}
	status := setLimit(1)
	require.Contains(t, []int{http.StatusCreated, http.StatusBadRequest}, status)
	require.Equal(t, status, setLimit(2))
	setLimit(1)
	versions, err := c.client.ListVersions(newContext(t), "echo")
	require.NoError(t, err)
	knownfailure.Expect(t, "a repeated change without an ID counts as new", func(t require.TestingT) {
		if status == http.StatusCreated { // Refusing every change without an ID would be right too.
			require.EqualValues(t, 2, versions[0].Config.MaxConcurrency)
		}
	})
}

func TestDelayedAndRepeatedChangesDoNotUndoLaterOnes(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	ctx, deployment := t.Context(), newPythonDeployment(t, "echo", echoSource)
	c.deploy(t, deployment)
	c.deploy(t, deployment)
	type changeFunc = func(*client.Client) error
	deploy := func(gateways *client.Client) error {
		_, err := gateways.Deploy(ctx, deployment)
		return err
	}
	rollBack := func(gateways *client.Client) error {
		_, err := gateways.Rollback(ctx, "echo", "")
		return err
	}
	drain := func(isDraining bool) changeFunc {
		return func(gateways *client.Client) error { return gateways.SetDraining(ctx, "host-1", isDraining) }
	}
	prewarm := func(concurrency uint32) changeFunc {
		return func(gateways *client.Client) error {
			_, err := gateways.Prewarm(ctx, "echo", api.PrewarmRequest{Concurrency: concurrency, At: time.Now().Add(time.Hour)})
			return err
		}
	}
	for _, test := range []struct {
		name           string
		earlier, later changeFunc
	}{
		{"deploy", deploy, rollBack},
		{"rollback", rollBack, rollBack},
		{"prewarm", prewarm(1), prewarm(0)},
		{"drain", drain(true), drain(false)},
		{"delete", func(gateways *client.Client) error { return gateways.DeleteFunction(ctx, "echo") }, deploy},
	} {
		for outcome, transport := range map[string]*lossyTransport{
			"abandoned": {failureCount: 10, answersUnavailable: true}, "request lost": {failureCount: 1}, "response lost": {failureCount: 1, isDelivered: true},
		} {
			t.Run(test.name+"/"+outcome, func(t *testing.T) {
				err := test.earlier(c.newLossyClient(t, transport))
				require.NoError(t, test.later(c.client))
				expected := c.listVersionIDs(t, "echo")
				status := transport.sendCopy(t)
				require.Equal(t, expected, c.listVersionIDs(t, "echo"))
				if outcome == "abandoned" {
					require.Error(t, err)
					require.Equal(t, http.StatusConflict, status)
				} else {
					require.NoError(t, err)
					require.Less(t, status, http.StatusMultipleChoices)
				}
			})
		}
	}
	c.waitForStatus(t, func(status api.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Draining })
	})

	t.Run("a repeated deploy makes one version", func(t *testing.T) {
		before := c.listVersionIDs(t, "echo")
		version, err := c.newLossyClient(t, &lossyTransport{failureCount: 2, isDelivered: true}).Deploy(ctx, deployment)
		require.NoError(t, err)
		require.Equal(t, []string{version.Version, before[0]}, c.listVersionIDs(t, "echo")[:2])
	})

	t.Run("a slow upload without a change ID", func(t *testing.T) {
		transport := &lossyTransport{failureCount: 10}
		require.Error(t, deploy(c.newLossyClient(t, transport)))
		var later api.Version
		var laterErr error
		// The gateway sends 100 Continue when it starts to read the body, and the upload waits for this callback.
		trace := &httptrace.ClientTrace{Got100Continue: func() { later, laterErr = c.client.Deploy(ctx, deployment) }}
		request := transport.copyRequest(httptrace.WithClientTrace(ctx, trace), bytes.NewReader(transport.body))
		request.Header.Del("Burst-Change-Id")
		request.Header.Set("Expect", "100-continue")
		response, err := (&http.Transport{ExpectContinueTimeout: waitTimeout, DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, errors.Join(err, laterErr))
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusConflict, response.StatusCode)
		require.Equal(t, later.Version, c.listVersionIDs(t, "echo")[0])
	})

	t.Run("a rollback without a version is repeated with the response's ID", func(t *testing.T) {
		expected := c.listVersionIDs(t, "echo")[1]
		request := `{"expected_version": "` + c.listVersionIDs(t, "echo")[0] + `"}`
		response, first := c.sendRequest(t, http.MethodPost, "/v1/functions/echo/rollback", nil, request)
		header := http.Header{"Burst-Change-Id": response.Header["Burst-Change-Id"]}
		_, second := c.sendRequest(t, http.MethodPost, "/v1/functions/echo/rollback", header, request)
		require.Equal(t, first, second)
		for delayed, expectedStatus := range map[string]int{request: http.StatusConflict, "{}": http.StatusBadRequest} {
			response, body := c.sendRequest(t, http.MethodPost, "/v1/functions/echo/rollback", nil, delayed)
			require.Equal(t, expectedStatus, response.StatusCode, body)
		}
		require.Equal(t, expected, c.listVersionIDs(t, "echo")[0])
		for _, id := range []string{header.Get("Burst-Change-Id"), "0", "-1", "first", "99999999"} {
			response, body := c.sendRequest(t, http.MethodDelete, "/v1/functions/echo", http.Header{"Burst-Change-Id": {id}}, "")
			require.Equal(t, http.StatusBadRequest, response.StatusCode, body)
		}
	})

	t.Run("a request without a change ID waits in a paused gateway", func(t *testing.T) {
		config := c.ClientConfig()
		applyFaults(t, "gateway-0", c.Pause)
		conn, err := net.Dial("tcp", strings.TrimPrefix(config.Endpoints[0], "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "DELETE /v1/functions/echo HTTP/1.1\r\nHost: burst\r\nAuthorization: Bearer %s\r\n\r\n", config.Token)
		require.NoError(t, err)
		c.waitForStatus(t, func(status api.Status) bool {
			return !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == "gateway-0" })
		})
		later := c.deploy(t, deployment)
		applyFaults(t, "gateway-0", c.Resume)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Equal(t, later.Version, c.listVersionIDs(t, "echo")[0])
	})
}
