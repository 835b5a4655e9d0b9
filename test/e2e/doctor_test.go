package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkSandboxes runs setup and then burst doctor in new PID and mount namespaces, and returns the
// problem that doctor has with sandboxes.
func checkSandboxes(t *testing.T, setup string) string {
	reserveCluster(t, 0)
	script := `test $$ = 1 && mount -t proc proc /proc && ` + setup + ` && exec "$0" doctor --json`
	command := exec.CommandContext(t.Context(), "sh", "-c", script, binaryPath)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir()}
	output, _ := command.Output() // other checks may fail
	diagnoses := decodeJSON[[]struct{ Check, Problem string }](t, string(output))
	require.Equal(t, "this machine can run sandboxes", diagnoses[0].Check)
	return diagnoses[0].Problem
}

func TestSandboxStartsWhereMemoryFilesAreNotExecutableByDefault(t *testing.T) {
	const setting = "/proc/sys/vm/memfd_noexec" // each PID namespace has its own
	if _, err := os.Stat(setting); err != nil {
		t.Skip("vm.memfd_noexec needs Linux 6.3")
	}
	require.Empty(t, checkSandboxes(t, "echo 1 > "+setting))
}

func TestDoctorFailsWhereNoSandboxCanStart(t *testing.T) {
	require.Contains(t, checkSandboxes(t, "mount --bind /dev/null /dev/fuse"), "mount FUSE")
}
