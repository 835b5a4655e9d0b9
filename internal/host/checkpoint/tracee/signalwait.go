package tracee

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// rt_sigtimedwait and a read of a signalfd take a signal without the stop that precedes a delivery. A thread that
// may do either stops at its system calls instead, and the supervisor reads the sender from what the call returns.
// See journal/bugs/signals-taken-by-sigwait.md.

const (
	signalInfoBytes = 128 // of siginfo_t and of struct signalfd_siginfo
	redZoneBytes    = 128
	// signalSenderOffset is the offset of si_pid and si_uid in siginfo_t, and descriptorSenderOffset in struct signalfd_siginfo.
	signalSenderOffset, descriptorSenderOffset = 16, 12
)

// WatchSignalCall completes a notified rt_sigtimedwait, signalfd or signalfd4, and does not wait.
func (s *Supervisor) WatchSignalCall(call *seccomp.Notification) {
	watch := func() {
		if call.Number != unix.SYS_RT_SIGTIMEDWAIT {
			s.watchSignalDescriptor(call)
			return
		}
		state := s.threads[call.ThreadID]
		if state == nil || state.isInSignalWait || s.hasSignalDescriptor {
			call.Continue()
			return
		}
		// The thread stops, and then repeats the call with a stop at its entry and its exit.
		state.isInSignalWait = true
		s.interrupt(call.ThreadID)
		call.Fail(-restartAlways)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tracer == nil {
		s.earlyCalls = append(s.earlyCalls, watch)
	} else {
		s.tracer.enqueueCall(watch)
	}
}

// watchSignalDescriptor makes every thread stop at its system calls from now on, because seccomp cannot tell which
// read is of a signalfd. A descriptor for SIGCHLD alone, with which event loops wait for subprocesses, is exempt.
func (s *Supervisor) watchSignalDescriptor(call *seccomp.Notification) {
	defer call.Continue()
	var mask [8]byte
	if s.hasSignalDescriptor ||
		ReadResidentMemory(call.ThreadID, call.Args[1], mask[:]) == nil && binary.NativeEndian.Uint64(mask[:])&^(1<<(unix.SIGCHLD-1)) == 0 {
		return
	}
	s.hasSignalDescriptor = true
	s.interruptAll()
}

func (s *Supervisor) needsSyscallStops(state *supervisedThread) bool {
	return s.hasSignalDescriptor || state.isInSignalWait
}

// inspectSignalCall takes a stop of a thread that needsSyscallStops.
func (s *Supervisor) inspectSignalCall(state *supervisedThread, stop Stop) {
	thread := stop.Thread
	r, err := thread.GetRegisters()
	if err != nil {
		return
	}
	result, isWait := int64(r.Rax), r.Orig_rax == unix.SYS_RT_SIGTIMEDWAIT
	switch {
	case isWait && result > 0:
		s.reportOutsideSignals(thread, []unix.RemoteIovec{{Base: uintptr(r.Rsi), Len: signalInfoBytes}}, signalInfoBytes, signalSenderOffset)
	case result <= 0 || result%signalInfoBytes != 0:
	case r.Orig_rax == unix.SYS_READ && isSignalDescriptor(thread.ID, int32(r.Rdi)):
		s.reportOutsideSignals(thread, []unix.RemoteIovec{{Base: uintptr(r.Rsi), Len: int(result)}}, int(result), descriptorSenderOffset)
	case (r.Orig_rax == unix.SYS_READV || r.Orig_rax == unix.SYS_PREADV2) && isSignalDescriptor(thread.ID, int32(r.Rdi)):
		s.reportOutsideSignals(thread, thread.readVector(r.Rsi, r.Rdx), int(result), descriptorSenderOffset)
	}
	if stop.Signal != SyscallStopSignal {
		return
	}
	state.isInSignalWait = isWait && result == -int64(unix.ENOSYS)
	switch {
	case state.isInSignalWait && r.Rsi == 0: // the siginfo goes where a signal frame would
		r.Rsi, state.hasSubstituteInfo = r.Rsp-redZoneBytes-signalInfoBytes, true
	case state.hasSubstituteInfo:
		r.Rsi, state.hasSubstituteInfo = 0, false
	default:
		return
	}
	_ = thread.SetRegisters(r) // fails only if it has been killed
}

// reportOutsideSignals reads the records that the kernel has just written to the first byteCount bytes of buffers.
func (s *Supervisor) reportOutsideSignals(thread *Thread, buffers []unix.RemoteIovec, byteCount, senderOffset int) {
	const codeOffset = 8
	var records []byte
	for _, buffer := range buffers {
		part := make([]byte, min(buffer.Len, byteCount-len(records)))
		if len(part) > 0 && ReadResidentMemory(thread.ID, uint64(buffer.Base), part) != nil {
			return
		}
		records = append(records, part...)
	}
	for record := range slices.Chunk(records[:len(records)-len(records)%signalInfoBytes], signalInfoBytes) {
		readField := func(offset int) uint32 { return binary.NativeEndian.Uint32(record[offset:]) }
		signal := syscall.Signal(readField(0))
		info := childInfo{code: int32(readField(codeOffset)), pid: int32(readField(senderOffset)), userID: readField(senderOffset + 4)}
		if original, isForwarded := s.forwarded.findOriginal(signal, info); isForwarded {
			info = original
		}
		if info.isFromOutside() {
			s.observer.OnOutsideSignal(signal)
		}
	}
}

func isSignalDescriptor(tid int, descriptor int32) bool {
	link, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", tid, descriptor))
	return link == "anon_inode:[signalfd]"
}
