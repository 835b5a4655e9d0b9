package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// v8Hints holds nearly all of the random addresses that V8 suggests to mmap. Below it is room for the
// executable, its heap and the compiled code that must be near it.
var v8Hints = Range{1 << 36, 1 << 46}

// occupyV8Hints reserves v8Hints in a process that has just executed Node.js, so that the kernel ignores the hints
// and packs the heap. Otherwise each 256 KiB of it is a mapping with page tables of its own, in every copy.
// See journal/start-cost.md.
func occupyV8Hints(thread *tracee.Thread) error {
	if executable, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", thread.ID)); path.Base(executable) != "node" {
		return nil
	}
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE | unix.MAP_FIXED_NOREPLACE
	_, err := injectSyscall(thread, unix.SYS_MMAP, v8Hints.Start, v8Hints.Length(), unix.PROT_NONE, flags, stub.NoDescriptor, 0)
	if errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EEXIST) { // RLIMIT_AS, or the legacy memory layout
		return nil
	}
	return err
}
