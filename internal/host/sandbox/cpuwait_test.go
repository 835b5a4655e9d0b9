package sandbox

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Initialization ends when it has waited longer than its timeout for a CPU that a process outside the sandbox uses.
func TestWaitForACPUDoesNotCountAgainstInitialization(t *testing.T) {
	t.Parallel()
	var allowed, selected unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpuIndex := 64*len(allowed) - 1 // A sandbox cannot bind a thread to the first CPUs, which are its virtual ones.
	for !allowed.IsSet(cpuIndex) {
		cpuIndex--
	}
	selected.Set(cpuIndex)
	for range 2 {
		busyLoop := exec.CommandContext(t.Context(), "sh", "-c", "while kill -0 $PPID; do :; done")
		busyLoop.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // for a scheduling group with a whole weight
		require.NoError(t, busyLoop.Start())
		t.Cleanup(func() { _ = busyLoop.Wait() })
		require.NoError(t, unix.SchedSetaffinity(busyLoop.Process.Pid, &selected))
	}
	fixture := python.withInit(fmt.Sprintf(`import os
allowed = os.sched_getaffinity(0)
os.sched_setaffinity(0, [%d])
with open("/proc/thread-self/schedstat") as times:
    while int(os.pread(times.fileno(), 99, 0).split()[1]) < 6e9:
        pass
os.sched_setaffinity(0, allowed)`, cpuIndex))
	fixture.spec.InitTimeout = 5 * time.Second
	booted, err := sharedManager.Boot(t.Context(), fixture.newDirectory(t), fixture.spec)
	require.NoError(t, err)
	booted.Kill()
	<-booted.Done()
}
