package tracee

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

// This process serves the pages of its sandboxes. If it were killed while one of its threads waited for
// such a page, it could never exit. See journal/fuse-sigkill.md.

// ErrNotResident reports memory of which a page is not mapped in.
var ErrNotResident = errors.New("the memory is not resident")

// ReadResidentMemory fills buffer from the memory of thread tid, and waits for no page.
func ReadResidentMemory(tid int, address uint64, buffer []byte) error {
	memory, err := OpenResidentMemory(tid, address, len(buffer))
	if err != nil {
		return err
	}
	defer memory.Close()
	_, err = memory.ReadAt(buffer, int64(address))
	return err
}

// OpenResidentMemory opens the memory of thread tid for an access to byteCount bytes at address.
func OpenResidentMemory(tid int, address uint64, byteCount int) (*os.File, error) {
	const entryBytes, presentBit = 8, 1 << 63
	pageMap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", tid))
	if err != nil {
		return nil, err
	}
	defer pageMap.Close()
	pageBytes := uint64(os.Getpagesize())
	entries := make([]byte, (address%pageBytes+uint64(byteCount)+pageBytes-1)/pageBytes*entryBytes)
	_, _ = pageMap.ReadAt(entries, int64(address/pageBytes*entryBytes))
	for ; len(entries) > 0; entries = entries[entryBytes:] {
		if binary.NativeEndian.Uint64(entries)&presentBit == 0 {
			return nil, fmt.Errorf("%d bytes at %#x of thread %d: %w", byteCount, address, tid, ErrNotResident)
		}
	}
	return os.OpenFile(fmt.Sprintf("/proc/%d/mem", tid), os.O_RDWR, 0)
}
