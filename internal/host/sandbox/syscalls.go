package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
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

// prepareBind tells the network the port of a bind call. The port only decides which sends fail, so the
// process gains nothing by changing it after it has been read.
func (s *Sandbox) prepareBind(call *seccomp.Notification) {
	err := s.network.AllowLocalPort(func() (uint16, error) {
		var address [4]byte // the family and the port
		err := readResidentMemory(call.ThreadID, call.Args[1], address[:])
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

// readResidentMemory fails unless the memory is mapped in and within one page, because this process
// must not wait for a page that it serves itself.
func readResidentMemory(tid int, address uint64, buffer []byte) error {
	const entryBytes, presentBit = 8, 1 << 63
	pageMap, err := os.Open("/proc/" + strconv.Itoa(tid) + "/pagemap")
	if err != nil {
		return err
	}
	defer pageMap.Close()
	var entry [entryBytes]byte
	_, _ = pageMap.ReadAt(entry[:], int64(address/stub.PageSize*entryBytes))
	if binary.NativeEndian.Uint64(entry[:])&presentBit == 0 || address%stub.PageSize+uint64(len(buffer)) > stub.PageSize {
		return fmt.Errorf("address %#x of thread %d is not in one resident page", address, tid)
	}
	local, remote := unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}, unix.RemoteIovec{Base: uintptr(address), Len: len(buffer)}
	_, err = unix.ProcessVMReadv(tid, []unix.Iovec{local}, []unix.RemoteIovec{remote}, 0)
	return err
}
