package e2e

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// newZipDeployment zips files, without Unix modes, and links, each by its path.
func newZipDeployment(t *testing.T, runtime, handler string, files, links map[string]string) client.Deployment {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	add := func(header *zip.FileHeader, text string) {
		w, err := archive.CreateHeader(header)
		require.NoError(t, err)
		_, err = w.Write([]byte(text))
		require.NoError(t, err)
	}
	for name, text := range files {
		add(&zip.FileHeader{Name: name}, text)
	}
	for name, target := range links {
		header := &zip.FileHeader{Name: name}
		header.SetMode(fs.ModeSymlink | 0o777)
		add(header, target)
	}
	require.NoError(t, archive.Close())

	deployment := client.Deployment{Function: "zipped", Path: filepath.Join(t.TempDir(), "function.zip")}
	deployment.Runtime, deployment.Handler = runtime, handler
	require.NoError(t, os.WriteFile(deployment.Path, content.Bytes(), 0o644))
	return deployment
}

func TestZipPackages(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	requireAnswer := func(t *testing.T, event, expected string) {
		t.Helper()
		result := c.invoke(t, "zipped", "", event)
		require.Empty(t, result.FunctionError, "%s", result.Body)
		assert.Contains(t, string(result.Body), expected)
	}

	t.Run("symbolic links", func(t *testing.T) {
		files := map[string]string{
			"package.json": `{"type": "module"}`,
			"index.js":     `export const handler = async () => (await import("a")).default;`,
			"node_modules/.pnpm/a@1/node_modules/a/index.js": `module.exports = require("b");`,
			"node_modules/.pnpm/b@1/node_modules/b/index.js": `module.exports = "linked";`,
		}
		links := map[string]string{
			"node_modules/a":                        ".pnpm/a@1/node_modules/a",
			"node_modules/.pnpm/a@1/node_modules/b": "../../b@1/node_modules/b",
		}
		c.deploy(t, newZipDeployment(t, api.RuntimeNodeJS, "index.handler", files, links))
		requireAnswer(t, "{}", "linked")

		links["outward"] = "../../file"
		_, err := c.client.Deploy(newContext(t), newZipDeployment(t, api.RuntimeNodeJS, "index.handler", files, links))
		assert.ErrorContains(t, err, `"outward"`)
		requireAnswer(t, "{}", "linked")
	})

	t.Run("no executable bit", func(t *testing.T) {
		binary := filepath.Join(t.TempDir(), "bootstrap")
		runCommand(t, exec.Command("go", "build", "-o", binary, "../../examples/payment"))
		content, err := os.ReadFile(binary)
		require.NoError(t, err)
		deployment := newZipDeployment(t, api.RuntimeProvided, "", map[string]string{"bootstrap": string(content)}, nil)
		deployment.Env = map[string]string{"STATE_MB": "1"}
		c.deploy(t, deployment)
		requireAnswer(t, "{}", "checksum")
	})

	t.Run("wrapping directory", func(t *testing.T) {
		files := map[string]string{`app\main.py`: "def handler(event, context): return __file__"}
		for handler, expected := range map[string]string{"main.handler": "/var/task/main.py", "app/main.handler": "/var/task/app/main.py"} {
			c.deploy(t, newZipDeployment(t, api.RuntimePython, handler, files, nil))
			requireAnswer(t, "{}", expected)
		}
	})
}
