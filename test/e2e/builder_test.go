package e2e

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// strictTransport fails the test at a 503, which the client would hide by starting over.
type strictTransport struct{ t *testing.T }

func (s strictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		assert.NotEqual(s.t, http.StatusServiceUnavailable, response.StatusCode, "%s %s", request.Method, request.URL.Path)
	}
	return response, err
}

// findBuilder waits until exactly one of hosts has a build in progress.
func (c *testCluster) findBuilder(t *testing.T, hosts []string) string {
	var builders []string
	require.Eventually(t, func() bool {
		builders = slices.DeleteFunc(slices.Clone(hosts), func(host string) bool {
			builds, _ := os.ReadDir(filepath.Join(c.DataDirectory(host), "builds"))
			return len(builds) == 0
		})
		return len(builders) == 1
	}, waitTimeout, pollInterval)
	return builders[0]
}

func TestBuildMovesToAnotherHostWhenItsBuilderFails(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 4})
	config := c.ClientConfig()
	config.HTTPClient = &http.Client{Transport: strictTransport{t}}
	gateways, err := client.New(config)
	require.NoError(t, err)
	database, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer database.Close()
	deployment := newPythonDeployment(t, "shop", `import os, socket
with socket.create_connection(os.environ["DATABASE"].split(":")) as connection:
    connection.recv(1)
def handler(event, context):
    return os.environ.get("STAGE")`)
	deployment.Env, deployment.AllowEgress = map[string]string{"DATABASE": database.Addr().String()}, []string{database.Addr().String()}

	hosts := c.NodeNames(api.RoleHost)
	var first net.Conn
	// failFirstBuilder applies fault to the host on which change is initializing the function.
	failFirstBuilder := func(fault func(context.Context, string) error, change func(context.Context) (api.Version, error)) {
		ctx, result := newContext(t), make(chan error, 1)
		go func() {
			_, err := change(ctx)
			result <- err
			if err != nil {
				database.Close()
			}
		}()
		first, err = database.Accept()
		require.NoError(t, err)
		defer first.Close()
		builder := c.findBuilder(t, hosts)
		hosts = slices.DeleteFunc(hosts, func(host string) bool { return host == builder })
		applyFaults(t, builder, fault)
		second, err := database.Accept()
		require.NoError(t, err)
		require.NoError(t, second.Close())
		require.NoError(t, <-result)
	}

	failFirstBuilder(c.Kill, func(ctx context.Context) (api.Version, error) { return gateways.Deploy(ctx, deployment) })
	require.Equal(t, "null", string(c.invoke(t, "shop", "", "{}").Body))
	failFirstBuilder(c.Isolate, func(ctx context.Context) (api.Version, error) {
		return gateways.Update(ctx, "shop", api.UpdateRequest{Env: map[string]string{"STAGE": "sale"}})
	})
	require.Equal(t, `"sale"`, string(c.invoke(t, "shop", "", "{}").Body))
	// The initialization goes on without its files, and fails as if the function were at fault.
	deleteBuilds := func(_ context.Context, host string) error {
		return errors.Join(os.RemoveAll(filepath.Join(c.DataDirectory(host), "builds")), first.Close())
	}
	failFirstBuilder(deleteBuilds, func(ctx context.Context) (api.Version, error) { return gateways.Deploy(ctx, deployment) })
	require.Equal(t, "null", string(c.invoke(t, "shop", "", "{}").Body))
}
