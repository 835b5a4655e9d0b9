package corpus

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

func (f *function) withLayerFile(name, content string) *function {
	path := filepath.Join(f.directory, "root/opt", name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o644))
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
