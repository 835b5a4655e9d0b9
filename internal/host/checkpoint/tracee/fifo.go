package tracee

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const resolveCached = 0x20 // RESOLVE_CACHED

// isOpeningFIFO reports whether the thread's system call opens a named pipe, which can block outside a sandbox too.
// RESOLVE_CACHED keeps the lookup from waiting for the sandbox's root file system, which the host itself serves.
func (t *Thread) isOpeningFIFO(registers unix.PtraceRegs) bool {
	descriptor, pathAddress := int32(registers.Rdi), registers.Rsi
	if registers.Orig_rax == unix.SYS_OPEN {
		descriptor, pathAddress = unix.AT_FDCWD, registers.Rdi
	} else if registers.Orig_rax != unix.SYS_OPENAT {
		return false
	}
	content := make([]byte, unix.PathMax)
	pageRest := uint64(unix.Getpagesize()) - pathAddress%uint64(unix.Getpagesize())
	if ReadResidentMemory(t.ID, pathAddress, content[:pageRest]) != nil {
		return false
	} else if unix.ByteSliceToString(content) == string(content[:pageRest]) && pageRest < unix.PathMax {
		_ = ReadResidentMemory(t.ID, pathAddress+pageRest, content[pageRest:]) // the lookup of a truncated path fails
	}
	path, start := unix.ByteSliceToString(content), "cwd"
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached | unix.RESOLVE_NO_SYMLINKS}
	if strings.HasPrefix(path, "/") {
		start, how.Resolve = "root", resolveCached|unix.RESOLVE_IN_ROOT
	} else if descriptor != unix.AT_FDCWD {
		start = "fd/" + strconv.Itoa(int(descriptor))
	}
	directory, err := unix.Open(procfile.Path(t.ID, start), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(directory)
	file, err := unix.Openat2(directory, path, &how)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	var stat unix.Statx_t
	return unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFIFO
}
