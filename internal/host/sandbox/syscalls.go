package sandbox

import (
	"cmp"
	"errors"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// handleNotification completes a system call that the seccomp filter passed to
// the host. It does not block.
func (m *Manager) handleNotification(call *seccomp.Notification) {
	var stat unix.Stat_t
	_ = unix.Stat("/proc/"+strconv.Itoa(call.ThreadID), &stat) // user 0 owns no sandbox
	s := m.findSandbox(stat.Uid)
	if s == nil {
		call.Fail(unix.EPERM)
		return
	}
	complete := s.openSocket
	if call.Number == unix.SYS_SOCKET {
		m.metrics.socketCalls.Inc()
	} else {
		m.metrics.memoryCalls.Inc()
		if !s.mayTouchSnapshotMemory(call) {
			call.Continue()
			return
		}
		complete = s.completeMemoryCall
	}
	go func() {
		s.callMu.Lock()
		defer s.callMu.Unlock()
		complete(call)
	}()
}

// openSocket creates the socket in the sandbox's private network.
func (s *Sandbox) openSocket(call *seccomp.Notification) {
	domain, socketType, protocol := int(int32(call.Args[0])), int(int32(call.Args[1])), int(int32(call.Args[2]))
	descriptor, err := s.network.OpenSocket(domain, socketType, protocol)
	if err != nil {
		errno, _ := errors.AsType[syscall.Errno](err)
		call.Fail(cmp.Or(errno, unix.ENOBUFS))
		return
	}
	defer unix.Close(descriptor)
	call.ReturnDescriptor(descriptor, socketType&unix.SOCK_CLOEXEC != 0)
}
