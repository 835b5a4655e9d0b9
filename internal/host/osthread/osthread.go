// Package osthread runs code that changes per-thread kernel state, such as
// namespaces and ptrace attachments.
package osthread

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// RunDisposable calls function on an OS thread that exits afterwards, so that
// no other goroutine inherits the thread's state.
func RunDisposable(function func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			result <- function()
			return
		}
		// The main thread cannot exit. Holding it forces another thread.
		defer runtime.UnlockOSThread()
		result <- RunDisposable(function)
	}()
	return <-result
}
