package imagefs

import (
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// namespaceVariable holds the pid of the process that has entered its namespace.
const namespaceVariable = "BURST_MOUNT_NAMESPACE_PID"

// EnterMountNamespace moves the process into a mount namespace of its own, so that its mounts end
// with it, even after SIGKILL. Only one thread can unshare, so it executes the program again with
// the same pid and arguments, and returns nil in that second execution. Call it before any work
// that must not be repeated.
func EnterMountNamespace() error {
	pid := strconv.Itoa(os.Getpid())
	if os.Getenv(namespaceVariable) == pid {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find executable: %w", err)
	}
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create mount namespace (a host must run as root): %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop mount propagation: %w", err)
	}
	if err := os.Setenv(namespaceVariable, pid); err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", executable, unix.Exec(executable, os.Args, os.Environ()))
}
