package tracee

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A blocking write, or a receive with MSG_WAITALL, returns a short count when its thread is woken. Outside a
// sandbox only a signal handler or a group stop causes that. After freezing or an ignored signal, the
// supervisor makes the thread transfer the rest, and adds up the counts.

const (
	// SyscallInstructionBytes is the length of SYSCALL.
	SyscallInstructionBytes = 2
	maxVectorLength         = 1024 // IOV_MAX
)

// transfer is a system call that a thread makes for the rest of an interrupted one.
type transfer struct {
	saved     unix.PtraceRegs // at the return of the interrupted call
	isEntered bool
}

// startTransfer resumes the thread, unless it returns nil. stop.Signal is the signal to deliver, or 0.
func startTransfer(stop Stop, saved unix.PtraceRegs) *transfer {
	thread := stop.Thread
	if int64(saved.Rax) <= 0 || stop.Signal == unix.SIGPIPE {
		return nil
	}
	r, flags := saved, uint64(0)
	var buffers []unix.RemoteIovec
	switch saved.Orig_rax {
	case unix.SYS_SENDTO, unix.SYS_RECVFROM:
		flags = saved.R10
		fallthrough
	case unix.SYS_WRITE:
		buffers = []unix.RemoteIovec{{Base: uintptr(saved.Rsi), Len: int(saved.Rdx)}}
	case unix.SYS_WRITEV:
		buffers = thread.readVector(saved.Rsi, saved.Rdx)
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		const vectorOffset = 16 // of msg_iov and msg_iovlen, which have the layout of an iovec
		if vector := thread.readVector(saved.Rsi+vectorOffset, 1); vector != nil {
			buffers, flags = thread.readVector(uint64(vector[0].Base), uint64(vector[0].Len)), saved.Rdx
		}
	}
	isReceive := saved.Orig_rax == unix.SYS_RECVFROM || saved.Orig_rax == unix.SYS_RECVMSG
	rest := findRest(buffers, int(saved.Rax))
	if rest.Len == 0 || isReceive && flags&(unix.MSG_WAITALL|unix.MSG_PEEK) != unix.MSG_WAITALL || flags&unix.MSG_DONTWAIT != 0 ||
		stop.Signal != 0 && hasSignal(thread.ID, "SigCgt", stop.Signal) {
		return nil
	}
	switch isPipe, isStream := classifyDescriptor(thread.ID, int32(saved.Rdi)); {
	case isPipe:
		r.Rax = unix.SYS_WRITE
	case !isStream:
		return nil
	case isReceive:
		r.Rax = unix.SYS_RECVFROM
	default: // a socket raises no SIGPIPE in a call that has sent something
		r.Rax, flags = unix.SYS_SENDTO, flags|unix.MSG_NOSIGNAL
	}
	r.Rip, r.Orig_rax = saved.Rip-SyscallInstructionBytes, NoSyscall
	r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = uint64(rest.Base), uint64(rest.Len), flags, 0, 0
	_ = thread.SetRegisters(r)
	_ = thread.request(unix.PTRACE_SYSCALL, 0, uintptr(stop.Signal))
	return &transfer{saved: saved}
}

// advanceTransfer reports whether it has resumed the thread. Otherwise the thread has its own registers.
func (t *supervisedThread) advanceTransfer(stop Stop) (isResumed bool) {
	current, thread := t.transfer, stop.Thread
	if current == nil {
		return false
	}
	if stop.Signal == SyscallStopSignal && !current.isEntered {
		current.isEntered = true
		_ = thread.request(unix.PTRACE_SYSCALL, 0, 0)
		return true
	}
	t.transfer = nil
	result := int64(restartAlways)
	if registers, err := thread.GetRegisters(); err == nil && current.isEntered {
		result = int64(registers.Rax)
	}
	current.saved.Rax += uint64(max(result, 0))
	_ = thread.SetRegisters(current.saved)
	if hasFailed := result <= 0 && result > restartIfFlagged && result != -int64(unix.EINTR); !hasFailed {
		return false
	}
	_ = thread.Continue(0)
	return true
}

// findRest returns what is left of the first buffer that byteCount bytes do not fill.
func findRest(buffers []unix.RemoteIovec, byteCount int) unix.RemoteIovec {
	for _, buffer := range buffers {
		if byteCount < buffer.Len {
			return unix.RemoteIovec{Base: buffer.Base + uintptr(byteCount), Len: buffer.Len - byteCount}
		}
		byteCount -= buffer.Len
	}
	return unix.RemoteIovec{}
}

// readVector returns an array of iovec that the thread has just passed to the kernel, or nil.
func (t *Thread) readVector(address, length uint64) (buffers []unix.RemoteIovec) {
	encoded := make([]byte, unix.SizeofIovec*min(length, maxVectorLength))
	if ReadResidentMemory(t.ID, address, encoded) != nil {
		return nil
	}
	for ; len(encoded) > 0; encoded = encoded[unix.SizeofIovec:] {
		buffers = append(buffers, unix.RemoteIovec{Base: uintptr(binary.NativeEndian.Uint64(encoded)), Len: int(binary.NativeEndian.Uint64(encoded[8:]))})
	}
	return buffers
}

func classifyDescriptor(tid int, descriptor int32) (isPipe, isStreamSocket bool) {
	path := fmt.Sprintf("/proc/%d/fd/%d", tid, descriptor)
	link, _ := os.Readlink(path)
	if !strings.HasPrefix(link, "socket:") {
		return strings.HasPrefix(link, "pipe:") || strings.HasPrefix(link, "/tmp/") && isNamedPipe(path), false
	}
	name := make([]byte, 32)
	_, _ = unix.Getxattr(path, "system.sockprotoname", name)
	return false, strings.HasPrefix(string(name), "TCP") || strings.HasPrefix(string(name), "UNIX-STREAM")
}

// isNamedPipe uses cached attributes, because this process may serve the file system.
func isNamedPipe(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFIFO
}
