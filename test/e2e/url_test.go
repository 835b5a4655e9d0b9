package e2e

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-lambda-go/events"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// webSource answers with its event, unless the path selects another response.
const webSource = `
import json, uuid
def handler(event, context):
    if event.get("rawPath") == "/respond":
        return json.loads(event["body"])
    if event.get("rawPath") == "/mirror":
        return {"statusCode": 200, "body": event["body"], "isBase64Encoded": event["isBase64Encoded"]}
    if event.get("rawPath") == "/raise":
        raise ValueError("private detail")
    return {**event, "run": str(uuid.uuid4())}
`

// urlRequest has no token unless header does.
type urlRequest struct {
	method, url, body string
	header            http.Header
}

type urlResponse struct {
	status int
	header http.Header
	body   string
}

// sendOnce follows no redirect.
func (r urlRequest) sendOnce(ctx context.Context) (urlResponse, error) {
	request, err := http.NewRequestWithContext(ctx, r.method, r.url, strings.NewReader(r.body))
	if err != nil {
		return urlResponse{}, err
	}
	maps.Copy(request.Header, r.header)
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return urlResponse{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return urlResponse{response.StatusCode, response.Header, string(body)}, err
}

// send repeats the request after a 429 or 503, under the ID that the gateway gave.
func (r urlRequest) send(ctx context.Context) (urlResponse, error) {
	header := http.Header{}
	maps.Copy(header, r.header)
	for r.header = header; ; time.Sleep(pollInterval) {
		response, err := r.sendOnce(ctx)
		if err != nil || response.header.Get(api.HeaderRetryAfterMs) == "" {
			return response, err
		}
		if id := response.header.Get(api.HeaderInvocationID); id != "" {
			header.Set(api.HeaderIdempotencyKey, id)
		}
	}
}

func (r urlRequest) expect(t *testing.T, expectedStatus int) urlResponse {
	t.Helper()
	response, err := r.send(newContext(t))
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.status, "%s %s: %.300s", r.method, r.url, response.body)
	return response
}

func newHeader(namesAndValues ...string) http.Header {
	header := http.Header{}
	for index := 0; index < len(namesAndValues); index += 2 {
		header.Add(namesAndValues[index], namesAndValues[index+1])
	}
	return header
}

// deployWeb returns the function's URL on each gateway.
func (c *testCluster) deployWeb(t *testing.T, function, access string) (urls []string) {
	deployment := newPythonDeployment(t, function, webSource)
	deployment.URL = access
	c.deploy(t, deployment)
	for _, endpoint := range c.ClientConfig().Endpoints {
		urls = append(urls, endpoint+api.URLPathPrefix+function)
	}
	return urls
}

func (c *testCluster) updateConfig(t *testing.T, function string, config map[string]any) {
	t.Helper()
	_, err := c.client.Update(newContext(t), function, api.UpdateRequest{Config: config})
	require.NoError(t, err)
}

func TestFunctionURL(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	urls, token := cluster.deployWeb(t, "web", api.URLPublic), cluster.ClientConfig().Token
	url, jsonHeader := urls[0], newHeader("Content-Type", "application/json")

	t.Run("event", func(t *testing.T) {
		header := newHeader("Content-Type", "text/plain", "X-Tag", "a", "X-Tag", "b", "Cookie", `s=1; cart={"n":2}`, "Authorization", "Bearer buyer")
		response := urlRequest{"PATCH", url + "/a%2Fb/caf%C3%A9/?q=1&q=2&s=a+b;c&bad=%zz&empty", "<é>", header}.expect(t, 200)
		event := decodeJSON[events.APIGatewayV2HTTPRequest](t, response.body)
		assert.Equal(t, []any{"2.0", "$default", "/a%2Fb/caf%C3%A9/", "q=1&q=2&s=a+b;c&bad=%zz&empty", "<é>", false},
			[]any{event.Version, event.RouteKey, event.RawPath, event.RawQueryString, event.Body, event.IsBase64Encoded})
		assert.Equal(t, map[string]string{"q": "1,2", "s": "a b;c", "bad": "%zz", "empty": ""}, event.QueryStringParameters)
		assert.Equal(t, []string{"s=1", `cart={"n":2}`}, event.Cookies)
		assert.Subset(t, event.Headers, map[string]string{"x-tag": "a,b", "authorization": "Bearer buyer", "x-forwarded-prefix": "/fn/web"})
		assert.Equal(t, events.APIGatewayV2HTTPRequestContextHTTPDescription{Method: "PATCH", Path: "/a/b/café/", Protocol: "HTTP/1.1", SourceIP: "127.0.0.1", UserAgent: "Go-http-client/1.1"},
			event.RequestContext.HTTP)
		assert.Equal(t, response.header.Get(api.HeaderInvocationID), event.RequestContext.RequestID)
		assert.Contains(t, urlRequest{method: "GET", url: url}.expect(t, 200).body, `"rawPath": "/"`)
		assert.Contains(t, urlRequest{"POST", url, "\xff", jsonHeader}.expect(t, 200).body, base64.StdEncoding.EncodeToString([]byte("\xff")))
	})

	t.Run("no token reaches the handler", func(t *testing.T) {
		basic := base64.StdEncoding.EncodeToString([]byte("user:" + token))
		for _, header := range []http.Header{
			newHeader("Authorization", "Bearer "+token), newHeader("Authorization", "Bearer buyer", "Authorization", "bearer  "+token),
			newHeader("Authorization", "Basic "+basic), newHeader("X-Api-Key", token, "Cookie", "t="+token, "Idempotency-Key", token, "User-Agent", token),
			newHeader("Authorization", "Bearer "+api.GenerateTokenSecret()),
		} {
			body := urlRequest{"GET", url, "", header}.expect(t, 200).body
			assert.False(t, strings.Contains(body, token) || strings.Contains(body, basic) || strings.Contains(body, "burst_"), body)
		}
	})

	t.Run("response", func(t *testing.T) {
		response := urlRequest{"POST", url + "/respond", `{"statusCode": 418, "body": "tea", "cookies": ["a=1", "b=2; HttpOnly"], "headers": {
			"content-type": "text/html", "X-Count": 3, "Content-Length": "99", "Content-Security-Policy": "img-src *", "Burst-Version": "x", "Clear-Site-Data": "\"*\""}}`,
			jsonHeader}.expect(t, 418)
		assert.Equal(t, "tea", response.body)
		assert.Subset(t, response.header, http.Header{"Set-Cookie": {"a=1", "b=2; HttpOnly"}, "Content-Type": {"text/html"}, "X-Count": {"3"}})
		assert.Regexp(t, `^sandbox [a-z -]*,img-src \*$`, strings.Join(response.header["Content-Security-Policy"], ","))
		assert.Len(t, response.header[api.HeaderVersion], 1)
		assert.NotContains(t, response.header, "Clear-Site-Data")
		urlRequest{"POST", url + "/respond", `{"statusCode": 204, "body": "ignored"}`, jsonHeader}.expect(t, 204)
		urlRequest{"POST", url + "/respond", `{"statusCode": 101}`, jsonHeader}.expect(t, 502)
		assert.Empty(t, urlRequest{method: "HEAD", url: url}.expect(t, 200).body)
		assert.NotContains(t, urlRequest{"HEAD", url + "/respond", `{"statusCode": 200}`, jsonHeader}.expect(t, 200).header, "Content-Length")
		response = urlRequest{"POST", url + "/respond", `{"statusCode": 302, "headers": {"Location": "/login", "Connection": "x-a", "X-A": "1"}}`, jsonHeader}.expect(t, 302)
		assert.Equal(t, "./login", response.header.Get("Location"))
		assert.NotContains(t, response.header, "X-A")
		assert.NotContains(t, urlRequest{"GET", url, "", newHeader("Connection", "x-hop", "X-Hop", "1")}.expect(t, 200).body, "x-hop")
		failure := urlRequest{method: "GET", url: url + "/raise"}.expect(t, 502)
		assert.NotContains(t, failure.body, "private detail")
	})

	t.Run("a server error counts as a failure", func(t *testing.T) {
		urlRequest{"POST", url + "/respond", `{"statusCode": 500}`, jsonHeader}.expect(t, 500)
		page, err := cluster.client.ListInvocations(newContext(t), "web", client.ListOptions{OnlyFailed: true, Limit: 1})
		require.NoError(t, err)
		assert.Equal(t, "HTTP.500", page.Invocations[0].ErrorType)
		assert.EqualValues(t, 2, cluster.sumSeries(t, api.RoleStore, `burst_invocations_total{function="web",outcome="http_error"}`), "with the malformed response")
	})

	t.Run("binary bodies", func(t *testing.T) {
		for _, byteCount := range []int{1, 13_000, 100_000, 4 << 20} {
			content := make([]byte, byteCount)
			_, _ = rand.NewChaCha8([32]byte{}).Read(content)
			request := urlRequest{"PUT", url + "/mirror", string(content), newHeader("Idempotency-Key", uuid.NewString())}
			for range 2 {
				require.True(t, bytes.Equal(content, []byte(request.expect(t, 200).body)), "%d bytes", byteCount)
			}
		}
		urlRequest{method: "PUT", url: url + "/mirror", body: strings.Repeat("x", 5<<20)}.expect(t, 413)
	})

	t.Run("idempotency", func(t *testing.T) {
		native := cluster.invoke(t, "web", "order-1", `{}`)
		buyer := func(more ...string) http.Header {
			return newHeader(append([]string{"Idempotency-Key", "order-1", "Cookie", "session=ada"}, more...)...)
		}
		first := urlRequest{"POST", url + "/buy", "{}", buyer()}.expect(t, 200)
		assert.NotEqual(t, string(native.Body), first.body)
		retry := urlRequest{"POST", urls[1] + "/buy", "{}", buyer("User-Agent", "other", "X-Retry-Count", "1", "X-Forwarded-For", "192.0.2.1")}.expect(t, 200)
		assert.Equal(t, first.body, retry.body)
		for _, other := range []urlRequest{
			{"PUT", url + "/buy", "{}", buyer()}, {"POST", url + "/sell", "{}", buyer()}, {"POST", url + "/buy?n=2", "{}", buyer()}, {"POST", url + "/buy", "[]", buyer()},
			{"POST", url + "/buy", "{}", newHeader("Idempotency-Key", "order-1")},
			{"POST", url + "/buy", "{}", newHeader("Idempotency-Key", first.header.Get(api.HeaderInvocationID), "Cookie", "session=bob")},
			{"POST", url + "/buy", "{}", buyer("Authorization", "Bearer bob")}, {"POST", url + "/buy", "{}", buyer("X-Api-Key", "bob")},
			{"POST", url + "/buy", "{}", buyer("Authorization", "Bearer "+token)},
		} {
			other.expect(t, 422)
		}
		withToken := urlRequest{"POST", url + "/buy", "{}", newHeader("Idempotency-Key", "order-2", "Authorization", "Bearer "+token)}.expect(t, 200)
		urlRequest{"POST", url + "/buy", "{}", newHeader("Idempotency-Key", withToken.header.Get(api.HeaderInvocationID))}.expect(t, 422)
		cluster.invoke(t, "web", "url:native", `{}`)
		urlRequest{"POST", url, "{}", newHeader("Idempotency-Key", "native")}.expect(t, 422)
		oddKey := urlRequest{"GET", url, "", newHeader("Idempotency-Key", `"a b/../#?"`)}
		assert.Equal(t, oddKey.expect(t, 200).body, oddKey.expect(t, 200).body)
	})

	t.Run("settings take effect when acknowledged", func(t *testing.T) {
		const origin = "https://shop.example"
		preflight := newHeader("Origin", origin, "Access-Control-Request-Method", "PUT", "Access-Control-Request-Headers", "idempotency-key")
		saved := newHeader("Idempotency-Key", "saved", "Origin", origin)
		assert.Contains(t, urlRequest{"OPTIONS", url, "", preflight}.expect(t, 200).body, `"OPTIONS"`)
		urlRequest{"GET", urls[1], "", saved}.expect(t, 200)

		cluster.updateConfig(t, "web", map[string]any{"cors_origins": []string{origin + "/"}, "cors_credentials": true})
		for _, url := range urls {
			header := urlRequest{"GET", url, "", newHeader("Origin", origin)}.expect(t, 200).header
			assert.Subset(t, header, http.Header{"Access-Control-Allow-Origin": {origin}, "Access-Control-Allow-Credentials": {"true"}})
			assert.NotContains(t, urlRequest{"GET", url, "", newHeader("Origin", "https://other.example")}.expect(t, 200).header, "Access-Control-Allow-Origin")
		}

		cluster.updateConfig(t, "web", map[string]any{"url": api.URLToken})
		assert.Equal(t, origin, urlRequest{"GET", urls[0], "", saved}.expect(t, 401).header.Get("Access-Control-Allow-Origin"))
		urlRequest{method: "GET", url: urls[1]}.expect(t, 401)
		assert.Equal(t, "idempotency-key", urlRequest{"OPTIONS", url, "", preflight}.expect(t, 200).header.Get("Access-Control-Allow-Headers"))
		authenticated := urlRequest{"GET", url, "", newHeader("Authorization", "Bearer "+token)}
		authenticated.expect(t, 200)

		cluster.updateConfig(t, "web", map[string]any{"url": api.URLOff})
		authenticated.expect(t, 404)
		urlRequest{method: "GET", url: url + "-missing"}.expect(t, 404)
		_, err := cluster.client.Rollback(t.Context(), "web", "")
		require.NoError(t, err)
		authenticated.expect(t, 200)
	})
}

// Buyers send each key to every gateway while a store fails and the URL closes.
func TestFunctionURLUnderLoadAndFailure(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	urls := cluster.deployWeb(t, "web", api.URLPublic)
	var servedCount atomic.Int64
	var isClosed atomic.Bool
	var buyers sync.WaitGroup
	defer buyers.Wait()
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	for range 8 {
		buyers.Go(func() {
			for {
				key, firstBody := uuid.NewString(), ""
				for index, url := range urls {
					wasClosed := isClosed.Load()
					response, err := urlRequest{"POST", url, key, newHeader("Idempotency-Key", key, "X-Retry-Count", fmt.Sprint(index))}.send(ctx)
					if !assert.NoError(t, err) || response.status == 401 && wasClosed {
						return
					} else if response.status == 401 {
						continue
					}
					if firstBody == "" {
						firstBody = response.body
					}
					if !assert.Equal(t, urlResponse{200, response.header, firstBody}, response) || !assert.Contains(t, firstBody, key) ||
						!assert.False(t, wasClosed, "served after the update was acknowledged") {
						return
					}
					servedCount.Add(1)
				}
			}
		})
	}
	waitForProgress := func() {
		target := servedCount.Load() + 200
		require.Eventually(t, func() bool { return servedCount.Load() > target }, waitTimeout, pollInterval)
	}
	waitForProgress()
	require.NoError(t, cluster.Kill(ctx, cluster.NodeNames("store")[0]))
	waitForProgress()
	cluster.updateConfig(t, "web", map[string]any{"url": api.URLToken})
	isClosed.Store(true)
	buyers.Wait()
}
