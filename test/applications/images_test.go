//go:build thirdparty

package applications

import (
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	images "github.com/burst-runtime/burst/internal/ociimage/ociimagetest"
)

var useImages = flag.Bool("images", false, "deploy each application as an image, with Python's packages in site-packages")

// convertToImage replaces the package of deployment by an image that has it in /app, beside the machine's interpreter.
func convertToImage(t *testing.T, deployment *client.Deployment) {
	config := v1.Config{WorkingDir: "/app"}
	var machinePaths []string
	if deployment.Runtime == api.RuntimeProvided {
		config.Cmd, deployment.Runtime, deployment.Handler = []string{"/app/bootstrap"}, "", ""
	} else {
		interpreter, err := exec.LookPath(deployment.Interpreter)
		require.NoError(t, err)
		config.Env, machinePaths = []string{"PATH=" + filepath.Dir(interpreter)}, []string{interpreter}
		if deployment.Runtime == api.RuntimePython {
			machinePaths = append(machinePaths, listPythonPaths(t, interpreter, deployment.Path)...)
		}
	}
	var entries []images.Entry
	require.NoError(t, fs.WalkDir(os.DirFS(deployment.Path), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(deployment.Path, name))
		entries = append(entries, images.NewFile("app/"+name, string(content), 0o755))
		return err
	}))
	deployment.Image = images.WriteLayout(t, images.NewImage(t, config, images.NewMachineLayer(t, machinePaths...), images.NewLayer(t, entries...)))
	deployment.Path, deployment.Interpreter = "", ""
}

// listPythonPaths returns the standard library and the installed packages that directory has copies of. It deletes those copies.
func listPythonPaths(t *testing.T, interpreter, directory string) []string {
	library := filepath.Join(interpreter, "../../lib/python3.11")
	paths, err := filepath.Glob(library + "/*")
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "site-packages" })
	packages, err := filepath.Glob(library + "/site-packages/*")
	require.NoError(t, err)
	for _, installed := range packages {
		copied := filepath.Join(directory, filepath.Base(installed))
		if _, err := os.Stat(copied); err == nil && filepath.Base(installed) != "__pycache__" {
			paths = append(paths, installed)
			require.NoError(t, os.RemoveAll(copied))
		}
	}
	return append(paths, interpreter+"3")
}
