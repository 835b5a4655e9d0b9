//go:build slow

package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// startDocumentedProxy deploys source as the shop, and returns a client of an nginx with the manual's configuration.
func startDocumentedProxy(t *testing.T, source string) (*testCluster, *http.Client) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 2})
	deployment := newPythonDeployment(t, "shop", source)
	deployment.URL = api.URLPublic
	cluster.deploy(t, deployment)

	page, err := os.ReadFile("../../docs/checkout.md")
	require.NoError(t, err)
	directory, endpoints := writeFiles(t, nil), cluster.ClientConfig().Endpoints
	socketPath, configPath := filepath.Join(directory, "s"), filepath.Join(directory, "nginx.conf")
	documented := strings.NewReplacer(
		"10.0.0.1:7480", strings.TrimPrefix(endpoints[0], "http://"), "10.0.0.2:7480", strings.TrimPrefix(endpoints[1], "http://"), "listen 80;", "listen unix:s;",
	).Replace(regexp.MustCompile("(?s)```nginx\n(.*?)```").FindStringSubmatch(string(page))[1])
	require.NotRegexp(t, `10\.0\.0\.|listen \d`, documented)
	config := fmt.Sprintf("daemon off; master_process off; pid nginx.pid; events {} http { access_log off; %s }", documented)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	proxy := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", directory, "-c", configPath)
	proxy.Dir, proxy.Stderr = directory, t.Output()
	require.NoError(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() }) // The end of the test kills it.

	// The relative name keeps the path within the limit of a socket address.
	handle, err := os.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, handle.Close()) })
	browser := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/%s", handle.Fd(), filepath.Base(socketPath)))
	}}}
	return cluster, browser
}

func TestDocumentedProxyPassesTheClientsKeyAndALargeCookie(t *testing.T) {
	_, browser := startDocumentedProxy(t, `
import uuid
def handler(event, context):
    return {"statusCode": 200, "body": str(uuid.uuid4()), "cookies": ["basket=" + "x" * int(event["body"])]}`)
	postOrder := func(key, cookieLength string) (orderID string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			request, err := http.NewRequest(http.MethodPost, "http://tickets.example/", strings.NewReader(cookieLength))
			require.NoError(t, err)
			request.Header.Set("Content-Type", "text/plain")
			if key != "" {
				request.Header.Set("Idempotency-Key", key)
			}
			response, err := browser.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			orderID = string(body)
		}, time.Minute, pollInterval)
		return orderID
	}
	keyedID, unkeyedID := postOrder("order-1", "1"), postOrder("", "1")
	assert.Equal(t, keyedID, postOrder("order-1", "1"))
	assert.NotEqual(t, unkeyedID, postOrder("", "1"))
	assert.NotEmpty(t, postOrder("", "4000"))
}

func TestLinksAndRedirectsWorkBehindTheDocumentedProxy(t *testing.T) {
	_, browser := startDocumentedProxy(t, `
def handler(event, context):
    prefix = event["headers"]["x-forwarded-prefix"]
    if event["rawPath"] == "/account/orders":
        return {"statusCode": 302, "headers": {"Location": prefix + "/login"}}
    return {"statusCode": 200, "body": event["rawPath"] + " links to " + prefix + "/cart"}`)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := browser.Get("http://tickets.example/account/orders")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, "/login links to /cart", string(body))
	}, time.Minute, pollInterval)
}

func TestDocumentedProxyOutlastsThePagesOwn503AndADeadGateway(t *testing.T) {
	cluster, browser := startDocumentedProxy(t, `
def handler(event, context):
    return {"statusCode": 503 if event["rawPath"] == "/sold-out" else 200, "body": event["rawPath"]}`)
	getPage := func(path string) string {
		response, err := browser.Get("http://tickets.example" + path)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // A short body fails the comparison.
		return fmt.Sprint(response.StatusCode, " ", string(body))
	}
	// A busy machine can cause a refusal at any time, but never the proxy's own error.
	requirePage := func(path, expected string) {
		ctx := newContext(t)
		for actual := ""; actual != expected; time.Sleep(pollInterval) {
			actual = getPage(path)
			require.Regexp(t, "^(429 |503 |"+expected+"$)", actual)
			require.NoError(t, ctx.Err())
		}
	}
	require.Eventually(t, func() bool { return getPage("/") == "200 /" }, time.Minute, pollInterval)
	for range 3 {
		requirePage("/sold-out", "503 /sold-out")
		requirePage("/", "200 /")
	}
	require.NoError(t, cluster.Kill(t.Context(), cluster.NodeNames(api.RoleGateway)[0]))
	for range 4 {
		requirePage("/", "200 /")
	}
}
