package corpus

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

func (f *function) withLayerFile(name, content string) *function {
	path := filepath.Join(f.directory, "root/opt", name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o644))
	return f
}

// withServerScript makes f an HTTP server on port 8080, as a deploy with --port does.
func (f *function) withServerScript(name string) *function {
	f.spec.Runtime, f.spec.Language, f.spec.Handler, f.spec.Port = bundle.RuntimeProvided, f.spec.Runtime, name, 8080
	return f
}

func TestPythonProcessesThePathFilesOfThePackageAndItsLayers(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", `import from_layer, from_package, sys
def handler(event, context): return sys.instance_id`).
		withFile("package.pth", "files\r\nimport sys, uuid; sys.instance_id = uuid.uuid4().hex\r\n").withFile("files/from_package.py", "").
		withFile("model.pth", "PK\x03\x04\x00\x00\x80\xff").
		withLayerFile("python/layer.pth", "files\n").withLayerFile("python/files/from_layer.py", "").
		withVariable("PYTHONPATH", "/opt/python") // the suite's root was extracted without a layer
	requireDifferentAnswers(t, f.deployAs(barrier.Early))
}

func TestNodeLayerForItsMajorVersionIsRefusedWithTheRemedy(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "node", "--print", "parseInt(process.versions.node) + ''").Output()
	require.NoError(t, err)
	f := node.newInlineFunction(t, ".js", "exports.handler = async () => {};").withLayerFile("nodejs/node4/node_modules/codec/index.js", "")
	f.deployAs(barrier.Full)
	f.withLayerFile("nodejs/node"+strings.TrimSpace(string(output))+"/node_modules/codec/index.js", "")
	_, err = manager.Snapshot(t.Context(), f.directory, f.spec)
	require.ErrorContains(t, err, "move its modules to nodejs/node_modules")
}

func TestPythonServerProcessesThePathFilesOfItsLayers(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", "").withFile("server.py", `import from_layer, json, sys, wsgiref.simple_server
def application(_environment, start_response):
    start_response("200 OK", [("Content-Type", "application/json")])
    return [json.dumps(sys.path_file_count).encode()]
wsgiref.simple_server.make_server("127.0.0.1", 8080, application).serve_forever()`).
		withLayerFile("python/layer.pth", "files\nimport sys; sys.path_file_count = getattr(sys, 'path_file_count', 0) + 1\n").withLayerFile("python/files/from_layer.py", "").
		withVariable("PYTHONPATH", "/opt/python").withServerScript("server.py")
	require.JSONEq(t, "1", f.deployAs(barrier.Full).restore().call("0"))
}

func TestNodeServerWithALayerForItsMajorVersionIsRefused(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "node", "--print", "parseInt(process.versions.node) + ''").Output()
	require.NoError(t, err)
	f := node.newInlineFunction(t, ".js", "").withFile("server.js", `require("node:http").createServer().listen(8080);`).
		withLayerFile("nodejs/node"+strings.TrimSpace(string(output))+"/node_modules/codec/index.js", "").withServerScript("server.js")
	_, err = manager.Snapshot(t.Context(), f.directory, f.spec)
	require.ErrorContains(t, err, "move its modules to nodejs/node_modules")
}
