package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// handleNotification completes a system call that the seccomp filter passed to
// the host. It does not block.
func (m *Manager) handleNotification(call *seccomp.Notification) {
	s := m.findSandbox(tracee.ReadUserID(call.ThreadID))
	if s == nil {
		call.Fail(unix.EPERM)
		return
	}
	var complete func(*seccomp.Notification)
	switch call.Number {
	case unix.SYS_SOCKET:
		m.metrics.socketCalls.Inc()
		complete = s.openSocket
	case unix.SYS_BIND:
		complete = s.prepareBind
	case unix.SYS_MADVISE, unix.SYS_MREMAP:
		m.metrics.memoryCalls.Inc()
		if s.mayTouchSnapshotMemory(call) {
			complete = s.completeMemoryCall
		}
	case unix.SYS_SYSINFO:
		if s.memoryMB > 0 {
			complete = s.completeSysinfo
		}
	case unix.SYS_SCHED_GETAFFINITY:
		if s.hasVirtualCPUs() {
			complete = s.completeGetAffinity
		}
	case unix.SYS_SCHED_SETAFFINITY:
		if s.hasVirtualCPUs() {
			complete = s.completeSetAffinity
		}
	case unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_CREAT:
		if !s.hasTemporaryRoom.Load() {
			complete = s.prepareFileCreation
		}
	case unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SIGNALFD, unix.SYS_SIGNALFD4:
		if s.image != nil {
			s.supervisor.WatchSignalCall(call)
			return
		}
	default:
		complete = s.recordKill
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
	// A close with unread input discards what Nagle's algorithm holds back of a response. Connections inherit the listener's option.
	if s.isServer.Load() {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_NODELAY, 1) // fails for other protocols
	}
	call.ReturnDescriptor(descriptor, socketType&unix.SOCK_CLOEXEC != 0)
}

// prepareBind tells the network the port of a bind call. The port only decides which sends fail, so the
// process gains nothing by changing it after it has been read.
func (s *Sandbox) prepareBind(call *seccomp.Notification) {
	err := s.network.AllowLocalPort(func() (uint16, error) {
		var address [4]byte // the family and the port
		err := tracee.ReadResidentMemory(call.ThreadID, call.Args[1], address[:])
		if family := binary.NativeEndian.Uint16(address[:]); family != unix.AF_INET && family != unix.AF_INET6 {
			return 0, err
		}
		return binary.BigEndian.Uint16(address[2:]), err
	})
	if err != nil {
		s.fail(fmt.Errorf("bind a socket: %w", err))
		return
	}
	call.Continue()
}

var errThreadState = errors.New("thread was left in an unknown state")

// completeInThread stops the calling thread on its way out of call, and lets complete inject system calls through the
// instruction that the thread has just executed. A bare syscall.Errno from complete is the call's result.
func (s *Sandbox) completeInThread(call *seccomp.Notification, complete func(thread *tracee.Thread, instruction uint64) (uint64, error)) error {
	return s.supervisor.Trace(call.ThreadID, func(thread *tracee.Thread) error {
		err := thread.Interrupt()
		if err != nil || !call.IsPending() {
			return err
		}
		call.Fail(unix.EAGAIN)
		if err = thread.WaitInterrupted(); err == nil {
			err = thread.Borrow(func(saved *unix.PtraceRegs) error {
				result, err := complete(thread, saved.Rip-tracee.SyscallInstructionBytes)
				if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // a wrapped errno is a ptrace failure
					result, err = -uint64(errno), nil
				}
				saved.Rax = result
				return err
			})
		}
		if err != nil {
			return errors.Join(errThreadState, err)
		}
		return thread.Continue(0)
	})
}

// reportCallFailure ends the sandbox, unless err is nil or the calling thread is gone.
func (s *Sandbox) reportCallFailure(call *seccomp.Notification, action string, err error) {
	if err != nil && !errors.Is(err, tracee.ErrExited) && (call.IsPending() || errors.Is(err, errThreadState)) {
		s.fail(fmt.Errorf("%s: %w", action, err))
	}
}
