package stub

import (
	"bytes"
	"fmt"
	"syscall"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// instruction is the interpreter's unit of work. Addresses fit in 32 bits.
type instruction struct {
	number        uint16 // a system call number, or an op constant
	flags         uint16
	next          uint32
	args          [6]uint64
	resultAddress uint32 // receives a positive result; holds the errno in a failure report
	nextIfZero    uint32 // replaces next when the result is 0
}

const (
	opNop = 0x8000 + iota
	opSetCookie
	opSetReportDescriptor
	opBarrier
	opPark
	opResume
)

const (
	flagPrivileged = 1 << iota
	flagOptional
	flagExactResult // the result must equal the argument whose index is in the high byte
)

const (
	// ReportBytes is the length of the report that a failed instruction writes.
	ReportBytes   = int(unsafe.Sizeof(instruction{}))
	failureStatus = 127

	// CurrentDirectory is AT_FDCWD as a system call argument.
	CurrentDirectory = unix.AT_FDCWD & (1<<64 - 1)
	// NoDescriptor is -1 as a system call argument.
	NoDescriptor = 1<<64 - 1
	// LastDescriptor is the upper bound that makes close_range unbounded.
	LastDescriptor = 1<<32 - 1
)

// Program is a list of system calls and their data, assembled for one address.
// Each instruction continues at the one that was added after it. When a system
// call fails, the process writes a report for DecodeFailure and exits.
type Program struct {
	base   uint64
	memory []byte
	last   Instruction
}

// Instruction refers to an instruction of a Program.
type Instruction struct {
	program *Program
	offset  int
}

// NewProgram returns an empty program that will be loaded at address.
func NewProgram(address uint64) *Program {
	program := &Program{base: address}
	program.Nop()
	return program
}

// Insert returns a copy of the program in which the calls of appendCalls follow after. All other addresses stay the same.
func (p *Program) Insert(after Instruction, appendCalls func(*Program)) *Program {
	extended := &Program{base: p.base, memory: bytes.Clone(p.memory)}
	extended.last = Instruction{extended, after.offset}
	appendCalls(extended)
	extended.Jump(uint64(after.getRecord().next))
	return extended
}

// Bytes returns the program, whose first byte is its entry point.
func (p *Program) Bytes() []byte { return p.memory }

// Call adds a system call.
func (p *Program) Call(number int, args ...uint64) Instruction {
	added := Instruction{p, int(p.Data(make([]byte, ReportBytes)) - p.base)}
	added.getRecord().number = uint16(number)
	copy(added.getRecord().args[:], args)
	if p.last.program != nil {
		p.last.getRecord().next = uint32(added.Address())
	}
	p.last = added
	return added
}

// CallPrivileged adds a system call of at most five arguments, and passes the
// seccomp cookie as the sixth.
func (p *Program) CallPrivileged(number int, args ...uint64) Instruction {
	added := p.Call(number, args...)
	added.getRecord().flags |= flagPrivileged
	return added
}

// Open adds a call that opens path as the lowest free descriptor.
func (p *Program) Open(path string, flags uint64) Instruction {
	return p.Call(unix.SYS_OPENAT, CurrentDirectory, p.String(path), flags, 0o600)
}

// CloneOptions describe a new process or thread.
type CloneOptions struct {
	Flags, ExitSignal, ClearTIDAddress, ThreadPointer uint64
	Cgroup                                            uint64 // the descriptor for CLONE_INTO_CGROUP
	ID                                                int    // in the innermost PID namespace
}

// Clone adds a privileged clone3 call.
func (p *Program) Clone(o CloneOptions) Instruction {
	arguments := []uint64{o.Flags, 0, o.ClearTIDAddress, 0, o.ExitSignal, 0, 0, o.ThreadPointer, p.Words(uint64(o.ID)), 1, o.Cgroup}
	return p.CallPrivileged(unix.SYS_CLONE3, p.Words(arguments...), uint64(8*len(arguments)))
}

// MoveDescriptor adds calls that renumber a descriptor.
func (p *Program) MoveDescriptor(from, to uint64) {
	p.Call(unix.SYS_DUP2, from, to)
	p.Call(unix.SYS_CLOSE, from)
}

// Nop adds an instruction that serves as a branch target.
func (p *Program) Nop() Instruction { return p.Call(opNop) }

// Jump continues execution at address. The next instruction added is reachable
// only through a branch.
func (p *Program) Jump(address uint64) {
	p.last.getRecord().next = uint32(address)
	p.last = Instruction{}
}

// SetCookie stores the value that CallPrivileged passes, in a register.
func (p *Program) SetCookie(cookie uint64) { p.Call(opSetCookie, cookie) }

// SetReportDescriptor selects the descriptor that receives a failure report.
func (p *Program) SetReportDescriptor(descriptor uint64) { p.Call(opSetReportDescriptor, descriptor) }

// Barrier erases the thread's cookie, decrements the 32-bit counter at address
// and waits until the counter is zero.
func (p *Program) Barrier(address uint64) { p.Call(opBarrier, address) }

// Park arrives at a Barrier and then sleeps for ever, without reading the program again. Signals must be blocked.
func (p *Program) Park(address uint64) { p.Call(opPark, address) }

// Resume leaves the interpreter through rt_sigreturn, with the ucontext at address.
func (p *Program) Resume(address uint64) { p.Call(opResume, address) }

// Data adds data and returns its address.
func (p *Program) Data(data []byte) uint64 { return p.AlignedData(data, 8) }

// AlignedData adds data at a multiple of alignment and returns its address.
func (p *Program) AlignedData(data []byte, alignment int) uint64 {
	padding := (alignment - len(p.memory)%alignment) % alignment
	p.memory = append(p.memory, make([]byte, padding)...)
	address := p.base + uint64(len(p.memory))
	p.memory = append(p.memory, data...)
	return address
}

// Value adds the little-endian encoding of a fixed-size value, without
// padding, and returns its address.
func (p *Program) Value(value any) uint64 { return p.Data(encode(value)) }

// Words adds a structure of 64-bit fields and returns its address.
func (p *Program) Words(words ...uint64) uint64 { return p.Value(words) }

// String adds a C string and returns its address.
func (p *Program) String(text string) uint64 { return p.Data(append([]byte(text), 0)) }

// Strings adds a null-terminated array of C strings and returns its address.
func (p *Program) Strings(texts []string) uint64 {
	addresses := make([]uint64, len(texts)+1)
	for i, text := range texts {
		addresses[i] = p.String(text)
	}
	return p.Words(addresses...)
}

// Edit replaces the bytes at Address with Data.
type Edit struct {
	Address uint64
	Data    []byte
}

// Patch returns the parts of a copy of the program with edits, which are in
// ascending order.
func (p *Program) Patch(edits []Edit) (parts [][]byte) {
	next := 0
	for _, edit := range edits {
		offset := int(edit.Address - p.base)
		parts, next = append(parts, p.memory[next:offset], edit.Data), offset+len(edit.Data)
	}
	return append(parts, p.memory[next:])
}

func (i Instruction) getRecord() *instruction {
	return (*instruction)(unsafe.Pointer(&i.program.memory[i.offset]))
}

// Address returns the instruction's address.
func (i Instruction) Address() uint64 { return i.program.base + uint64(i.offset) }

// ArgumentAddress returns the address of an argument, which an earlier
// instruction may overwrite.
func (i Instruction) ArgumentAddress(index int) uint64 {
	return i.Address() + uint64(unsafe.Offsetof(instruction{}.args)) + uint64(8*index)
}

// SetArgument replaces an argument.
func (i Instruction) SetArgument(index int, value uint64) { i.getRecord().args[index] = value }

// IgnoreFailure lets execution continue when the system call fails.
func (i Instruction) IgnoreFailure() { i.getRecord().flags |= flagOptional }

// RequireResult treats a result that differs from argument index, such as a
// short read, as a failure with EIO.
func (i Instruction) RequireResult(index int) {
	i.getRecord().flags |= flagExactResult | uint16(index)<<8
}

// StoreResult writes a positive result to address, as 32 bits.
func (i Instruction) StoreResult(address uint64) { i.getRecord().resultAddress = uint32(address) }

// ContinueAt replaces the instruction that follows. It must not be the last one added.
func (i Instruction) ContinueAt(address uint64) { i.getRecord().next = uint32(address) }

// BranchIfZero continues at address when the result is 0, as in a new process
// or thread.
func (i Instruction) BranchIfZero(address uint64) { i.getRecord().nextIfZero = uint32(address) }

// DecodeFailure converts the report of a failed instruction to an error that
// wraps its errno. program, if not nil, is the program at ProgramAddress, and
// supplies the path of a failed call.
func DecodeFailure(report, program []byte) error {
	if len(report) < ReportBytes {
		return fmt.Errorf("stub exited with a report of %d bytes", len(report))
	}
	var failed instruction
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&failed)), ReportBytes), report)
	name, errno := arch.X86_64.SyscallNumbers[int(failed.number)], syscall.Errno(failed.resultAddress)
	pathIndex, hasPath := pathArguments[failed.number]
	if offset := failed.args[pathIndex] - ProgramAddress; hasPath && offset < uint64(len(program)) {
		path, _, _ := bytes.Cut(program[offset:], []byte{0})
		return fmt.Errorf("%s %s: %w", name, path, errno)
	}
	return fmt.Errorf("%s%#x: %w", name, failed.args, errno)
}

var pathArguments = map[uint16]int{
	unix.SYS_EXECVE: 0, unix.SYS_CHDIR: 0, unix.SYS_MOUNT: 1, unix.SYS_OPENAT: 1, unix.SYS_OPEN_TREE: 1, unix.SYS_MOVE_MOUNT: 3,
}
