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

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestDocumentedProxyOutlastsThePagesOwn503AndADeadGateway(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, Gateways: 2})
	deployment := newPythonDeployment(t, "shop", `
def handler(event, context):
    return {"statusCode": 503 if event["rawPath"] == "/sold-out" else 200, "body": event["rawPath"]}`)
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
	proxy.Dir = directory
	require.NoError(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() }) // The end of the test kills it.

	// The relative name keeps the path within the limit of a socket address.
	handle, err := os.Open(directory)
	require.NoError(t, err)
	defer handle.Close()
	browser := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/%s", handle.Fd(), filepath.Base(socketPath)))
	}}}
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
