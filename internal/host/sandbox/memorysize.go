package sandbox

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
	"github.com/burst-runtime/burst/internal/machine/procfile"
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
	shown := unix.Sysinfo_t{Uptime: host.Uptime, Loads: host.Loads, Totalram: limit, Freeram: limit, Procs: host.Procs, Unit: 1}
	encoded := unsafe.Slice((*byte)(unsafe.Pointer(&shown)), unsafe.Sizeof(shown))
	s.reportCallFailure(call, "complete sysinfo", s.completeWithOutput(call, call.Args[0], encoded, 0))
}

// completeWithOutput writes data to address, and makes call return result.
func (s *Sandbox) completeWithOutput(call *seccomp.Notification, address uint64, data []byte, result uint64) error {
	// A booted function's files are on a local disk, so the host may wait for them.
	if s.image != nil && tracee.CheckResident(call.ThreadID, address, len(data)) != nil {
		return s.completeInThread(call, func(thread *tracee.Thread, instruction uint64) (uint64, error) {
			return result, faultInAndWrite(thread, instruction, address, data)
		})
	}
	memory, err := os.OpenFile(procfile.Path(call.ThreadID, "mem"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	if !call.IsPending() {
		return nil // the thread ID may belong to another process
	} else if _, err := memory.WriteAt(data, int64(address)); err != nil {
		call.Fail(unix.EFAULT)
	} else {
		call.Succeed(result)
	}
	return nil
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
