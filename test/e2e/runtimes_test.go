package e2e

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
	images "github.com/burst-runtime/burst/internal/ociimage/ociimagetest"
	"github.com/burst-runtime/burst/internal/store/restore"
)

const freshCopyCount = 50

// requireDistinctAnswers calls a function that has --no-reuse once in each of freshCopyCount copies. Each answer must
// contain expected, and differ from all others by its random value.
func (c *testCluster) requireDistinctAnswers(t *testing.T, version api.Version, event, expected string) {
	t.Helper()
	t.Logf("%s has snapshot mode %s, and started in %.1f ms", version.Function, version.SnapshotMode, version.Report.StartMs)
	var calls errgroup.Group
	calls.SetLimit(4)
	ctx, invocations := newContext(t), make([]*client.Invocation, freshCopyCount)
	for index := range invocations {
		calls.Go(func() (err error) {
			invocations[index], err = c.client.Invoke(ctx, client.Request{Function: version.Function, Event: []byte(event)})
			return err
		})
	}
	require.NoError(t, calls.Wait())
	answers := map[string]bool{}
	for _, invocation := range invocations {
		require.Contains(t, string(invocation.Body), expected)
		answers[string(invocation.Body)] = true
	}
	require.Len(t, answers, freshCopyCount)
}

func TestRuntimesLiveInTheCluster(t *testing.T) {
	reserveCluster(t, 0)
	directory := t.TempDir()
	up := exec.CommandContext(t.Context(), binaryPath, "cluster", "up", "--dir", directory, "--hosts", "1", "--gateways", "1", "--schedulers", "1", "--stores", "1", "--detach")
	up.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	runCommand(t, up)
	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	runtimes := decodeJSON[[]api.Runtime](t, runCommand(t, c.newCommand(t, "runtime", "list", "--json")))
	require.Len(t, runtimes, 5)
	require.Equal(t, []string{"nodejs", "provided", "python"}, []string{runtimes[0].Name, runtimes[2].Name, runtimes[3].Name})
	versionedPython := runtimes[4].Name

	// deployCounted returns the number of bytes that the deploy has uploaded.
	deployCounted := func(t *testing.T, deployment client.Deployment) int {
		var uploaded bytes.Buffer
		deployment.Progress = &uploaded
		c.deploy(t, deployment)
		return uploaded.Len()
	}
	t.Run("a deploy sends only the package", func(t *testing.T) {
		assert.Less(t, deployCounted(t, newPythonDeployment(t, "small", echoSource)), 1000)
		deploy := c.newCommand(t, "deploy", "small", writeFiles(t, map[string]string{"app.py": "def handler(event, context): return 2"}),
			"--runtime", versionedPython, "--handler", "app.handler", "--json")
		deploy.Env = append(deploy.Env, "PATH=")
		assert.Equal(t, versionedPython, decodeJSON[api.Version](t, runCommand(t, deploy)).Config.Runtime)
		assert.Equal(t, "2", string(c.invoke(t, "small", "", "{}").Body))
	})
	t.Run("a package that needs a library of the machine gets it", func(t *testing.T) {
		perl, err := os.ReadFile("/usr/bin/perl") // It links to libcrypt.
		require.NoError(t, err)
		deployment := newPythonDeployment(t, "native", "import subprocess\ndef handler(event, context): return subprocess.getoutput('./perl -e print+6*7')")
		require.NoError(t, os.WriteFile(filepath.Join(deployment.Path, "perl"), perl, 0o755))
		c.deploy(t, deployment)
		assert.Equal(t, `"42"`, string(c.invoke(t, "native", "", "{}").Body))
	})
	t.Run("layers", func(t *testing.T) {
		first := writeFiles(t, map[string]string{
			"python/prices.py": "BASE = 1", "python/lib/" + versionedPython + "/site-packages/wrapper.py": "from app import handler",
			"nodejs/node_modules/prices/index.js": "exports.base = 1", "bin/tool": "#!/bin/sh\necho tool",
		})
		second := writeFiles(t, map[string]string{"python/prices.py": "BASE = 40", "nodejs/node_modules/prices/index.js": "exports.base = 40"})
		deployment := newPythonDeployment(t, "layered", "import prices, subprocess\ndef handler(event, context): return f'{prices.BASE} {subprocess.getoutput(\"tool\")}'")
		deployment.Layers, deployment.Handler = []string{first, second}, "wrapper.handler"
		c.deploy(t, deployment)
		c.updateConfig(t, "layered", map[string]any{"memory_mb": 512})
		assert.Equal(t, `"40 tool"`, string(c.invoke(t, "layered", "", "{}").Body))

		module := writeFiles(t, map[string]string{"index.mjs": `import prices from "prices"; export const handler = async () => prices.base;`})
		runCommand(t, c.newCommand(t, "deploy", "layered", module, "--runtime", "nodejs", "--handler", "index.handler", "--layer", first, "--layer", second))
		assert.Equal(t, "40", string(c.invoke(t, "layered", "", "{}").Body))
	})
	t.Run("any HTTP client deploys a zip file", func(t *testing.T) {
		content, err := os.ReadFile(newZipDeployment(t, "", "", map[string]string{"app.py": "def handler(event, context): return 3"}, nil).Path)
		require.NoError(t, err)
		post := func(runtime string, expectedStatus int) string {
			var body bytes.Buffer
			parts := multipart.NewWriter(&body)
			require.NoError(t, errors.Join(parts.WriteField("spec", fmt.Sprintf(`{"runtime": %q, "handler": "app.handler"}`, runtime)), parts.WriteField("package", string(content)), parts.Close()))
			response, text := c.sendRequest(t, http.MethodPost, "/v1/functions/zipped/versions", newHeader("Content-Type", parts.FormDataContentType()), body.String())
			require.Equal(t, expectedStatus, response.StatusCode, text)
			return text
		}
		post("python", http.StatusCreated)
		assert.Equal(t, "3", string(c.invoke(t, "zipped", "", "{}").Body))
		assert.Contains(t, post("python2.7", http.StatusBadRequest), "the cluster has no runtime python2.7, only [nodejs, ")
	})
	t.Run("only an administrator changes runtimes", func(t *testing.T) {
		token, err := c.client.CreateToken(newContext(t), api.TokenSpec{Functions: []string{"small"}, Scopes: []string{api.ScopeDeploy}})
		require.NoError(t, err)
		for method, expectedStatus := range map[string]int{"GET /v1/runtimes": http.StatusOK, "PUT /v1/runtimes/python": http.StatusForbidden, "DELETE /v1/runtimes/python": http.StatusForbidden} {
			method, path, _ := strings.Cut(method, " ")
			response, _ := c.sendRequest(t, method, path, newHeader("Authorization", "Bearer "+token.Secret), "")
			assert.Equal(t, expectedStatus, response.StatusCode, method)
		}
	})
	t.Run("a function outlasts its runtime, and a runtime a restore", func(t *testing.T) {
		runCommand(t, c.newCommand(t, "runtime", "remove", versionedPython))
		c.updateConfig(t, "small", map[string]any{"memory_mb": 512})
		var saved bytes.Buffer
		_, err := c.client.Backup(newContext(t), &saved)
		require.NoError(t, err)
		_, _, stores := c.connectAsNode(t)
		require.NoError(t, errors.Join(c.Down(), c.Wipe(t.Context(), stores[0].Name)))
		_, err = restore.FillStore(newContext(t), restore.Target{Name: stores[0].Name, DataDirectory: c.DataDirectory(stores[0].Name), Stores: stores}, &saved)
		require.NoError(t, err)
		_, err = localcluster.Up(newContext(t), localcluster.Options{Directory: c.Directory(), Binary: binaryPath})
		require.NoError(t, err)
		assert.Less(t, deployCounted(t, newPythonDeployment(t, "small", echoSource)), 1000)
	})
}

// newDebianPythonLayer has the distribution's layout, with merged /usr, and bytecode that depends on its sources' times.
func newDebianPythonLayer(t *testing.T) v1.Layer {
	library, err := filepath.EvalSymlinks("/usr/bin/python3")
	require.NoError(t, err)
	return images.NewMachineLayer(t, "/usr/bin/python3", "/usr/lib/"+filepath.Base(library), "/bin/sh")
}

// writeDockerConfig returns the variable with which a client finds the credentials for registry.
func writeDockerConfig(t *testing.T, registry *images.Registry) string {
	secret := base64.StdEncoding.EncodeToString([]byte(images.Username + ":" + images.Password))
	return "DOCKER_CONFIG=" + writeFiles(t, map[string]string{"config.json": fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, registry.Host, secret)})
}

const (
	// imageClientSource is a Runtime API client, as an image for Lambda has one.
	imageClientSource = `
import http.client, importlib, json, os, sys
sys.path.insert(0, os.getcwd())
module, name = sys.argv[1].split(".")
handler = getattr(importlib.import_module(module), name)
connection = http.client.HTTPConnection(os.environ["AWS_LAMBDA_RUNTIME_API"])
while True:
    connection.request("GET", "/2018-06-01/runtime/invocation/next")
    reply = connection.getresponse()
    result = json.dumps(handler(json.load(reply), None))
    connection.request("POST", f"/2018-06-01/runtime/invocation/{reply.headers['Lambda-Runtime-Aws-Request-Id']}/response", result)
    connection.getresponse().read()
`
	imageHandlerSource = `
import os, random
def handler(event, context):
    is_cached = int(os.stat(os.__file__).st_mtime) == int.from_bytes(open(random.__cached__.replace("random.", "os."), "rb").read(12)[8:], "little")
    return f"{os.getcwd()} {os.environ['VENUE']} {os.path.exists('/deleted')} {is_cached} {random.random():.17f}"
`
)

func TestImages(t *testing.T) {
	registry := images.StartRegistry(t)
	publicRegistry := httptest.NewServer(registry.Handler)
	t.Cleanup(publicRegistry.Close)
	publicHost := publicRegistry.Listener.Addr().String()
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true, NodeFlags: []string{"--allow-registry", registry.Host + "," + publicHost}})
	dockerConfig := writeDockerConfig(t, registry)
	run := func(arguments ...string) *exec.Cmd {
		command := c.newCommand(t, append(arguments, "--json")...)
		command.Env = append(command.Env, dockerConfig)
		return command
	}
	base := []v1.Layer{newDebianPythonLayer(t), images.NewLayer(t, images.NewFile("deleted", "", 0o644), images.NewFile("var/runtime/bootstrap.py", imageClientSource, 0o644),
		images.NewFile("lambda-entrypoint.sh", "#!/bin/sh\nexec python3 /var/runtime/bootstrap.py \"$1\"", 0o755))}
	config := v1.Config{Entrypoint: []string{"/lambda-entrypoint.sh"}, Cmd: []string{"app.handler"}, Env: []string{"VENUE=arena"}, WorkingDir: "/function"}
	image := images.NewImage(t, config, append(base, images.NewLayer(t, images.NewFile(".wh.deleted", "", 0), images.NewFile("function/app.py", imageHandlerSource, 0o600)))...)
	digest, err := image.Digest()
	require.NoError(t, err)
	reference := registry.Push(t, "shop:1", image)

	version := decodeJSON[api.Version](t, runCommand(t, run("deploy", "pulled", "--image", reference, "--no-reuse")))
	assert.Equal(t, registry.Host+"/shop@"+digest.String(), version.Config.Image)
	assert.Equal(t, api.SnapshotFull, version.SnapshotMode)
	c.requireDistinctAnswers(t, version, "{}", "/function arena False True 0.")

	t.Run("another image shares the chunks of its base, and runs under the bootstrap", func(t *testing.T) {
		image := images.NewImage(t, config, base[0], images.NewLayer(t, images.NewFile("function/app.py", imageHandlerSource+"# changed", 0o644)))
		second := decodeJSON[api.Version](t, runCommand(t, run("deploy", "local", "--image", images.WriteLayout(t, image), "--runtime", "python", "--handler", "app.handler")))
		assert.Less(t, *second.NewBytes, second.StoredBytes/4)
		assert.Contains(t, string(c.invoke(t, "local", "", "{}").Body), "/function arena False True 0.")
	})
	t.Run("an update needs no registry", func(t *testing.T) {
		updated := decodeJSON[api.Version](t, runCommand(t, c.newCommand(t, "update", "pulled", "--env", "VENUE=club", "--snapshot", "exec", "--json")))
		assert.Equal(t, version.Config.Image, updated.Config.Image)
		assert.Contains(t, string(c.invoke(t, "pulled", "", "{}").Body), "/function club False True 0.")
	})
	t.Run("Lambda's API deploys an image", func(t *testing.T) {
		created, err := c.newManagementClient(c.ClientConfig().Token, http.DefaultClient).CreateFunction(newContext(t), &lambda.CreateFunctionInput{
			FunctionName: new("managed"), Role: new("ignored"), PackageType: types.PackageTypeImage, Code: &types.FunctionCode{ImageUri: new(publicHost + "/shop:1")},
		})
		require.NoError(t, err)
		assert.Equal(t, digest.Hex, *created.CodeSha256)
		assert.Contains(t, string(c.invoke(t, "managed", "", "{}").Body), "/function arena False True 0.")

		sdk, update := c.newManagementClient(c.ClientConfig().Token, http.DefaultClient), lambda.UpdateFunctionConfigurationInput{FunctionName: new("managed")}
		update.ImageConfig = &types.ImageConfig{Command: []string{"operator.is_"}}
		updated, err := sdk.UpdateFunctionConfiguration(newContext(t), &update)
		require.NoError(t, err)
		assert.Equal(t, update.ImageConfig.Command, updated.ImageConfigResponse.ImageConfig.Command)
		assert.Equal(t, "true", string(c.invoke(t, "managed", "", "null").Body))
		for expected, config := range map[string]types.ImageConfig{"EntryPoint": {EntryPoint: []string{"/other"}}, "white space": {Command: []string{"a b"}}} {
			update.ImageConfig = &config
			_, err = sdk.UpdateFunctionConfiguration(newContext(t), &update)
			assert.ErrorContains(t, err, expected)
		}
	})
	t.Run("an image is a runtime", func(t *testing.T) {
		runtime := decodeJSON[api.Runtime](t, runCommand(t, run("runtime", "add", "python3-debian", reference)))
		assert.Equal(t, version.Config.Image, runtime.Image)
		deployment := newPythonDeployment(t, "packaged", imageHandlerSource)
		deployment.Runtime, deployment.NoReuse = "python3-debian", true
		c.requireDistinctAnswers(t, c.deploy(t, deployment), "{}", "/var/task arena False True 0.")
	})
	t.Run("refusals name their cause", func(t *testing.T) {
		for expected, command := range map[string]*exec.Cmd{
			"401 Unauthorized":         c.newCommand(t, "deploy", "pulled", "--image", reference),
			"--allow-registry":         run("deploy", "pulled", "--image", images.StartRegistry(t).Push(t, "other:1", images.NewImage(t, config))),
			`no executable "node"`:     run("runtime", "add", "nodejs22.x", reference),
			"linux/arm64":              run("deploy", "pulled", "--image", registry.Push(t, "shop:arm", images.NewForeignImage(t, "arm64", config))),
			`no executable "/lambda-e`: run("deploy", "pulled", "--image", registry.Push(t, "shop:empty", images.NewImage(t, config))),
		} {
			output, err := command.CombinedOutput()
			require.Error(t, err)
			assert.Contains(t, string(output), expected)
		}
	})
}
