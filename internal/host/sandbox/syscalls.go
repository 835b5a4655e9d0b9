package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// handleNotification completes a system call that the seccomp filter passed to
// the host. It does not block.
func (m *Manager) handleNotification(call *seccomp.Notification) {
	var stat unix.Stat_t
	// Should this fail, the thread is gone, and user 0 owns no sandbox.
	_ = unix.Stat("/proc/"+strconv.Itoa(call.ThreadID), &stat)
	s := m.findSandbox(stat.Uid)
	if s == nil {
		call.Fail(unix.EPERM)
		return
	}
	var complete func(*seccomp.Notification)
	switch call.Number {
	case unix.SYS_SOCKET:
		m.metrics.socketCalls.Inc()
		complete = s.openSocket
	case unix.SYS_MADVISE, unix.SYS_MREMAP:
		m.metrics.memoryCalls.Inc()
		if s.mayTouchSnapshotMemory(call) {
			complete = s.completeMemoryCall
		}
	default:
		s.killTargets.add(findKillTarget(call))
	}
	if complete == nil {
		call.Continue()
		return
	}
	go func() {
		s.callMu.Lock()
		defer s.callMu.Unlock()
		complete(call)
	}()
}

// socketArgumentErrors are the failures of socket that its caller causes.
var socketArgumentErrors = []syscall.Errno{unix.EAFNOSUPPORT, unix.EPROTONOSUPPORT, unix.ESOCKTNOSUPPORT, unix.EINVAL, unix.EACCES, unix.EPERM}

// openSocket creates the socket in the sandbox's private network.
func (s *Sandbox) openSocket(call *seccomp.Notification) {
	domain, socketType, protocol := int(int32(call.Args[0])), int(int32(call.Args[1])), int(int32(call.Args[2]))
	descriptor, err := s.network.OpenSocket(domain, socketType, protocol)
	if errno, _ := errors.AsType[syscall.Errno](err); slices.Contains(socketArgumentErrors, errno) {
		call.Fail(errno)
		return
	} else if err != nil {
		// The handler must not save the host's failure as its own result.
		s.fail(fmt.Errorf("create a socket: %w", err))
		return
	}
	defer unix.Close(descriptor)
	call.ReturnDescriptor(descriptor, socketType&unix.SOCK_CLOEXEC != 0)
}
