package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/urlresponse"
)

// startRequest returns once the gateway has asked for the body, or for a request without one once it is sent. finish sends the
// body, and returns the response's status.
func (c *testCluster) startRequest(t *testing.T, token, line, body string) (finish func() int) {
	method, path, _ := strings.Cut(line, " ")
	started, statuses := make(chan struct{}, 1), make(chan int, 1)
	reader, writer := io.Pipe()
	trace := &httptrace.ClientTrace{Got100Continue: func() { started <- struct{}{} }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), trace), method, c.ClientConfig().Endpoints[0]+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	if body == "" {
		trace.WroteRequest = func(httptrace.WroteRequestInfo) { started <- struct{}{} }
	} else {
		request.Body, request.ContentLength = reader, int64(len(body))
		request.Header.Set("Expect", "100-continue")
	}
	go func() {
		defer close(statuses)
		response, err := (&http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: time.Minute}).RoundTrip(request)
		if assert.NoError(t, err, line) && assert.NoError(t, response.Body.Close()) {
			statuses <- response.StatusCode
		}
	}()
	select {
	case <-started:
	case status := <-statuses: // A busy machine can delay the list of tokens.
		require.GreaterOrEqual(t, status, http.StatusInternalServerError, line)
		return c.startRequest(t, token, line, body)
	}
	return func() int {
		if body != "" {
			_, _ = writer.Write([]byte(body)) // The status shows a failure.
		}
		_ = writer.Close()
		return <-statuses
	}
}

func TestRevocationHoldsForOpenRequests(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	c.deployWeb(t, "shop", api.URLToken)
	token, err := c.client.CreateToken(newContext(t), api.TokenSpec{Functions: []string{"shop"}, Scopes: []string{api.ScopeInvoke, api.ScopeLogs, api.ScopeDeploy}})
	require.NoError(t, err)
	c.requireStatus(t, http.StatusAccepted, newHeader(api.HeaderIdempotencyKey, "delayed"), "POST /v1/functions/shop/invocations?queue=true&delay=1h {}")

	expectedStatuses, finishers := map[string]int{}, map[string]func() int{}
	for _, request := range []struct {
		line, body     string
		expectedStatus int
	}{
		{"POST /v1/functions/shop/invocations", "{}", http.StatusUnauthorized},
		{"POST /fn/shop/", "{}", http.StatusUnauthorized},
		{"POST /2015-03-31/functions/shop/invocations", "{}", http.StatusForbidden},
		{"GET /2015-03-31/functions/shop/configuration", "{}", http.StatusForbidden},
		{"GET /v1/functions/shop/invocations/delayed?wait=5m", "", http.StatusUnauthorized},
		{"GET /v1/functions/shop/invocations/delayed/logs?wait=5m", "", http.StatusUnauthorized},
	} {
		expectedStatuses[request.line], finishers[request.line] = request.expectedStatus, c.startRequest(t, token.Secret, request.line, request.body)
	}
	c.requireStatus(t, http.StatusNoContent, nil, fmt.Sprint("DELETE /v1/tokens/", token.ID))
	c.requireStatus(t, http.StatusOK, nil, "POST /v1/functions/shop/invocations/delayed/cancel")
	for line, finish := range finishers {
		// The gateway may be unable to confirm its list, which is a refusal too.
		assert.Contains(t, []int{expectedStatuses[line], http.StatusInternalServerError, http.StatusServiceUnavailable}, finish(), line)
	}
}

func TestOnlyATokenURLWithholdsTheResultAfterARevocation(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	token, err := c.client.CreateToken(newContext(t), api.TokenSpec{Functions: []string{api.URLPublic, api.URLToken}, Scopes: []string{api.ScopeInvoke}})
	require.NoError(t, err)
	statuses := map[string]chan int{api.URLPublic: make(chan int, 1), api.URLToken: make(chan int, 1)}
	for function, status := range statuses { // Each function is named after the access of its URL.
		url := c.deployWeb(t, function, function)[0]
		c.updateConfig(t, function, map[string]any{"queue_timeout_ms": 600_000})
		require.NoError(t, c.client.SetPaused(newContext(t), function, true))
		go func() {
			response, _ := urlRequest{http.MethodPost, url, "{}", newHeader("Authorization", "Bearer "+token.Secret, api.HeaderIdempotencyKey, "order")}.send(t.Context())
			status <- response.status // zero after an error
		}()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			_, err := c.client.Get(t.Context(), function, urlresponse.IDPrefix+"order", 0)
			require.NoError(collect, err)
		}, waitTimeout, pollInterval)
	}
	c.requireStatus(t, http.StatusNoContent, nil, fmt.Sprint("DELETE /v1/tokens/", token.ID))
	for function, expectedStatus := range map[string]int{api.URLPublic: http.StatusOK, api.URLToken: http.StatusUnauthorized} {
		require.NoError(t, c.client.SetPaused(newContext(t), function, false))
		assert.Equal(t, expectedStatus, <-statuses[function], function)
	}
}

func TestInvokeTokenDoesNotManageInvocations(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	description, err := c.Describe()
	require.NoError(t, err)
	scoped, err := c.client.CreateToken(newContext(t), api.TokenSpec{Functions: []string{"shop"}, Scopes: []string{api.ScopeInvoke}})
	require.NoError(t, err)
	for _, request := range []string{"POST /v1/functions/shop/invocations/a/cancel", "GET /v1/functions/shop/invocations/a/event", "POST /v1/functions/shop:live/invocations/a/replay"} {
		c.requireStatus(t, http.StatusForbidden, newHeader("Authorization", "Bearer "+description.InvokeToken), request)
		c.requireStatus(t, http.StatusNotFound, newHeader("Authorization", "Bearer "+scoped.Secret), request)
	}
}
