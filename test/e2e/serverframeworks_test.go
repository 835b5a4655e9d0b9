//go:build thirdparty

package e2e

import (
	"net/http"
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
	for name := range strings.FieldsSeq("annotated_doc annotated_types anyio click fastapi h11 httptools idna pydantic pydantic_core starlette typing_extensions.py typing_inspection uvicorn uvloop") {
		runCommand(t, exec.CommandContext(t.Context(), "cp", "--archive", filepath.Join(prefix, "lib/python3.11/site-packages", name), filepath.Join(layer, "python")))
	}
	for _, loop := range []string{"asyncio", "uvloop"} {
		t.Run("FastAPI on "+loop, func(t *testing.T) {
			deployment := newServerDeployment("fastapi", "testdata/servers/fastapi", api.RuntimePython, "-m uvicorn app:app --port 8080 --loop "+loop)
			deployment.Interpreter, deployment.Layers = filepath.Join(prefix, "bin/python3"), []string{layer}
			c.requireServerCopies(t, deployment, api.SnapshotFull)
		})
	}
	for flags, mode := range map[string]string{"--loop asyncio --http h11": api.SnapshotFull, "--loop uvloop --http httptools": api.SnapshotExec, "--workers 2": api.SnapshotExec} {
		t.Run("FastAPI finishes a request after its response with "+flags, func(t *testing.T) {
			deployment := newServerDeployment("orders", writeFiles(t, map[string]string{"app.py": lateCommitSource}), api.RuntimePython, "-m uvicorn app:app --port 8080 "+flags)
			deployment.Interpreter, deployment.Layers, deployment.URL = filepath.Join(prefix, "bin/python3"), []string{layer}, api.URLPublic
			deployment.AllowInvoke = []string{"orders"} // A caller's result waits for the server's close, so it has the whole log.
			if mode == api.SnapshotExec {
				deployment.Snapshot = mode
			}
			require.Equal(t, mode, c.deploy(t, deployment).SnapshotMode)
			id := urlRequest{method: http.MethodPost, url: c.ClientConfig().Endpoints[0] + api.URLPathPrefix + "orders/"}.expect(t, http.StatusOK).header.Get(api.HeaderInvocationID)
			require.Regexp(t, "(?s)mailed.*committed|committed.*mailed", runCommand(t, c.newCommand(t, "logs", "orders", id)))
		})
	}
}

const lateCommitSource = `
import asyncio, fastapi

app = fastapi.FastAPI()

async def finish(word):
    await asyncio.sleep(0.02)
    print(word, flush=True)

async def open_session():
    yield
    await finish("committed")

@app.post("/", dependencies=[fastapi.Depends(open_session)])
async def order(tasks: fastapi.BackgroundTasks):
    tasks.add_task(finish, "mailed")
`
