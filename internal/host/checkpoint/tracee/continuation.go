package tracee

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// A copy starts outside any system call, so no tracer could tell that a count is short. The checkpoint therefore
// leaves such a thread in a continuation: code in its own memory that transfers the rest, adds up the counts, and
// jumps to the instruction after the interrupted call. See journal/bugs/blocked-transfers.md.

// continuationData follows the code at continuationDataOffset, and is followed by the array of iovec.
type continuationData struct {
	// The code reads these, in this order.
	Count, Rsi, Rdx, Rcx uint64
	// The rest is a struct msghdr.
	_                    [2]uint64
	Vector, VectorLength uint64
	_                    [3]uint64
}

const continuationDataOffset, messageOffset = 64, 32

// continuationCode keeps every register that a system call keeps, except the arithmetic flags. It uses no stack.
var continuationCode = slices.Concat(
	[]byte{0x0f, 0x05}, // syscall
	[]byte{0x48, 0x8d, 0x0d, continuationDataOffset - 9, 0, 0, 0}, // lea rcx, [continuationData]
	[]byte{0x31, 0xd2, 0x48, 0x85, 0xc0, 0x48, 0x0f, 0x48, 0xc2},  // xor edx, edx; test rax, rax; cmovs rax, rdx
	[]byte{0x48, 0x03, 0x01},                          // add rax, [rcx]
	[]byte{0x48, 0x8b, 0x71, 8, 0x48, 0x8b, 0x51, 16}, // mov rsi, [rcx+8]; mov rdx, [rcx+16]
	[]byte{0x48, 0x8b, 0x49, 24, 0xff, 0xe1},          // mov rcx, [rcx+24]; jmp rcx
)

// InstallContinuation changes nothing unless the thread's stop has shortened a transfer. syscallAddress is
// that of a SYSCALL instruction, and memory is the process's.
func (t *Thread) InstallContinuation(syscallAddress uint64, memory io.WriterAt) error {
	registers, err := t.GetRegisters()
	if err != nil {
		return err
	}
	rest := t.findRemainder(registers)
	if rest == nil {
		return nil
	}
	return t.Borrow(func(r *unix.PtraceRegs) error {
		data := continuationData{Count: r.Rax, Rsi: r.Rsi, Rdx: r.Rdx, Rcx: r.Rip, VectorLength: uint64(len(rest.buffers))}
		vectorOffset := uint64(continuationDataOffset + binary.Size(data))
		// recvmsg writes to the struct msghdr.
		address, err := t.Syscall(syscallAddress, unix.SYS_MMAP, 0, vectorOffset+unix.SizeofIovec*data.VectorLength,
			unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return fmt.Errorf("map a continuation for system call %d: %w", registers.Orig_rax, err)
		}
		data.Vector = address + vectorOffset
		content := make([]byte, continuationDataOffset)
		copy(content, continuationCode)
		content, _ = binary.Append(content, binary.LittleEndian, data) // its size is fixed
		for _, buffer := range rest.buffers {
			content = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(content, uint64(buffer.Base)), uint64(buffer.Len))
		}
		r.Rip, r.Rax, r.Rsi, r.Rdx = address, rest.vectorCall, address+continuationDataOffset+messageOffset, rest.flags
		if rest.vectorCall == unix.SYS_WRITEV {
			r.Rsi, r.Rdx = data.Vector, data.VectorLength
		}
		_, err = memory.WriteAt(content, int64(address))
		return err
	})
}
