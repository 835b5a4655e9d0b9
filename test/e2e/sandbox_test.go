package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// temporaryFilesSource checks and then changes files that its initialization wrote.
const temporaryFilesSource = `
import os
contents = {"/tmp/small": os.urandom(100), "/tmp/large": os.urandom(4 << 20)}
for path, data in contents.items():
    with open(path, "wb") as file:
        file.write(data)
def handler(event, context):
    for path, data in contents.items():
        assert open(path, "rb").read() == data
        with open(path, "ab") as file:
            file.write(b"appended")
        assert open(path, "rb").read() == data + b"appended"
    return sorted(os.listdir("/tmp"))
`

func TestEachCopyGetsTheTemporaryFilesOfItsSnapshot(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	deployment := newPythonDeployment(t, "files", temporaryFilesSource)
	deployment.NoReuse = true
	cluster.deploy(t, deployment)
	for index := range 4 {
		require.JSONEq(t, `["large", "small"]`, string(cluster.invoke(t, "files", fmt.Sprint("copy-", index), "{}").Body))
	}
}
