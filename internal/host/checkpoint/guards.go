package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// InstallGuardAdvice is MADV_GUARD_INSTALL, of Linux 6.13. A guard page faults on any access, but is not an
// area of its own. glibc 2.42 puts one in each thread's stack.
const InstallGuardAdvice = 102

// QueryGuardPages returns the guard pages of the process that contains thread tid, within a range. It reads no mapped file.
func QueryGuardPages(tid int, within Range) ([]Range, error) {
	pagemap, pagemapErr := os.Open(fmt.Sprintf("/proc/%d/pagemap", tid))
	memory, memoryErr := os.Open(fmt.Sprintf("/proc/%d/mem", tid))
	defer func() { pagemap.Close(); memory.Close() }()
	if err := errors.Join(pagemapErr, memoryErr); err != nil {
		return nil, err
	}
	return findGuardPages(pagemap, memory, within)
}

// findGuardPages returns the guard pages within a range, in ascending order. The first kernels that have
// them report them only as swapped pages. Unlike those, they cannot be read.
func findGuardPages(pagemap *os.File, memory io.ReaderAt, within Range) (guards []Range, err error) {
	swapped, err := findSwappedPages(pagemap, within)
	for _, run := range swapped {
		for address := run.Start; address < run.End; address += stub.PageSize {
			switch _, err := memory.ReadAt(make([]byte, 1), int64(address)); {
			case err == nil:
			case !errors.Is(err, unix.EIO):
				return nil, err
			case len(guards) > 0 && guards[len(guards)-1].End == address:
				guards[len(guards)-1].End += stub.PageSize
			default:
				guards = append(guards, Range{address, address + stub.PageSize})
			}
		}
	}
	return guards, err
}

// findSwappedPages uses PAGEMAP_SCAN, whose cost does not grow with unused address space. It finds
// nothing on a kernel without that ioctl, which has no guard pages either.
func findSwappedPages(pagemap *os.File, within Range) (runs []Range, err error) {
	const scanRequest, swappedCategory = 0xc0606610, 1 << 4
	regions := make([]struct {
		Range
		_ uint64
	}, 256)
	var pinner runtime.Pinner
	pinner.Pin(&regions[0])
	defer pinner.Unpin()
	for within.Start < within.End {
		scan := struct{ size, _, start, end, walkEnd, vector, vectorLength, _, _, requiredMask, _, returnedMask uint64 }{
			start: within.Start, end: within.End, vector: uint64(uintptr(unsafe.Pointer(&regions[0]))), vectorLength: uint64(len(regions)),
			requiredMask: swappedCategory, returnedMask: swappedCategory,
		}
		scan.size = uint64(unsafe.Sizeof(scan))
		regionCount, _, errno := unix.Syscall(unix.SYS_IOCTL, pagemap.Fd(), scanRequest, uintptr(unsafe.Pointer(&scan)))
		if errno == unix.ENOTTY {
			return nil, nil
		} else if errno != 0 {
			return nil, fmt.Errorf("scan the page tables: %w", errno)
		}
		for _, region := range regions[:regionCount] {
			runs = append(runs, region.Range)
		}
		within.Start = scan.walkEnd
	}
	return runs, nil
}

// restoreGuardPages uses mprotect on a kernel without guard pages, as glibc does.
func (r *restorer) restoreGuardPages() {
	for _, guard := range r.process.GuardPages {
		install := r.CallPrivileged(unix.SYS_MADVISE, guard.Start, guard.Length(), InstallGuardAdvice)
		install.IgnoreFailure()
		r.Call(unix.SYS_MPROTECT, guard.Start, guard.Length(), unix.PROT_NONE)
		install.BranchIfZero(r.Nop().Address())
	}
}
