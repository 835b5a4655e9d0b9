//go:build thirdparty

package e2e

import (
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

func TestJavaBootstrapIsBuiltFromItsSource(t *testing.T) {
	t.Parallel()
	readClasses := func(jarPath string) string {
		const script = "import sys, zipfile; jar = zipfile.ZipFile(sys.argv[1]); print([(name, jar.read(name)) for name in jar.namelist()])"
		return runCommand(t, exec.CommandContext(t.Context(), "python3", "-c", script, jarPath))
	}
	built := filepath.Join(t.TempDir(), "built.jar")
	runCommand(t, exec.CommandContext(t.Context(), "../../internal/bundle/java/build", built))
	isCurrent := readClasses(built) == readClasses("../../internal/bundle/java/burst-bootstrap.jar")
	require.True(t, isCurrent, "run internal/bundle/java/build, and commit the jar")
}

func TestJavaHandlers(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	classes, directory := t.TempDir(), t.TempDir()
	jarPath := filepath.Join(directory, "lib/shop.jar")
	require.NoError(t, os.Mkdir(filepath.Dir(jarPath), 0o755))
	runCommand(t, exec.CommandContext(t.Context(), "javac", "-d", classes, "testdata/java/Context.java", "testdata/java/RequestHandler.java", "testdata/java/Handlers.java"))
	runCommand(t, exec.CommandContext(t.Context(), "jar", "--create", "--file", jarPath, "-C", classes, "."))
	runCommand(t, c.newCommand(t, "runtime", "add", "java17", "--from-machine"))

	deployment := client.Deployment{Function: "checkout", Path: jarPath}
	deployment.Runtime, deployment.Handler, deployment.NoReuse = "java17", "shop.Handlers$Checkout", true
	version := c.deploy(t, deployment)
	assert.Equal(t, []string{"java17", api.SnapshotFull}, []string{version.Config.Runtime, version.SnapshotMode})
	const seats = `"seats":{"friday":[{"row":"é\u0001\"","number":7,"tier":"FLOOR"}]},"extra":[1,2.5,9007199254740993,null,{"a":true}],"time":1893553445.250000000`
	c.requireDistinctAnswers(t, version, `{`+seats+`, "totalCents": 100, "TotalCents": 1, "note": "n", "unknown": []}`, `{"order":{`+seats+`,"totalCents":107},"hasTime":true,"token":"`)

	for event, expectedType := range map[string]string{
		"{}": "java.lang.IllegalStateException", `{"totalCents": "x"}`: "Runtime.UnmarshalError", `{"seats": [1, 2]}`: "Runtime.UnmarshalError", `{"a": 1,}`: "Runtime.UnmarshalError",
	} {
		assert.Equal(t, expectedType, c.invoke(t, "checkout", "", event).FunctionError, event)
	}
	c.invoke(t, "checkout", "order-1", "{}")
	assert.Contains(t, runCommand(t, c.newCommand(t, "logs", "checkout", "order-1")), "handling order-1\n")

	deployment.Path, deployment.Handler, deployment.NoReuse = directory, "shop.Handlers::echo", false
	c.deploy(t, deployment)
	for _, event := range []string{"not JSON", "second"} {
		assert.Equal(t, event, string(c.invoke(t, "checkout", "", event).Body))
	}
	_, err := c.client.Update(newContext(t), "checkout", api.UpdateRequest{Config: map[string]any{"handler": "shop.Handlers::absent"}})
	require.ErrorContains(t, err, "has no public method absent")
}
