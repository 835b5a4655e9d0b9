package checkpoint

import (
	"debug/buildinfo"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

const auxEntryPoint = 9 // AT_ENTRY

// goProgram is the executable of a running Go program. Nothing here needs its symbol table.
type goProgram struct {
	version   string
	data      []Range      // the writable segments
	collector *goCollector // nil if it was not found
}

// openGoProgram returns nil if the process is not a Go program.
func (c *capture) openGoProgram() (*goProgram, error) {
	info, err := buildinfo.ReadFile(c.procPath("exe"))
	if err != nil {
		return nil, nil //nolint:nilerr // every other executable fails here
	}
	executable, err := elf.Open(c.procPath("exe"))
	if err != nil {
		return nil, err
	}
	defer executable.Close()
	program := &goProgram{version: info.GoVersion}
	for _, segment := range executable.Progs {
		if segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W != 0 {
			start := (segment.Vaddr + c.process.getAuxValue(auxEntryPoint) - executable.Entry) &^ 7
			program.data = append(program.data, Range{start, start + segment.Memsz&^7})
		}
	}
	program.collector, err = c.findGoCollector()
	return program, err
}

func (c *capture) readWords(from Range) ([]uint64, error) {
	words := make([]uint64, from.Length()/8)
	if err := c.readValue(from.Start, words); err != nil {
		return nil, fmt.Errorf("read %d bytes at %#x: %w", from.Length(), from.Start, err)
	}
	return words, nil
}

// variableUse is an instruction that names a global variable.
type variableUse struct {
	address           uint64
	operation, nextOp x86asm.Op
	byteCount         int // 0 for LEA
}

// listVariableUses disassembles a function. It returns nothing if the program lacks it.
func (c *capture) listVariableUses(name string) (uses []variableUse, err error) {
	function := c.mask.Entropy.FindFunction(name)
	code := make([]byte, function.Length)
	if _, err := c.memory.ReadAt(code, int64(function.Address)); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	for offset := 0; offset < len(code); {
		instruction, _ := x86asm.Decode(code[offset:], 64) // an unknown encoding has no arguments
		offset += max(instruction.Len, 1)
		if last := len(uses) - 1; last >= 0 && uses[last].nextOp == 0 && instruction.Op != x86asm.NOP {
			uses[last].nextOp = instruction.Op
		}
		for _, argument := range instruction.Args {
			if operand, isMemory := argument.(x86asm.Mem); isMemory && operand.Base == x86asm.RIP {
				address := function.Address + uint64(offset) + uint64(int32(operand.Disp))
				uses = append(uses, variableUse{address: address, operation: instruction.Op, byteCount: instruction.MemBytes})
			}
		}
	}
	return uses, nil
}

func (p *Process) getAuxValue(key uint64) uint64 {
	for entry := range slices.Chunk(p.AuxVector, 16) {
		if len(entry) == 16 && binary.LittleEndian.Uint64(entry) == key {
			return binary.LittleEndian.Uint64(entry[8:])
		}
	}
	return 0
}
