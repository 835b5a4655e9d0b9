//go:build thirdparty

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestServerFrameworksRunUnchanged(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	t.Run("Express", func(t *testing.T) {
		c.requireServerCopies(t, newServerDeployment("express", "testdata/express", api.RuntimeNodeJS, "server.js"), api.SnapshotFull)
	})

	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	prefix, layer := filepath.Join(cacheDirectory, "burst-ci/python-libraries"), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(layer, "python"), 0o755))
	for name := range strings.FieldsSeq("annotated_doc annotated_types anyio click fastapi h11 idna pydantic pydantic_core starlette typing_extensions.py typing_inspection uvicorn uvloop") {
		runCommand(t, exec.CommandContext(t.Context(), "cp", "--archive", filepath.Join(prefix, "lib/python3.11/site-packages", name), filepath.Join(layer, "python")))
	}
	for _, loop := range []string{"asyncio", "uvloop"} {
		t.Run("FastAPI on "+loop, func(t *testing.T) {
			deployment := newServerDeployment("fastapi", "testdata/servers/fastapi", api.RuntimePython, "-m uvicorn app:app --port 8080 --loop "+loop)
			deployment.Interpreter, deployment.Layers = filepath.Join(prefix, "bin/python3"), []string{layer}
			c.requireServerCopies(t, deployment, api.SnapshotFull)
		})
	}
}
