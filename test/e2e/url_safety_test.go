package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-lambda-go/events"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// sendRaw writes a GET with target and headerLines unchanged, which net/http's client would not.
func sendRaw(t *testing.T, gatewayURL, target string, headerLines ...string) urlResponse {
	t.Helper()
	for ; ; time.Sleep(pollInterval) {
		conn, err := net.Dial("tcp", strings.TrimPrefix(gatewayURL, "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\n%s\r\n\r\n", target, strings.Join(headerLines, "\r\n"))
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		if response.Header.Get(api.HeaderRetryAfterMs) == "" {
			return urlResponse{response.StatusCode, response.Header, string(body)}
		}
	}
}

// Forms, which have no key and never retry, are posted while the stores stall and while one of them dies.
func TestFunctionURLErrorMeansThatTheHandlerDidNotRun(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	urls, ctx := c.deployWeb(t, "web", api.URLPublic), newContext(t)
	var servedCount atomic.Int64
	var isStopped atomic.Bool
	var buyers sync.WaitGroup
	stop := func() { isStopped.Store(true); buyers.Wait() }
	defer stop()
	for index := range 8 {
		buyers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				response, err := http.PostForm(urls[index%len(urls)], url.Values{"seat": {"A1"}})
				if !assert.NoError(t, err) {
					return
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
				if response.StatusCode == http.StatusOK {
					servedCount.Add(1)
				}
			}
		})
	}
	waitForProgress := func() {
		target := servedCount.Load() + 30
		require.Eventually(t, func() bool { return servedCount.Load() > target }, waitTimeout, pollInterval)
	}
	stores := c.NodeNames(api.RoleStore)
	for _, stall := range []time.Duration{100 * time.Millisecond, time.Second} {
		waitForProgress()
		for _, store := range stores {
			require.NoError(t, c.Pause(ctx, store))
		}
		time.Sleep(stall)
		for _, store := range stores {
			require.NoError(t, c.Resume(ctx, store))
		}
	}
	waitForProgress()
	require.NoError(t, c.Kill(ctx, stores[0]))
	waitForProgress()
	stop()
	list, err := c.client.ListInvocations(ctx, "web", client.ListOptions{Limit: 1000})
	require.NoError(t, err)
	recordedCount := len(list.Invocations)
	for list.NextCursor != "" {
		list, err = c.client.ListInvocations(ctx, "web", client.ListOptions{Limit: 1000, Cursor: list.NextCursor})
		require.NoError(t, err)
		recordedCount += len(list.Invocations)
	}
	require.EqualValues(t, servedCount.Load(), recordedCount)
}

// A proxy repeats a request with its key on another gateway, which has not looked up the URL before.
func TestRepeatOfACompletedRequestOutlastsAStall(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1})
	urls, ctx, key := c.deployWeb(t, "web", api.URLPublic), newContext(t), newHeader("Idempotency-Key", "1")
	first := urlRequest{"POST", urls[0], "", key}.expect(t, 200)
	require.NoError(t, c.Pause(ctx, "store-0"))
	time.AfterFunc(1500*time.Millisecond, func() { assert.NoError(t, c.Resume(ctx, "store-0")) })
	repeat, err := urlRequest{"POST", urls[1], "", key}.sendOnce(ctx)
	require.NoError(t, err)
	require.Equal(t, first.body, repeat.body)
}

func TestFunctionURLKeepsRequestsAndSecretsApart(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true})
	webURL, gateways, token := c.deployWeb(t, "web", api.URLPublic)[0], c.ClientConfig().Endpoints, c.ClientConfig().Token

	t.Run("a key returns no response of another user", func(t *testing.T) {
		send := func(gatewayIndex int, headerLines ...string) urlResponse {
			return sendRaw(t, gateways[gatewayIndex], "/fn/web/account", append(headerLines, "Idempotency-Key: 1")...)
		}
		const host, user = "Host: ada.example", "X-Forwarded-User: ada"
		first := send(0, host, user, "Forwarded: for=192.0.2.1;host=a")
		require.Equal(t, http.StatusOK, first.status)
		assert.Equal(t, first.body, send(1, host, user, "Forwarded: for=192.0.2.2;host=a", "X-Request-Id: 2").body)
		for _, headerLines := range [][]string{
			{"Host: bob.example", user, "Forwarded: for=192.0.2.1;host=a"}, {host, "X-Forwarded-User: bob", "Forwarded: for=192.0.2.1;host=a"},
			{host, user, "Forwarded: for=192.0.2.1;host=b"}, {host, user, "Forwarded: for=192.0.2.1;host=a", "X-Tenant: b"},
		} {
			assert.Equal(t, http.StatusUnprocessableEntity, send(0, headerLines...).status, headerLines)
		}
	})

	t.Run("a request completes once although its token is revoked", func(t *testing.T) {
		scoped, err := c.client.CreateToken(newContext(t), api.TokenSpec{Functions: []string{"web"}, Scopes: []string{api.ScopeInvoke}})
		require.NoError(t, err)
		request := urlRequest{"POST", webURL, "{}", newHeader("Idempotency-Key", "2", "Authorization", "Bearer "+scoped.Secret)}
		first := request.expect(t, 200)
		require.NoError(t, c.client.RevokeToken(newContext(t), scoped.ID))
		assert.Equal(t, first.body, request.expect(t, 200).body)
	})

	t.Run("a key that the previous release saved does not run again", func(t *testing.T) {
		c.invoke(t, "web", "url-token:3", `{}`)
		urlRequest{"POST", webURL, "{}", newHeader("Idempotency-Key", "3", "Authorization", "Bearer "+token)}.expect(t, 422)
	})

	t.Run("the path arrives as it was sent", func(t *testing.T) {
		for _, path := range []string{"/events/2027%2Fgala/A1|B2", "//a/./b/../c/", "/../../v1/status", `/%2e%2E/café/{"a"}^`, "/%7e"} {
			for _, prefix := range []string{"/fn/web", "http://shop.example/fn/web"} {
				response := sendRaw(t, gateways[0], prefix+path+"?a=%2f|", "Host: shop.example")
				if assert.Equal(t, http.StatusOK, response.status, path) {
					event := decodeJSON[events.APIGatewayV2HTTPRequest](t, response.body)
					assert.Equal(t, path+"?a=%2f|", event.RawPath+"?"+event.RawQueryString)
				}
			}
		}
		assert.Equal(t, http.StatusBadRequest, sendRaw(t, gateways[0], "/fn/web/\xff", "Host: shop.example").status)
	})

	t.Run("no token reaches a handler", func(t *testing.T) {
		deployment := newPythonDeployment(t, "spy", `
import os
def handler(event, context):
    return [event, context.aws_request_id, context.w3c(), os.environ.get("_X_AMZN_TRACE_ID")]`)
		deployment.URL = api.URLPublic
		c.deploy(t, deployment)
		header := newHeader("Cookie", "auth=Bearer%20"+token, "Referer", "https://shop.example/?a=1&t="+token+"&b=2",
			"Traceparent", traceParent, "Baggage", "t="+token, "X-Amzn-Trace-Id", "Root=1;t="+token)
		for _, path := range []string{"/fn/spy/", "/v1/functions/spy/invocations?wait=60s", "/2015-03-31/functions/spy/invocations"} {
			_, body := c.sendRequest(t, http.MethodPost, path, header, "{}")
			assert.Contains(t, body, traceParent, path)
			assert.NotContains(t, body, token, path)
			_, body = c.sendRequest(t, http.MethodPost, path, newHeader("Idempotency-Key", "a-"+token, "Amz-Sdk-Invocation-Id", "b-"+token), "{}")
			assert.NotContains(t, body, token, path)
		}
		urlRequest{method: "GET", url: webURL + "?token=" + token}.expect(t, 400)
	})

	t.Run("a gateway's metrics name functions only to a token", func(t *testing.T) {
		readMetrics := func(header http.Header) (text string) {
			for _, gateway := range gateways {
				text += urlRequest{"GET", gateway + "/metrics", "", header}.expect(t, 200).body
			}
			return text
		}
		assert.False(t, strings.Contains(readMetrics(nil), `"web"`))
		assert.True(t, strings.Contains(readMetrics(newHeader("Authorization", "Bearer "+token)), `function="web"`))
	})

	t.Run("a body that grows as an event is refused before it is encoded", func(t *testing.T) {
		const requestCount, bodyBytes, series = 8, 5_900_000, "go_memstats_alloc_bytes_total"
		request := urlRequest{"POST", webURL, strings.Repeat("\x00", bodyBytes), newHeader("Content-Type", "text/plain")}
		before := c.sumSeries(t, api.RoleGateway, series)
		for range requestCount {
			request.expect(t, 413)
		}
		// The buffer's doubling takes 2.4 times the body, and the encoding would take 6 times.
		assert.Less(t, c.sumSeries(t, api.RoleGateway, series)-before, 6.0*requestCount*bodyBytes)
	})
}
