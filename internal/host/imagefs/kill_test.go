package imagefs_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

const childVariable = "IMAGEFS_TEST_CHILD"

// runBlockedServer is a server in which storeFirstPage waits uninterruptibly for a locked page. It prints the
// address of a listener and never returns.
func runBlockedServer(t *testing.T, storeFirstPage func(*fixture, *imagefs.Volume)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	f := newFixture(t, time.Hour)
	dataChunks, err := f.ListDataChunks(t.Context(), f.Store)
	require.NoError(t, err)
	faulted := make(chan struct{})
	signalFault := sync.OnceFunc(func() { close(faulted) })
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if hash == dataChunks[0] {
				signalFault()
				<-ctx.Done()
			}
			return f.Store.Get(ctx, hash)
		}),
		Subscribe: subscribeTo(f.Store),
	})
	// Like a sandbox, the reader dies with the server.
	reader := newShell(volume.Directory(), "exec cat memory")
	reader.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, reader.Start())
	<-faulted
	go storeFirstPage(f, volume)
	fmt.Println(listener.Addr())
	time.Sleep(time.Hour)
}

// hasThreadInNotification reports whether a thread is blocked uninterruptibly in writev.
func hasThreadInNotification(pid int) bool {
	tasks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, task := range tasks {
		status, _ := os.ReadFile(task + "/status")
		call, _ := os.ReadFile(task + "/syscall")
		if strings.Contains(string(status), "State:\tD") && strings.HasPrefix(string(call), fmt.Sprint(syscall.SYS_WRITEV, " ")) {
			return true
		}
	}
	return false
}

// findBlockedChild returns the ID of a child process that has a thread in a notification, or zero.
func findBlockedChild(pid int) int {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		content, _ := os.ReadFile(list)
		for _, field := range strings.Fields(string(content)) {
			if childID, _ := strconv.Atoi(field); hasThreadInNotification(childID) {
				return childID
			}
		}
	}
	return 0
}

func TestKillDuringBlockedNotificationEndsProcess(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		runBlockedServer(t, func(f *fixture, volume *imagefs.Volume) { volume.InstallRanges(f.ListPages(t, "memory", 0)) })
	}
	killBlockedServer(t, hasThreadInNotification)
}

func TestKillDuringBlockedFillEndsInstaller(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		runBlockedServer(t, (*fixture).fillVolume)
	}
	var installerID int
	killBlockedServer(t, func(pid int) bool {
		installerID = findBlockedChild(pid)
		return installerID != 0
	})
	require.Eventually(t, func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", installerID))
		return err != nil || strings.Contains(string(status), "State:\tZ")
	}, waitTimeout, time.Millisecond)
}

// killBlockedServer runs the test as a child, kills that once isBlocked, and requires it and its listener to end.
func killBlockedServer(t *testing.T, isBlocked func(pid int) bool) {
	directory := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1", "TMPDIR="+directory), os.Stderr
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Process.Kill() })
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Eventually(t, func() bool { return isBlocked(child.Process.Pid) }, waitTimeout, time.Millisecond)
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	require.NotContains(t, string(mounts), directory, "the child's mount must stay in its own namespace")

	require.NoError(t, child.Process.Kill())
	exited := make(chan error, 1)
	go func() { exited <- child.Wait() }()
	require.Eventually(t, func() bool { return len(exited) > 0 }, waitTimeout, time.Millisecond)
	_, err = net.Dial("tcp", strings.TrimSpace(address))
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
