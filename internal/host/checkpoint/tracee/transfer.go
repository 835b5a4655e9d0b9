package tracee

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A blocking write, or a receive with MSG_WAITALL, returns a short count when its thread is woken. Outside a
// sandbox only a signal handler or a group stop causes that. After freezing or an ignored signal, the
// tracer makes the thread transfer the rest, and adds up the counts.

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

// remainder is what an interrupted call has not transferred.
type remainder struct {
	buffers []unix.RemoteIovec // none is empty
	// plainCall takes one buffer, and vectorCall all of them.
	plainCall, vectorCall uint64
	flags                 uint64
}

// findRemainder returns nil unless the stopped thread, whose registers are saved, is returning a short count.
func (t *Thread) findRemainder(saved unix.PtraceRegs) *remainder {
	if int64(saved.Rax) <= 0 {
		return nil
	}
	var flags uint64
	var buffers []unix.RemoteIovec
	switch saved.Orig_rax {
	case unix.SYS_SENDTO, unix.SYS_RECVFROM:
		flags = saved.R10
		fallthrough
	case unix.SYS_WRITE:
		buffers = []unix.RemoteIovec{{Base: uintptr(saved.Rsi), Len: int(saved.Rdx)}}
	case unix.SYS_WRITEV:
		buffers = t.readVector(saved.Rsi, saved.Rdx)
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		const vectorOffset = 16 // of msg_iov and msg_iovlen, which have the layout of an iovec
		if vector := t.readVector(saved.Rsi+vectorOffset, 1); vector != nil {
			buffers, flags = t.readVector(uint64(vector[0].Base), uint64(vector[0].Len)), saved.Rdx
		}
	}
	isReceive := saved.Orig_rax == unix.SYS_RECVFROM || saved.Orig_rax == unix.SYS_RECVMSG
	buffers = skipBytes(buffers, int(saved.Rax))
	if len(buffers) == 0 || isReceive && flags&(unix.MSG_WAITALL|unix.MSG_PEEK) != unix.MSG_WAITALL || flags&unix.MSG_DONTWAIT != 0 {
		return nil
	}
	switch isPipe, isStream := classifyDescriptor(t.ID, int32(saved.Rdi)); {
	case isPipe:
		return &remainder{buffers, unix.SYS_WRITE, unix.SYS_WRITEV, 0}
	case !isStream:
		return nil
	case isReceive:
		return &remainder{buffers, unix.SYS_RECVFROM, unix.SYS_RECVMSG, flags}
	}
	// A socket raises no SIGPIPE in a call that has sent something.
	return &remainder{buffers, unix.SYS_SENDTO, unix.SYS_SENDMSG, flags | unix.MSG_NOSIGNAL}
}

// startTransfer resumes the thread, unless it returns nil. stop.Signal is the signal to deliver, or 0.
func startTransfer(stop Stop, saved unix.PtraceRegs) *transfer {
	thread := stop.Thread
	rest := thread.findRemainder(saved)
	if rest == nil || stop.Signal == unix.SIGPIPE || stop.Signal != 0 && hasSignal(thread.ID, "SigCgt", stop.Signal) {
		return nil
	}
	r := saved
	r.Rax, r.Rip, r.Orig_rax = rest.plainCall, saved.Rip-SyscallInstructionBytes, NoSyscall
	r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = uint64(rest.buffers[0].Base), uint64(rest.buffers[0].Len), rest.flags, 0, 0
	_ = thread.SetRegisters(r)
	_ = thread.request(unix.PTRACE_SYSCALL, 0, uintptr(stop.Signal))
	return &transfer{saved: saved}
}

// transferStep is what a stop means for the thread's transfer.
type transferStep int

const (
	noTransfer      transferStep = iota
	transferEntered              // the thread is about to make the call
	transferEnded                // it has its own registers, and may have more to transfer
	transferFailed               // it has its own registers, and its count is final
)

// advance takes the thread's next stop, and leaves it stopped. It accepts a nil transfer.
func (t *transfer) advance(stop Stop) transferStep {
	if t == nil {
		return noTransfer
	}
	if stop.Signal == SyscallStopSignal && !t.isEntered {
		t.isEntered = true
		return transferEntered
	}
	result := int64(restartAlways)
	if registers, err := stop.Thread.GetRegisters(); err == nil && t.isEntered {
		result = int64(registers.Rax)
	}
	t.saved.Rax += uint64(max(result, 0))
	_ = stop.Thread.SetRegisters(t.saved)
	if result <= 0 && result > restartIfFlagged && result != -int64(unix.EINTR) {
		return transferFailed
	}
	return transferEnded
}

// advanceTransfer reports whether it has resumed the thread. Otherwise the thread has its own registers.
func (t *supervisedThread) advanceTransfer(stop Stop) (isResumed bool) {
	step := t.transfer.advance(stop)
	if step == transferEntered {
		_ = stop.Thread.request(unix.PTRACE_SYSCALL, 0, 0)
		return true
	}
	if t.transfer = nil; step == transferFailed {
		_ = stop.Thread.Continue(0)
	}
	return step == transferFailed
}

// recordTransferStep follows every stop of an initializing process, so that only Serve sees a transfer's registers.
func (t *Tracer) recordTransferStep(stop *Stop) {
	if stop.Event != unix.PTRACE_EVENT_EXEC { // the thread may have taken the ID of its leader
		stop.transferStep = t.transfers[stop.Thread.ID].advance(*stop)
	}
	if stop.transferStep != transferEntered {
		delete(t.transfers, stop.Thread.ID)
	}
}

// continueTransfer reports whether it has resumed the thread of stop.
func (t *Tracer) continueTransfer(stop Stop) bool {
	switch {
	case stop.transferStep == transferEntered:
		_ = stop.Thread.request(unix.PTRACE_SYSCALL, 0, 0)
		return true
	case stop.transferStep == transferEnded && stop.Signal == SyscallStopSignal:
		return t.CompleteTransfer(stop.Thread, 0)
	}
	return stop.isSignalDelivery() && t.CompleteTransfer(stop.Thread, stop.Signal)
}

// CompleteTransfer resumes a stopped thread, with signal unless that is 0, if the stop has shortened its transfer.
func (t *Tracer) CompleteTransfer(thread *Thread, signal syscall.Signal) (isResumed bool) {
	registers, err := thread.GetRegisters()
	if err != nil {
		return false
	}
	started := startTransfer(Stop{Thread: thread, Signal: signal}, registers)
	if started != nil {
		t.transfers[thread.ID] = started
	}
	return started != nil
}

// skipBytes returns the parts of buffers that follow their first byteCount bytes, without the empty ones.
func skipBytes(buffers []unix.RemoteIovec, byteCount int) (rest []unix.RemoteIovec) {
	for _, buffer := range buffers {
		if byteCount < buffer.Len {
			rest = append(rest, unix.RemoteIovec{Base: buffer.Base + uintptr(byteCount), Len: buffer.Len - byteCount})
		}
		byteCount = max(0, byteCount-buffer.Len)
	}
	return rest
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
