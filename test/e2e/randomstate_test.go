package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestFullSnapshotRefusesAPoolUntilItsCallSiteIsAccepted(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	source := writeFiles(t, map[string]string{"app.py": `import io, os
pool = io.BytesIO(os.urandom(4096))
def handler(event, context):
    return pool.read(16).hex()`})
	deploy := []string{"deploy", "codes", source, "--runtime", "python", "--handler", "app.handler", "--snapshot", "full"}
	requireRefusal := func(arguments ...string) {
		output, err := cluster.newCommand(t, arguments...).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Regexp(t, `(?s)Sandbox.SharedRandomState.*app.py:2: .*--accept-shared-random "app.py:2"`, string(output))
	}

	requireRefusal(deploy...)
	requireRefusal(append(deploy, "--accept-shared-random", "app.py:20", "--accept-shared-random", "pp.py")...)
	const accepted = `app.py:2: .* \(accepted\)`
	require.Regexp(t, accepted, runCommand(t, cluster.newCommand(t, append(deploy, "--accept-shared-random", "app.py:2")...)))
	require.Regexp(t, accepted, runCommand(t, cluster.newCommand(t, "update", "codes", "--env", "A=1")))
	requireRefusal("update", "codes", "--accept-shared-random", "")
}
