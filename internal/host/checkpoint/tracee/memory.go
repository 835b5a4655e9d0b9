package tracee

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// This process serves the pages of its sandboxes. If it were killed while one of its threads waited for
// such a page, it could never exit. See journal/fuse-sigkill.md.

// ReadResidentMemory fills buffer from the memory of thread tid, and waits for no page.
func ReadResidentMemory(tid int, address uint64, buffer []byte) error {
	err := CheckResident(tid, address, len(buffer))
	if err == nil && len(buffer) > 0 {
		_, err = Memory(tid).ReadAt(buffer, int64(address))
	}
	return err
}

// CheckResident returns nil if an access to byteCount bytes at address of thread tid would wait for no page.
func CheckResident(tid int, address uint64, byteCount int) error {
	const entryBytes, presentBit = 8, 1 << 63
	pageMap, err := unix.Open(procfile.Path(tid, "pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the page map of thread %d: %w", tid, err)
	}
	defer unix.Close(pageMap)
	pageBytes := uint64(os.Getpagesize())
	entries := make([]byte, (address%pageBytes+uint64(byteCount)+pageBytes-1)/pageBytes*entryBytes)
	_, _ = unix.Pread(pageMap, entries, int64(address/pageBytes*entryBytes))
	for entry := range slices.Chunk(entries, entryBytes) {
		if binary.NativeEndian.Uint64(entry)&presentBit == 0 {
			return fmt.Errorf("%d bytes at %#x of thread %d are not resident", byteCount, address, tid)
		}
	}
	return nil
}

// Memory is the memory of the thread with this ID. An access may wait for a page, and needs a buffer that is not empty.
type Memory int

// ReadAt implements io.ReaderAt.
func (m Memory) ReadAt(buffer []byte, address int64) (int, error) {
	return m.transfer(unix.ProcessVMReadv, buffer, address)
}

// WriteAt implements io.WriterAt.
func (m Memory) WriteAt(buffer []byte, address int64) (int, error) {
	return m.transfer(unix.ProcessVMWritev, buffer, address)
}

func (m Memory) transfer(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), buffer []byte, address int64) (int, error) {
	local := unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
	byteCount, err := call(int(m), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
	if err == nil && byteCount < len(buffer) {
		err = unix.EFAULT
	}
	return max(byteCount, 0), err
}
