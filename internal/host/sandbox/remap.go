package sandbox

import (
	"errors"
	"fmt"
	"sort"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// A copy's anonymous memory is really a private mapping of the snapshot. There,
// MADV_DONTNEED would bring back the snapshot's bytes instead of zeros, mremap
// would grow into neighbouring bytes, and MADV_FREE and MADV_WIPEONFORK would
// fail. Before such a call runs, the host replaces the memory that it names
// with real anonymous memory.

// getAffectedRange returns the pages whose kind matters to a madvise or mremap
// call, or an empty range.
func getAffectedRange(call *seccomp.Notification) checkpoint.Range {
	start, length := call.Args[0], call.Args[1]
	isShrinking := call.Number == unix.SYS_MREMAP && call.Args[2] <= length && call.Args[3]&^unix.MREMAP_MAYMOVE == 0
	if isShrinking || start%stub.PageSize != 0 {
		return checkpoint.Range{}
	}
	return checkpoint.Range{Start: start, End: (start + length + stub.PageSize - 1) &^ (stub.PageSize - 1)}
}

// intersectSorted returns the parts of target that the ascending ranges cover.
func intersectSorted(ranges []checkpoint.Range, target checkpoint.Range) (parts []checkpoint.Range) {
	for _, candidate := range ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].End > target.Start }):] {
		part, overlaps := candidate.Intersect(target)
		if !overlaps {
			break
		}
		parts = append(parts, part)
	}
	return parts
}

func (s *Sandbox) mayTouchSnapshotMemory(call *seccomp.Notification) bool {
	return s.image != nil && len(intersectSorted(s.image.process.EmulatedAnonymous, getAffectedRange(call))) > 0
}

func (s *Sandbox) completeMemoryCall(call *seccomp.Notification) {
	areas, err := checkpoint.QueryAreas(call.ThreadID, getAffectedRange(call))
	if err == nil {
		replaced := s.selectReplacedAreas(call, areas)
		if len(replaced) == 0 {
			call.Continue()
			return
		}
		s.manager.metrics.remaps.Inc()
		err = s.completeInThread(call, func(thread *tracee.Thread, _ uint64) (uint64, error) {
			return repeatOnAnonymousMemory(thread, call, replaced)
		})
	}
	s.reportCallFailure(call, "replace snapshot memory", err)
}

// selectReplacedAreas picks from the areas that call affects.
func (s *Sandbox) selectReplacedAreas(call *seccomp.Notification, areas []checkpoint.Area) (replaced []checkpoint.Area) {
	for _, area := range areas {
		if strings.HasSuffix(area.Name, checkpoint.DataFileSuffix) {
			for _, part := range intersectSorted(s.image.process.EmulatedAnonymous, area.Range) {
				replaced = append(replaced, checkpoint.Area{Range: part, Protection: area.Protection})
			}
		} else if call.Number == unix.SYS_MREMAP && area.HasFile {
			return nil
		}
	}
	if call.Number != unix.SYS_MREMAP || len(areas) < 2 {
		return replaced
	}
	// mremap needs one area, and a restore may have split the original.
	whole := areas[0]
	for _, area := range areas[1:] {
		if area.Start != whole.End || area.Protection != whole.Protection {
			return replaced
		}
		whole.End = area.End
	}
	return []checkpoint.Area{whole}
}

func repeatOnAnonymousMemory(thread *tracee.Thread, call *seccomp.Notification, areas []checkpoint.Area) (uint64, error) {
	keepsContents := call.Number == unix.SYS_MREMAP || uint32(call.Args[2]) == unix.MADV_WIPEONFORK
	for _, area := range areas {
		var err error
		if keepsContents {
			err = copyToAnonymousMemory(thread, area, call.Number == unix.SYS_MREMAP && call.Args[3]&unix.MREMAP_MAYMOVE != 0)
		} else {
			_, err = mapAnonymous(thread, area.Start, area.Length(), area.Protection, unix.MAP_FIXED)
		}
		if err != nil {
			return 0, err
		}
	}
	if isReplacementEnough(call, areas) {
		return 0, nil
	}
	args := call.Args
	args[5] = seccomp.SkipNotification
	return thread.Syscall(stub.CopyAndSyscallAddress, call.Number, args[:]...)
}

// isReplacementEnough reports a call that only discards pages, all of which are in the new areas. Repeating it would cost two more stops.
func isReplacementEnough(call *seccomp.Notification, areas []checkpoint.Area) bool {
	var replacedBytes uint64
	for _, area := range areas {
		replacedBytes += area.Length()
	}
	advice := uint32(call.Args[2])
	return call.Number == unix.SYS_MADVISE && (advice == unix.MADV_DONTNEED || advice == unix.MADV_FREE) && replacedBytes == getAffectedRange(call).Length()
}

func mapAnonymous(thread *tracee.Thread, address, length, protection, flags uint64) (uint64, error) {
	return thread.Syscall(stub.CopyAndSyscallAddress, unix.SYS_MMAP, address, length, protection,
		flags|unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE, stub.NoDescriptor, 0)
}

// copyToAnonymousMemory frees each part once it is copied if the area mayMove, because no other thread can be using it then.
func copyToAnonymousMemory(thread *tracee.Thread, area checkpoint.Area, mayMove bool) error {
	const gadget, copyPartBytes = stub.CopyAndSyscallAddress, 2 << 20
	length := area.Length()
	staging, err := mapAnonymous(thread, 0, length, unix.PROT_READ|unix.PROT_WRITE, 0)
	if err != nil {
		return err
	}
	if _, err := thread.Syscall(gadget, unix.SYS_MPROTECT, area.Start, length, area.Protection|unix.PROT_READ); err != nil {
		return err
	}
	guards, guardsErr := checkpoint.QueryGuardPages(thread.ID, area.Range)
	contents, contentsErr := checkpoint.QueryContents(thread.ID, area.Range, guards)
	if err := errors.Join(guardsErr, contentsErr); err != nil {
		return fmt.Errorf("find the pages to copy: %w", err)
	}
	shift := staging - area.Start
	for _, content := range contents {
		for start := content.Start; start < content.End; start += copyPartBytes {
			partBytes := min(copyPartBytes, content.End-start)
			if _, err := thread.RunToSyscall(func(r *unix.PtraceRegs) {
				r.Rip, r.Rdi, r.Rsi, r.Rcx, r.Rax = gadget, start+shift, start, partBytes, unix.SYS_GETPID
			}); err != nil {
				return err
			}
			if mayMove { // This fails for locked memory, which then stays until the end.
				_, _ = thread.Syscall(gadget, unix.SYS_MADVISE, start, partBytes, unix.MADV_DONTNEED, 0, 0, seccomp.SkipNotification)
			}
		}
	}
	for _, guard := range guards {
		if _, err := thread.Syscall(gadget, unix.SYS_MADVISE, guard.Start+shift, guard.Length(), checkpoint.InstallGuardAdvice, 0, 0, seccomp.SkipNotification); err != nil {
			return err
		}
	}
	if _, err := thread.Syscall(gadget, unix.SYS_MPROTECT, staging, length, area.Protection); err != nil {
		return err
	}
	_, err = thread.Syscall(gadget, unix.SYS_MREMAP, staging, length, length, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, area.Start, seccomp.SkipNotification)
	return err
}
