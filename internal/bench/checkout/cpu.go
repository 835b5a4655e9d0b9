package checkout

import (
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/host/threadstate"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	roleRedis     = "redis"
	roleGenerator = "generator and provider"
	// roleExited is for the sandboxes that ended, and roleSandbox precedes the process name of the others.
	roleExited, roleSandbox = "exited sandboxes", "host's children: "

	roleAllSandboxes = "host's children"

	clockTick = 10 * time.Millisecond
)

// cpuTimes holds the CPU time of each role.
type cpuTimes map[string]time.Duration

func (t cpuTimes) subtract(earlier cpuTimes) cpuTimes {
	for role, cpuTime := range earlier {
		t[role] -= cpuTime
	}
	return t
}

// addNodeWait adds the time that the threads of a node and of the processes below it have waited for a CPU.
func (t cpuTimes) addNodeWait(node localcluster.Node) {
	if !node.IsRunning() {
		return
	}
	threadIDs, _ := procfile.ListNumbers(procfile.Path(node.PID, "task"))
	ownWait := threadstate.Read(threadIDs).QueueTime
	t[strings.Join(node.Roles, "+")] += ownWait
	if node.HasRole(api.RoleHost) {
		t[roleAllSandboxes] += threadstate.ReadProcessTree(node.PID).QueueTime - ownWait
	}
}

func (t cpuTimes) addServers(processes processSet) {
	t[roleGenerator] += threadstate.ReadCPUTime(os.Getpid())
	for role, commands := range processes {
		for _, command := range commands {
			t[role] += threadstate.ReadCPUTime(command.Process.Pid)
		}
	}
}

// addNode adds a running node and the processes below it.
func (t cpuTimes) addNode(node localcluster.Node) {
	if !node.IsRunning() {
		return
	}
	t[strings.Join(node.Roles, "+")] += threadstate.ReadCPUTime(node.PID)
	if !node.HasRole(api.RoleHost) {
		return
	}
	for _, pid := range append(node.ListDescendants(), node.PID) {
		process, _ := procfs.NewProc(pid)
		stat, err := process.Stat()
		if err != nil {
			continue // it has been reaped
		}
		t[roleExited] += time.Duration(stat.CUTime+stat.CSTime) * clockTick
		if pid != node.PID {
			t[roleSandbox+stat.Comm] += threadstate.ReadCPUTime(pid)
		}
	}
}
