package tracee

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// Injector makes a stopped thread run one system call.
type Injector func(thread *Thread, number int, args ...uint64) (result uint64, _ error)

// InstallFilter adds a seccomp filter to every thread of the stopped thread's process.
func (t *Thread) InstallFilter(inject Injector, filter []bpf.Instruction) error {
	const headerBytes = 16 // of struct sock_fprog
	instructions, err := bpf.Assemble(filter)
	if err != nil {
		return err
	}
	size := uint64(headerBytes + binary.Size(instructions))
	address, err := inject(t, unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, math.MaxUint64, 0)
	if err != nil {
		return fmt.Errorf("map a seccomp filter: %w", err)
	}
	program, _ := binary.Append(nil, binary.LittleEndian, []uint64{uint64(len(instructions)), address + headerBytes}) // the types are valid
	program, _ = binary.Append(program, binary.LittleEndian, instructions)
	_, writeErr := Memory(t.ID).WriteAt(program, int64(address))
	_, installErr := inject(t, unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, seccomp.TraceFilterFlags, address)
	_, unmapErr := inject(t, unix.SYS_MUNMAP, address, size)
	if err := errors.Join(writeErr, installErr, unmapErr); err != nil {
		return fmt.Errorf("install a seccomp filter: %w", err)
	}
	return nil
}
