//go:build upgrade

package upgrade

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/burst-runtime/burst/internal/localcluster"
)

// supervisedVariable is set in the process that runs the tests.
const supervisedVariable = "BURST_UPGRADE_TEST_IS_SUPERVISED"

// TestMain runs the tests in a child process, because their nodes are detached, and a panic or a timeout skips every t.Cleanup.
func TestMain(m *testing.M) {
	if os.Getenv(supervisedVariable) != "" {
		// Each test runs a cluster, which needs several cores and up to 2 GB of disk.
		if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.NumCPU()/4))); err != nil {
			panic(err)
		}
		m.Run()
	} else if err := superviseTests(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// superviseTests gives the child its own temporary directory, and afterwards stops every cluster in that and removes it.
func superviseTests() error {
	directory, err := os.MkdirTemp("", "burst-upgrade-")
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	tests := exec.Command(os.Args[0], os.Args[1:]...)
	tests.Env = append(os.Environ(), supervisedVariable+"=1", "TMPDIR="+directory)
	tests.Stdout, tests.Stderr, tests.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := tests.Start(); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	go func() { _ = tests.Process.Signal(<-signals) }() // It fails only after the exit.
	err = tests.Wait()
	// The group holds the commands that could still start a node. It is empty after a normal exit.
	_ = syscall.Kill(-tests.Process.Pid, syscall.SIGKILL)

	descriptions, _ := filepath.Glob(filepath.Join(directory, "*", "*", "cluster.json")) // The pattern is valid.
	for _, path := range descriptions {
		cluster, openErr := localcluster.Open(filepath.Dir(path))
		if err = errors.Join(err, openErr); openErr == nil {
			err = errors.Join(err, cluster.Down())
		}
	}
	return errors.Join(err, os.RemoveAll(directory))
}
