package checkpoint

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// SignalInfo is a siginfo_t.
type SignalInfo [128]byte

// Offsets in a SignalInfo.
const (
	signalCodeOffset   = 8
	signalSenderOffset = 16
)

func (s *SignalInfo) getNumber() uint64 { return uint64(binary.LittleEndian.Uint32(s[:])) }

// isFrom reports that process pid sent the signal with kill, sigqueue or tgkill.
func (s *SignalInfo) isFrom(pid int) bool {
	const user, queue, threadKill = 0, -1, -6
	code := int32(binary.LittleEndian.Uint32(s[signalCodeOffset:]))
	return (code == user || code == queue || code == threadKill) && binary.LittleEndian.Uint32(s[signalSenderOffset:]) == uint32(pid)
}

// readSignalQueue returns the queue of a thread, or with PTRACE_PEEKSIGINFO_SHARED that of its process,
// and removes the signals in it from pending.
func readSignalQueue(thread *tracee.Thread, flags uint32, pending *uint64) (queue []SignalInfo, err error) {
	for {
		var info SignalInfo
		position := struct {
			index        uint64
			flags, count uint32
		}{uint64(len(queue)), flags, 1}
		_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(thread.ID),
			uintptr(unsafe.Pointer(&position)), uintptr(unsafe.Pointer(&info)), 0, 0)
		if errno != 0 {
			return nil, errno
		} else if info.getNumber() == 0 {
			return queue, nil
		}
		*pending &^= 1 << (info.getNumber() - 1)
		queue = append(queue, info)
	}
}

// restorePendingSignals runs in thread, because only a receiver may forge a sender. The signals are for
// the whole process unless isForThread is set. Those in pending have no SignalInfo.
func (r *restorer) restorePendingSignals(thread Thread, isForThread bool, pending uint64, queue []SignalInfo) {
	id, send := uint64(thread.ID), unix.SYS_KILL
	if isForThread {
		send = unix.SYS_TKILL
	}
	for bit := range uint64(maxSignal) {
		if pending&(1<<bit) != 0 {
			r.Call(send, id, bit+1)
		}
	}
	for _, info := range queue {
		address := r.Value(info)
		if info.isFrom(r.process.Threads[0].ID) {
			r.Call(unix.SYS_GETPID).StoreResult(address + signalSenderOffset)
		}
		if isForThread {
			getProcessID := r.Call(unix.SYS_GETPID)
			getProcessID.StoreResult(r.Call(unix.SYS_RT_TGSIGQUEUEINFO, 0, id, info.getNumber(), address).ArgumentAddress(0))
		} else {
			r.Call(unix.SYS_RT_SIGQUEUEINFO, id, info.getNumber(), address)
		}
	}
}
