package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
	images "github.com/burst-runtime/burst/internal/ociimage/ociimagetest"
)

func newServerDeployment(function, path, runtime, handler string) client.Deployment {
	deployment := client.Deployment{Function: function, Path: path}
	deployment.Runtime, deployment.Handler, deployment.Port, deployment.NoReuse = runtime, handler, 8080, true
	return deployment
}

// requireServerCopies deploys a server that answers an event with "served", the event and a random value.
func (c *testCluster) requireServerCopies(t *testing.T, deployment client.Deployment, expectedMode string) {
	t.Helper()
	version := c.deploy(t, deployment)
	require.Equal(t, expectedMode, version.SnapshotMode, "%+v", version.Report.Barriers)
	c.requireDistinctAnswers(t, version, "{}", "served {} ")
}

func TestHTTPServers(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	goDirectory := t.TempDir()
	build := exec.CommandContext(t.Context(), "go", "build", "-o", filepath.Join(goDirectory, "server"), "./testdata/servers/go")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	runCommand(t, build)
	program, err := os.ReadFile(filepath.Join(goDirectory, "server"))
	require.NoError(t, err)
	getURL := func(function, path string) string {
		return c.ClientConfig().Endpoints[0] + api.URLPathPrefix + function + path
	}

	t.Run("Python", func(t *testing.T) {
		c.requireServerCopies(t, newServerDeployment("python", "testdata/servers/python", api.RuntimePython, "server.py"), api.SnapshotFull)
	})
	t.Run("Node.js", func(t *testing.T) {
		c.requireServerCopies(t, newServerDeployment("nodejs", "testdata/servers/nodejs", api.RuntimeNodeJS, "server.js"), api.SnapshotFull)
	})
	t.Run("Go, in an image with one file", func(t *testing.T) {
		deployment := newServerDeployment("go", "", "", "")
		deployment.Image = images.WriteLayout(t, images.NewImage(t, v1.Config{Cmd: []string{"/server"}, Env: []string{"PORT=3000"}}, images.NewLayer(t, images.NewFile("server", string(program), 0o755))))
		deployment.URL = api.URLPublic
		c.requireServerCopies(t, deployment, api.SnapshotFull)
		c.updateConfig(t, "go", map[string]any{"no_reuse": false, "port": 80})

		const target, body = "/mirror/a%2Fb?x=%20&x=2", "\x00\xff binary"
		response := urlRequest{method: http.MethodPut, url: getURL("go", target), body: body, header: newHeader("Cookie", "c=3", "Burst-Invocation-Id", "forged")}.expect(t, http.StatusTeapot)
		assert.Equal(t, body, response.body)
		assert.Equal(t, []string{"a=1", "b=2"}, response.header["Set-Cookie"])
		assert.Equal(t, "PUT "+target+" c=3 "+response.header.Get(api.HeaderInvocationID), response.header.Get("X-Request"))
		response = urlRequest{method: http.MethodPut, url: getURL("go", "/mirror/"), header: newHeader("Cookie", "name=Zo\xe9")}.expect(t, http.StatusTeapot)
		assert.Contains(t, response.header.Get("X-Request"), " name=Zo\xe9 ", "ISO-8859-1 passes in both directions")
		urlRequest{method: http.MethodHead, url: getURL("go", "/absent")}.expect(t, http.StatusNotFound)

		for path, expectedType := range map[string]string{"/abort": "HTTP.InvalidResponse", "/exit": "Runtime.ExitError", "/truncate": "Runtime.ExitError", "/a b": "Runtime.UnmarshalError"} {
			event := fmt.Sprintf(`{"version": "2.0", "rawPath": %q, "requestContext": {"http": {"method": "GET"}}}`, path)
			assert.Equal(t, expectedType, c.invoke(t, "go", "", event).FunctionError, path)
			assert.Contains(t, string(c.invoke(t, "go", "", "1").Body), "served 1 ", "after %s", path)
		}
	})
	t.Run("a server in a subprocess starts in every sandbox", func(t *testing.T) {
		require.NoError(t, os.WriteFile(filepath.Join(goDirectory, "bootstrap"), []byte("#!/bin/sh\nsleep 0.05\n./server\nsleep 60\n"), 0o755))
		deployment := newServerDeployment("subprocess", goDirectory, api.RuntimeProvided, "")
		deployment.NoReuse, deployment.URL = false, api.URLPublic
		require.Equal(t, api.SnapshotExec, c.deploy(t, deployment).SnapshotMode)
		for _, id := range []string{"first", "after-an-exit"} {
			assert.Contains(t, string(c.invoke(t, "subprocess", id, "1").Body), "served 1 ")
			assert.NotContains(t, runCommand(t, c.newCommand(t, "logs", "subprocess", id)), "egress")
			urlRequest{method: http.MethodGet, url: getURL("subprocess", "/exit")}.expect(t, http.StatusBadGateway)
		}
	})
	t.Run("refusals name their cause", func(t *testing.T) {
		deployment := newServerDeployment("refused", writeFiles(t, map[string]string{"client.py": imageClientSource, "app.py": "handler = None"}), api.RuntimePython, "client.py app.handler")
		_, err := c.client.Deploy(newContext(t), deployment)
		require.ErrorContains(t, err, "deploy it without --port")
		for _, address := range []string{"localhost:8080", "service.example:8000-8100", "service.example:8080-8081"} {
			deployment.AllowEgress = []string{address}
			_, err = c.client.Deploy(newContext(t), deployment)
			require.ErrorContains(t, err, "port 8080 is taken", address)
		}
	})
}
