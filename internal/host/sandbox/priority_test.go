package sandbox

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

func TestSandboxDoesNotInheritTheLaunchersPriority(t *testing.T) {
	t.Parallel()
	s := restore(t, python.openImage(t))
	invoke[any](t, s, "pass")
	for _, id := range s.ListThreadIDs() {
		attributes, err := unix.SchedGetAttr(id, 0)
		require.NoError(t, err)
		require.EqualValues(t, min(19, launcher.GetNice()+launcher.NiceIncrement), attributes.Nice)
	}
}

func TestSandboxStartsWithoutTheCapabilityToSetPriorities(t *testing.T) {
	t.Parallel()
	child := exec.Command("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice", os.Args[0], "-test.v", "-test.run=^TestSandboxDoesNotInheritTheLaunchersPriority$")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
}
