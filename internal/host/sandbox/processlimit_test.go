package sandbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	processLimitVariable = "SANDBOX_TEST_HAS_PROCESS_LIMIT"
	// The threads of four sandboxes exceed testProcessLimit, and those of one stay below its shortage.
	testProcessLimit = 800
	startThreads     = `
import threading
threading.stack_size(64 << 10)
for _ in range(250):
    threading.Thread(target=threading.Event().wait, daemon=True).start()`
	leaveZombies = `
for _ in range(250):
    if os.fork() == 0:
        os._exit(0)`
)

func TestShortageOfProcessIDsKillsTheLargestSandboxAndFailsNoClone(t *testing.T) {
	t.Parallel()
	if os.Getenv(processLimitVariable) == "" {
		rerunWithProcessLimit(t)
		return
	}
	image := python.openImage(t)
	bystander := restore(t, image)
	for _, event := range []string{startThreads, leaveZombies} {
		var large []*Sandbox
		for range 5 {
			large = append(large, restore(t, image))
			result, err := tryInvoke(t.Context(), large[len(large)-1], event)
			if err != nil {
				require.ErrorIs(t, err, errNoProcessIDs)
			}
			require.Empty(t, result.FunctionError, "%s", result.Body)
			invoke[any](t, bystander, "import threading\nthreading.Thread(target=int).start()")
		}
		killedCount := 0
		for _, s := range large {
			if s.isKilled.Load() {
				killedCount++
			}
			s.Kill()
			<-s.Done()
		}
		assert.GreaterOrEqual(t, killedCount, 3)
	}
}

func TestProcessIDsOfOtherProcessesKillNoSandboxThatFitsBesideThem(t *testing.T) {
	t.Parallel()
	if os.Getenv(processLimitVariable) == "" {
		rerunWithProcessLimit(t)
		return
	}
	image := python.openImage(t)
	for range testProcessLimit * 3 / 4 {
		other := exec.Command("true")
		require.NoError(t, other.Start()) // It holds its ID until Wait.
		t.Cleanup(func() { assert.NoError(t, other.Wait()) })
	}
	small := restore(t, image)
	invoke[any](t, small, "import threading\nthreading.Thread(target=int).start()")

	_, err := tryInvoke(t.Context(), restore(t, image), startThreads)
	require.ErrorIs(t, err, errNoProcessIDs)
}

// rerunWithProcessLimit runs the test again in a child process, in a cgroup of testProcessLimit.
func rerunWithProcessLimit(t *testing.T) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	own := regexp.MustCompile(`(?m)^\d+:pids:(.*)$`).FindSubmatch(memberships)
	if own == nil {
		t.Skip("the test needs the pids controller of cgroup v1")
	}
	directory, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/pids", string(own[1])), "sandbox-test-")
	require.NoError(t, err)
	defer os.Remove(directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "pids.max"), []byte(strconv.Itoa(testProcessLimit)), 0))
	command := exec.Command("sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, directory, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), processLimitVariable+"=1", "GOMAXPROCS=4")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
