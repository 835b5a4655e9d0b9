//go:build thirdparty

package applications

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// packagers has a function for each directory of testdata. It completes the deployment and its package, and
// returns the result of the application in a plain process.
var packagers = map[string]func(t *testing.T, name string, deployment *client.Deployment) (freshResult []byte){
	"python": packagePython, "nodejs": packageNode, "golang": packageGo,
}

func runCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", command, output)
}

func newFreshCommand(t *testing.T, deployment *client.Deployment, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newContext(t), name, arguments...)
	command.Dir = deployment.Path
	for variable, value := range deployment.Env {
		command.Env = append(command.Env, variable+"="+value)
	}
	return command
}

// runFresh returns the result, and the paths of the installed packages that it needed.
func runFresh(t *testing.T, deployment *client.Deployment, script string) (result []byte, packages []string) {
	script, err := filepath.Abs(script)
	require.NoError(t, err)
	outputPath := filepath.Join(t.TempDir(), "output.json")
	runCommand(t, newFreshCommand(t, deployment, deployment.Interpreter, script, event, outputPath))
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	var output struct {
		Result   json.RawMessage
		Packages []string
	}
	require.NoError(t, json.Unmarshal(content, &output))
	return output.Result, output.Packages
}

func packagePython(t *testing.T, name string, deployment *client.Deployment) []byte {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	deployment.Runtime, deployment.Interpreter = api.RuntimePython, cacheDirectory+"/burst-ci/python-applications/bin/python"
	runCommand(t, exec.Command("cp", "testdata/python/"+name+".py", deployment.Path+"/app.py"))
	result, packages := runFresh(t, deployment, "testdata/run_fresh.py")
	runCommand(t, exec.Command("cp", append([]string{"-rpLt", deployment.Path}, packages...)...))
	return result
}

func packageNode(t *testing.T, name string, deployment *client.Deployment) []byte {
	deployment.Runtime, deployment.Interpreter = api.RuntimeNodeJS, "node"
	runCommand(t, exec.Command("cp", "testdata/nodejs/"+name+".mjs", deployment.Path+"/app.mjs"))
	copyNodeModules(t, deployment.Path)
	result, _ := runFresh(t, deployment, "testdata/run_fresh.mjs")
	return result
}

var packageImport = regexp.MustCompile(`from "((?:@[\w-]+/)?[\w-]+)["/]`)

// copyNodeModules copies the packages that app.mjs in directory imports, with their dependencies. Query builders load pg by name.
func copyNodeModules(t *testing.T, directory string) {
	source, err := os.ReadFile(directory + "/app.mjs")
	require.NoError(t, err)
	selector := "#pg, #pg *"
	for _, match := range packageImport.FindAllSubmatch(source, -1) {
		selector += fmt.Sprintf(", [name=%[1]q], [name=%[1]q] *", match[1])
	}
	output, err := exec.Command("npm", "query", "--prefix", "testdata/nodejs", selector).Output()
	require.NoError(t, err)
	var packages []struct{ Location string }
	require.NoError(t, json.Unmarshal(output, &packages))
	command := exec.Command("cp", "-r", "--parents", "-t", directory)
	command.Dir = "testdata/nodejs"
	for _, installed := range packages {
		command.Args = append(command.Args, installed.Location)
	}
	runCommand(t, command)
}

func packageGo(t *testing.T, name string, deployment *client.Deployment) []byte {
	deployment.Runtime = api.RuntimeProvided
	build := exec.Command("go", "-C", "testdata/golang", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", deployment.Path+"/bootstrap", "./"+name)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	runCommand(t, build)

	results := make(chan []byte, 1)
	runtimeAPI := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			w.Header().Set("Lambda-Runtime-Aws-Request-Id", "fresh")
			w.Header().Set("Lambda-Runtime-Deadline-Ms", strconv.FormatInt(time.Now().Add(waitTimeout).UnixMilli(), 10))
			fmt.Fprint(w, event)
			return
		}
		if body, err := io.ReadAll(request.Body); err == nil && path.Base(request.URL.Path) == "response" {
			results <- body
		}
		w.WriteHeader(http.StatusForbidden) // makes the client exit
	}))
	defer runtimeAPI.Close()
	command := newFreshCommand(t, deployment, "./bootstrap")
	command.Env = append(command.Env, "AWS_LAMBDA_RUNTIME_API="+runtimeAPI.Listener.Addr().String())
	output, _ := command.CombinedOutput()
	require.Len(t, results, 1, "%s", output)
	return <-results
}
