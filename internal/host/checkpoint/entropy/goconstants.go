package entropy

import (
	"debug/gosym"
	"io"
	"slices"
	"strings"

	"golang.org/x/arch/x86/x86asm"
)

// maxDecodedBytes bounds the code that is searched for the literals of one program.
const maxDecodedBytes = 16 << 20

// goLiterals has the integers in the code of a Go program's main module, and of the functions that have seeded a source.
type goLiterals struct {
	program          *GoProgram
	process          StoppedProcess
	values           map[uint64]bool
	decodedFunctions map[uint64]bool // by entry
	decodedBytes     uint64
	hasMainModule    bool
}

func newGoLiterals(program *GoProgram, process StoppedProcess) *goLiterals {
	return &goLiterals{program: program, process: process, values: map[uint64]bool{}, decodedFunctions: map[uint64]bool{}}
}

// isConstant reports whether seed, which was passed by frames, is a literal or one of the function's Constants.
func (l *goLiterals) isConstant(seed uint64, frames []frame) bool {
	if seed < smallSeedLimit {
		return true
	}
	for _, caller := range frames {
		l.addFunction(caller.function)
	}
	if !l.values[seed] && !l.hasMainModule {
		l.hasMainModule = true
		for index := range l.program.table.Funcs {
			function := &l.program.table.Funcs[index]
			if name := function.PackageName(); name == "main" || strings.HasPrefix(name+"/", l.program.mainModule+"/") {
				l.addFunction(function)
			}
		}
	}
	return l.values[seed] || l.process.Constants.containsNumber(seed)
}

// areConstant reports whether each of seeds is constant, or follows such a seed as in base + index.
func (l *goLiterals) areConstant(seeds []int64, frames []frame) bool {
	seeds = slices.Compact(slices.Sorted(slices.Values(seeds)))
	for index, seed := range seeds {
		if (index == 0 || seed != seeds[index-1]+1) && !l.isConstant(uint64(seed), frames) {
			return false
		}
	}
	return true
}

// addFunction adds the operands that function moves or adds, and the initial values of the package variables that it loads.
func (l *goLiterals) addFunction(function *gosym.Func) {
	length := function.End - function.Entry
	if l.decodedFunctions[function.Entry] || length > maxDecodedBytes-l.decodedBytes {
		return
	}
	l.decodedFunctions[function.Entry], l.decodedBytes = true, l.decodedBytes+length
	for code := readBytes(l.process.Memory, function.Entry+l.program.loadBias, int(length)); len(code) > 0; {
		instruction, _ := x86asm.Decode(code, 64) // an unknown one has no Op
		code = code[max(instruction.Len, 1):]
		if !slices.Contains([]x86asm.Op{x86asm.MOV, x86asm.MOVSXD, x86asm.ADD, x86asm.LEA}, instruction.Op) {
			continue
		}
		switch operand := instruction.Args[1].(type) {
		case x86asm.Imm:
			l.values[uint64(operand)] = true
			if instruction.DataSize == 32 {
				l.values[uint64(uint32(operand))] = true
			}
		case x86asm.Mem:
			displacement := uint64(int32(operand.Disp))
			if operand.Base == x86asm.RIP && instruction.MemBytes >= 4 {
				l.values[l.program.readInitialValue(function.End-uint64(len(code))+displacement, instruction.MemBytes)] = true
			} else if instruction.Op == x86asm.LEA && operand.Base != x86asm.RIP && operand.Base != x86asm.RSP {
				l.values[displacement] = true // an addition
			}
		}
	}
}

// readInitialValue returns the integer of byteCount bytes that the executable has at an unrelocated address, or 0.
func (p *GoProgram) readInitialValue(address uint64, byteCount int) uint64 {
	return readWord(io.NewSectionReader(p.initialData, int64(address-p.initialDataAddress), int64(byteCount)), 0)
}
