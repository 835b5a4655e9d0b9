package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// exitTimeout allows for the kernel tearing down tens of thousands of sandboxes at once.
const exitTimeout = 2 * time.Minute

// sandboxExitTimeout bounds the wait for sandboxes before their hosts are killed.
const sandboxExitTimeout = time.Minute

// getStarter returns the queue of a goroutine whose thread never exits. The parent-death signal
// follows the thread that forked, not its process.
var getStarter = sync.OnceValue(func() chan<- func() {
	// A node must not keep open what this process inherited, such as a caller's lock or pipe. The
	// call fails only on kernels that are too old for a host anyway.
	_ = unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	tasks := make(chan func())
	go func() {
		runtime.LockOSThread()
		for task := range tasks {
			task()
		}
	}()
	return tasks
})

// startProcess starts a node and records its process in node. Empty stores found a cluster only with isNewCluster.
func (c *Cluster) startProcess(node *Node, isNewCluster bool) error {
	logFile, err := os.OpenFile(c.LogPath(node.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	if node.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return err
	}

	arguments := node.Command
	if node.CPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", node.CPUs}, arguments...)
	}
	if v := c.findVolume(node.Name); v != nil {
		arguments = v.wrapCommand(c.directory, arguments)
	} else {
		_, unlock, err := c.lockNodeData(node.Name)
		if err != nil {
			return err
		}
		defer unlock()
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = c.directory
	command.Stdout, command.Stderr = logFile, logFile
	bootstrap := "BURST_BOOTSTRAP=never"
	if isNewCluster {
		bootstrap = "BURST_BOOTSTRAP=force"
	}
	command.Env = append(slices.Concat(node.Env, []string{bootstrap}, os.Environ()),
		"BURST_TOKEN="+c.initial.Token, "BURST_INVOKE_TOKEN="+c.initial.InvokeToken)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !c.detach {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	started := make(chan error)
	getStarter() <- func() { started <- command.Start() }
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	stat, err := readProcessStat(command.Process.Pid)
	node.PID, node.StartTime = command.Process.Pid, stat.Starttime
	go command.Wait() //nolint:errcheck // only reaps the process; its log has the cause
	return err
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// IsRunning reports whether the node's process exists. A paused node is running.
func (n Node) IsRunning() bool {
	stat, err := readProcessStat(n.PID)
	return err == nil && stat.Starttime == n.StartTime && !hasExited(stat)
}

// hasExited is false while the main thread is a zombie and other threads still hold the process's sockets and locks.
// The state is X while the parent reaps the process.
func hasExited(stat procfs.ProcStat) bool {
	return stat.State == "X" || stat.State == "Z" && stat.NumThreads <= 1
}

func (n Node) isPaused() bool {
	stat, err := readProcessStat(n.PID)
	return err == nil && stat.State == "T"
}

// listDescendants returns the processes below pid, parents first.
func listDescendants(pid int) []int {
	var descendants []int
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid)) // the pattern is valid
	for _, path := range paths {
		content, _ := os.ReadFile(path) // a thread that has exited has no children
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				descendants = append(append(descendants, child), listDescendants(child)...)
			}
		}
	}
	return descendants
}

// signalProcesses ignores processes that have exited.
func signalProcesses(signal syscall.Signal, pids ...int) (err error) {
	for _, pid := range pids {
		if signalErr := syscall.Kill(pid, signal); signalErr != nil && !errors.Is(signalErr, syscall.ESRCH) {
			err = errors.Join(err, fmt.Errorf("send signal %d to process %d: %w", signal, pid, signalErr))
		}
	}
	return err
}

// killNodesAndSandboxes is faster than killNodes on a machine with thousands of sandboxes. They exit
// while their stopped hosts are still their parents: as orphans they would all be siblings, and the
// kernel's work for an exit can grow with the number of those.
func killNodesAndSandboxes(nodes []Node) error {
	var sandboxPIDs []int
	for _, node := range nodes {
		// A host that still ran could save a sandbox's death as a result.
		if node.IsRunning() {
			_ = signalProcesses(syscall.SIGSTOP, node.PID) // killNodes reports a node that takes no signal
		}
	}
	for _, node := range nodes {
		if waitForNone(sandboxExitTimeout, []Node{node}, func(node Node) bool { return node.IsRunning() && !node.isPaused() }) == nil && node.IsRunning() {
			descendants := listDescendants(node.PID)
			_ = signalProcesses(syscall.SIGKILL, descendants...) // any that survive die with the host
			sandboxPIDs = append(sandboxPIDs, descendants...)
		}
	}
	_ = waitForNone(sandboxExitTimeout, sandboxPIDs, isRunnable)
	return killNodes(nodes)
}

// isRunnable is false for a killed process that waits for its stopped host to answer a page fault.
func isRunnable(pid int) bool {
	stat, err := readProcessStat(pid)
	return err == nil && stat.State == "R"
}

// killNodes returns when the nodes have exited. A host's sandboxes die with it.
func killNodes(nodes []Node) error {
	for _, node := range nodes {
		if !node.IsRunning() {
			continue
		}
		pids := []int{node.PID}
		if node.isPaused() {
			pids = append(pids, listDescendants(node.PID)...) // stopped, they cannot notice its exit
		}
		if err := signalProcesses(syscall.SIGKILL, pids...); err != nil {
			return err
		}
	}
	return waitForExit(nodes)
}

func waitForExit(nodes []Node) error {
	if remaining := waitForNone(exitTimeout, nodes, Node.IsRunning); remaining != nil {
		return fmt.Errorf("%s (process %d) has not exited after %s", remaining[0].Name, remaining[0].PID, exitTimeout)
	}
	return nil
}

// waitForNone returns nil once each of items has stopped being pending, or after timeout the items from the first pending one.
func waitForNone[Item any](timeout time.Duration, items []Item, isPending func(Item) bool) []Item {
	for deadline := time.Now().Add(timeout); len(items) > 0; {
		if !isPending(items[0]) {
			items = items[1:]
		} else if time.Sleep(pollInterval); time.Now().After(deadline) {
			return items
		}
	}
	return nil
}
