// Package stub is a system call interpreter of a few hundred bytes, and an
// assembler for its programs.
//
// A process that runs the stub has no runtime, heap or stack, so it forks in
// microseconds and leaves the whole address space to the snapshot. Everything
// that it does, from creating namespaces to resuming threads, is a Program that
// the host builds in Go.
package stub

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"unsafe"
)

// PageSize is the size of a page on x86-64.
const PageSize = 4096

// The stub occupies fixed addresses below those at which linkers place
// executables. Snapshots depend on VDSOTableAddress, EntryTimeAddress and EndAddress.
const (
	CodeAddress           = 0x10000
	CopyAndSyscallAddress = CodeAddress + 0x800 // copies RCX bytes from RSI to RDI, then makes a system call
	getrandomAddress      = CodeAddress + 0x900
	VDSOTableAddress      = 0x11000  // one pointer for each of VDSOFunctions
	ResidentAddress       = 0x12000  // the program that Executable embeds
	EntryTimeAddress      = 0x12ff0  // a struct timespec that a copy may write, in a page that is already private
	VDSOAddress           = 0x20000  // the running kernel's vDSO and its data pages
	ProgramAddress        = 0x50000  // programs received later
	EndAddress            = 0x200000 // first address available to a snapshot
)

const (
	endMarker       = 0x0b0f0b0f0b0f0b0f // four UD2 instructions
	maxRoutineBytes = 0x800
)

func getRoutines() (interpreter, copyAndSyscall, getrandom *byte)

// Code returns the page that belongs at CodeAddress.
func Code() []byte {
	page := make([]byte, PageSize)
	interpreter, copyAndSyscall, getrandom := getRoutines()
	copy(page, readRoutine(interpreter))
	copy(page[CopyAndSyscallAddress-CodeAddress:], readRoutine(copyAndSyscall))
	copy(page[getrandomAddress-CodeAddress:], readRoutine(getrandom))
	return page
}

func readRoutine(start *byte) []byte {
	marker := binary.LittleEndian.AppendUint64(nil, endMarker)
	for length := range maxRoutineBytes {
		if code := unsafe.Slice(start, length); bytes.HasSuffix(code, marker) {
			return code
		}
	}
	panic("stub routine has no end marker")
}

// Executable returns a static ELF file that runs resident, a program that was
// assembled for ResidentAddress and ends before EntryTimeAddress.
func Executable(resident []byte) []byte {
	segments := []elf.Prog64{
		{Flags: uint32(elf.PF_R | elf.PF_X), Off: PageSize, Vaddr: CodeAddress},
		{Flags: uint32(elf.PF_R | elf.PF_W), Off: 2 * PageSize, Vaddr: ResidentAddress},
	}
	for i := range segments {
		segments[i].Type = uint32(elf.PT_LOAD)
		segments[i].Filesz, segments[i].Memsz, segments[i].Align = PageSize, PageSize, PageSize
	}
	segments = append(segments, elf.Prog64{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)})
	header := elf.Header64{
		Ident:     [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:      uint16(elf.ET_EXEC),
		Machine:   uint16(elf.EM_X86_64),
		Version:   uint32(elf.EV_CURRENT),
		Entry:     CodeAddress,
		Phoff:     uint64(unsafe.Sizeof(elf.Header64{})),
		Ehsize:    uint16(unsafe.Sizeof(elf.Header64{})),
		Phentsize: uint16(unsafe.Sizeof(elf.Prog64{})),
		Phnum:     uint16(len(segments)),
	}
	file := make([]byte, 3*PageSize)
	copy(file, append(encode(header), encode(segments)...))
	copy(file[PageSize:], Code())
	copy(file[2*PageSize:], resident)
	return file
}

func encode(value any) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(err) // value has no fixed size
	}
	return encoded
}
