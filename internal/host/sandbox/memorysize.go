package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// Runtimes size their heaps and caches from the machine's memory, which they read with sysinfo or from
// /proc/meminfo. Both show a sandbox its limit instead, all of it free.

// writeMeminfo creates the file that is mounted over /proc/meminfo. No link in the root can redirect the write.
func writeMeminfo(rootDirectory string, memoryMB int) error {
	if memoryMB == 0 {
		return nil
	}
	var content []byte
	appendFields := func(kilobytes int, names ...string) {
		for _, name := range names {
			content = fmt.Appendf(content, "%-16s%8d kB\n", name+":", kilobytes)
		}
	}
	appendFields(memoryMB<<10, "MemTotal", "MemFree", "MemAvailable")
	appendFields(0, "Buffers", "Cached", "SwapCached", "Active", "Inactive", "SwapTotal", "SwapFree", "Dirty", "Shmem", "Slab", "SReclaimable")
	root, err := os.OpenRoot(rootDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.WriteFile("."+launcher.MeminfoPath, content, 0o644)
}

// completeSysinfo takes the fields that are not about memory from the host.
func (s *Sandbox) completeSysinfo(call *seccomp.Notification) {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // fails only for a bad address
	limit := uint64(s.memoryMB) << 20
	encoded, _ := binary.Append(nil, binary.LittleEndian, sysinfo{ // has a fixed size
		Uptime: host.Uptime, Loads: host.Loads, TotalBytes: limit, FreeBytes: limit, ProcessCount: uint64(host.Procs), Unit: 1,
	})
	address := call.Args[0]
	memory, err := tracee.OpenResidentMemory(call.ThreadID, address, len(encoded))
	if errors.Is(err, tracee.ErrNotResident) && s.image == nil { // a booted function's files are on a local disk
		memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", call.ThreadID), os.O_WRONLY, 0)
	}
	switch {
	case errors.Is(err, tracee.ErrNotResident):
		err = s.completeInThread(call, func(thread *tracee.Thread, instruction uint64) (uint64, error) {
			return 0, faultInAndWrite(thread, instruction, address, encoded)
		})
	case err == nil:
		defer memory.Close()
		if !call.IsPending() {
			return // the thread ID may belong to another process
		} else if _, err := memory.WriteAt(encoded, int64(address)); err != nil {
			call.Fail(unix.EFAULT)
		} else {
			call.Succeed()
		}
	}
	s.reportCallFailure(call, "complete sysinfo", err)
}

// faultInAndWrite first makes thread write to the memory, so that it, and not the host, waits for the pages.
func faultInAndWrite(thread *tracee.Thread, instruction, address uint64, data []byte) error {
	byteCount, err := thread.Syscall(instruction, unix.SYS_GETRANDOM, address, uint64(len(data)), 0)
	if err != nil {
		return err
	} else if byteCount < uint64(len(data)) {
		return unix.EFAULT
	}
	if _, err := unix.PtracePokeData(thread.ID, uintptr(address), data); err != nil {
		return fmt.Errorf("write to address %#x: %w", address, err)
	}
	return nil
}

// sysinfo is struct sysinfo with its padding, which binary.Append would leave out of unix.Sysinfo_t.
type sysinfo struct {
	Uptime                int64
	Loads                 [3]uint64
	TotalBytes, FreeBytes uint64
	_                     [4]uint64 // shared, buffer and swap sizes
	ProcessCount          uint64
	_                     [2]uint64 // high memory
	Unit                  uint64
}
