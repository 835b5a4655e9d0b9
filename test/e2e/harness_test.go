// Package e2e tests the burst binary on local clusters, as its users run it.
package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	// waitTimeout bounds every wait. It is long because no test here measures speed.
	waitTimeout     = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
	coresPerCluster = 4
	// shortTestDelay lets the long tests reserve their clusters first, so that none of them runs alone at the end.
	shortTestDelay = time.Second
)

var (
	// binaryPath is the burst executable that TestMain built.
	binaryPath string
	// clusterSlots bounds how many clusters run at once.
	clusterSlots = make(chan struct{}, max(1, runtime.NumCPU()/coresPerCluster))
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "burst-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "burst")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/burst").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build burst: %v\n%s", err, output))
	}
	// Every parallel test waits in reserveCluster, which decides their order.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		panic(err)
	}
	m.Run()
}

// testCluster is a running cluster with a client.
type testCluster struct {
	*localcluster.Cluster
	client *client.Client
}

// reserveCluster marks the test as parallel, and waits for delay and then until the machine has room for its cluster.
func reserveCluster(t *testing.T, delay time.Duration) {
	t.Parallel()
	time.Sleep(delay)
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}

// startCluster marks the test as parallel and starts a cluster that stops when the test ends.
func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	t.Helper()
	reserveCluster(t, shortTestDelay)
	options.Directory, options.Binary = t.TempDir(), binaryPath
	cluster, err := localcluster.Up(t.Context(), options)
	require.NoError(t, err)
	return adoptCluster(t, cluster)
}

// adoptCluster stops cluster when the test ends, and prints its logs after a failure.
func adoptCluster(t *testing.T, cluster *localcluster.Cluster) *testCluster {
	gateways, err := cluster.NewClient()
	require.NoError(t, err)
	t.Cleanup(func() {
		gateways.Close()
		assert.NoError(t, cluster.Down())
		if t.Failed() {
			t.Log(cluster.FormatLogTails())
		}
	})
	return &testCluster{Cluster: cluster, client: gateways}
}

// newContext returns a context that ends after waitTimeout.
func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// writeFiles creates a directory with the given contents by path.
func writeFiles(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	return directory
}

// newPythonDeployment describes a function whose app.py is source.
func newPythonDeployment(t *testing.T, function, source string) client.Deployment {
	deployment := client.Deployment{Function: function, Path: writeFiles(t, map[string]string{"app.py": source})}
	deployment.Runtime, deployment.Handler = api.RuntimePython, "app.handler"
	return deployment
}

func (c *testCluster) deploy(t *testing.T, deployment client.Deployment) api.Version {
	t.Helper()
	version, err := c.client.Deploy(newContext(t), deployment)
	require.NoError(t, err)
	return version
}

func (c *testCluster) deployPython(t *testing.T, function, source string) api.Version {
	t.Helper()
	return c.deploy(t, newPythonDeployment(t, function, source))
}

// invoke returns a result, retrying refusals. An empty id means a new one.
func (c *testCluster) invoke(t *testing.T, function, id, event string) *client.Invocation {
	t.Helper()
	invocation, err := c.client.Invoke(newContext(t), client.Request{Function: function, ID: id, Event: []byte(event)})
	require.NoError(t, err)
	return invocation
}

// waitForStatus returns the first status that satisfies isExpected.
func (c *testCluster) waitForStatus(t *testing.T, isExpected func(api.Status) bool) (status api.Status) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		status, err = c.client.GetStatus(t.Context())
		require.NoError(collect, err)
		require.True(collect, isExpected(status), "status: %+v", status)
	}, waitTimeout, pollInterval)
	return status
}

func (c *testCluster) waitFullyReplicated(t *testing.T) {
	t.Helper()
	c.waitForStatus(t, func(status api.Status) bool { return status.FullyReplicated })
}

// newCommand returns a burst command that talks to the cluster.
func (c *testCluster) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	config := c.ClientConfig()
	command := exec.CommandContext(t.Context(), binaryPath, arguments...)
	command.Env = append(os.Environ(), "BURST_ENDPOINT="+strings.Join(config.Endpoints, ","), "BURST_TOKEN="+config.Token)
	return command
}

// runCommand returns the standard output of a command that must succeed.
func runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s\n%s", command, output, &stderr)
	return string(output)
}

// undecidedReason matches the refusals of a gateway that got no decision from the shard, as during a transfer of its leadership.
var undecidedReason = regexp.MustCompile(`the shard's (leader is unknown|leader did not decide|store has more requests)|has not reached a store yet`)

// sendRequest makes an HTTP/1.1 request to the first gateway with the administrator's token, unless
// header has another. It repeats the request after a 503 (500 in the Lambda API), which a busy machine can cause at any time, and after
// the 429 that the same causes give a submit without an ID. Like an SDK, it sends all tries of a Lambda request under one ID.
func (c *testCluster) sendRequest(t *testing.T, method, path string, header http.Header, body string) (*http.Response, string) {
	t.Helper()
	config, ctx, sdkInvocationID := c.ClientConfig(), newContext(t), rand.Text()
	for {
		request, err := http.NewRequestWithContext(ctx, method, config.Endpoints[0]+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+config.Token)
		if strings.HasPrefix(path, "/2015-03-31/") {
			request.Header.Set("Amz-Sdk-Invocation-Id", sdkInvocationID)
		}
		for name, values := range header {
			request.Header[name] = values
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		isUndecided := response.StatusCode == http.StatusTooManyRequests && undecidedReason.Match(content)
		isUnconfirmed := response.StatusCode == http.StatusServiceUnavailable ||
			response.StatusCode == http.StatusInternalServerError && bytes.Contains(content, []byte("could not be confirmed in time"))
		if !isUnconfirmed && !isUndecided {
			return response, string(content)
		}
		time.Sleep(pollInterval)
	}
}

func decodeJSON[T any](t *testing.T, text string) (document T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &document), text)
	return document
}

func (c *testCluster) waitForInvocation(t *testing.T, function, id string) (invocation *client.Invocation) {
	require.Eventually(t, func() bool {
		var err error
		invocation, err = c.client.Get(t.Context(), function, id, time.Second)
		return err == nil && invocation.Completed
	}, waitTimeout, pollInterval)
	return invocation
}
