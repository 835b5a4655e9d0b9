package entropy

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A .NET Random without a seed keeps its state in a Random.XoshiroImpl, which is a pointer to its method table and then
// 32 bytes from /dev/urandom. A Random with a seed has another class. The thread pool creates some for itself.
const (
	dotnetRuntimeFile = "libcoreclr.so"
	xoshiroStateBytes = 32
	// Offsets in a method table.
	baseSizeOffset, slotCountsOffset, parentOffset, moduleOffset = 4, 12, 16, 24
	// maxStateZeroCount tells random bytes from pointers and small numbers.
	maxStateZeroCount = 5
	stackSearchBytes  = 1024
	addressBitCount   = 47
)

// xoshiroBaseSizes has the instance sizes of XoshiroImpl, of its abstract base class and of Object.
var xoshiroBaseSizes = []uint32{16 + xoshiroStateBytes, 24, 24}

// listStackWords returns the top of the stack, and then the callee-saved registers.
func listStackWords(memory io.ReaderAt, registers unix.PtraceRegs) (words []uint64) {
	for word := range slices.Chunk(readBytes(memory, registers.Rsp, stackSearchBytes), 8) {
		words = append(words, binary.LittleEndian.Uint64(word))
	}
	return append(words, registers.Rbx, registers.Rbp, registers.R12, registers.R13, registers.R14, registers.R15)
}

// findXoshiroTable returns the method table of the empty XoshiroImpl whose constructor is reading its seed, or 0.
func findXoshiroTable(memory io.ReaderAt, registers unix.PtraceRegs) uint64 {
	for _, object := range listStackWords(memory, registers) {
		table := readWord(memory, object)
		if table != 0 && hasBaseSizes(memory, table, xoshiroBaseSizes) && [xoshiroStateBytes]byte(readBytes(memory, object+8, xoshiroStateBytes)) == [xoshiroStateBytes]byte{} {
			return table
		}
	}
	return 0
}

// hasBaseSizes reports whether the class with this method table and all its ancestors have these instance sizes.
func hasBaseSizes(memory io.ReaderAt, table uint64, sizes []uint32) bool {
	for _, size := range sizes {
		if uint32(readWord(memory, table+baseSizeOffset)) != size {
			return false
		}
		table = readWord(memory, table+parentOffset)
	}
	return table == 0
}

// findXoshiroStates returns the state of each object with this method table, which may be 0, and of the generators
// from which Activity draws trace and span IDs.
func findXoshiroStates(process StoppedProcess, mappings []*procfs.ProcMap, table uint64) (renewed []Span) {
	isGenerator := map[uint64]bool{0: false, table: table != 0}
	scanAnonymousWords(process, mappings, 1+xoshiroStateBytes/8, func(address uint64, words []uint64) {
		if words[0]%8 != 0 || words[0]>>addressBitCount != 0 || countZeroBytes(words[1:]) > maxStateZeroCount {
			return
		}
		isFound, isKnown := isGenerator[words[0]]
		if !isKnown && len(isGenerator) < maxValueCount {
			isFound = isActivityGeneratorTable(process.Memory, words[0])
			isGenerator[words[0]] = isFound
		}
		if isFound {
			renewed = append(renewed, Span{address + 8, xoshiroStateBytes})
		}
	})
	return renewed
}

func countZeroBytes(words []uint64) (zeroCount int) {
	for _, word := range words {
		for shift := 0; shift < 64; shift += 8 {
			if byte(word>>shift) == 0 {
				zeroCount++
			}
		}
	}
	return zeroCount
}

// isActivityGeneratorTable recognizes System.Diagnostics.RandomNumberGenerator by its assembly and its 32 bytes without
// references.
func isActivityGeneratorTable(memory io.ReaderAt, table uint64) bool {
	return isReferenceFreeClass(memory, table, 16+xoshiroStateBytes) && isInAssembly(memory, table, "System.Diagnostics.DiagnosticSource")
}

// isRandomImplBaseTable recognizes Random.ImplBase, the base class of xoshiroTable. If that is 0, it recognizes the only
// class of the core library that has no fields, no interfaces and 11 virtual methods besides those of Object.
func isRandomImplBaseTable(memory io.ReaderAt, table, xoshiroTable uint64) bool {
	const slotCounts = 4 + 11 // 16 bits count the virtual methods, and the next 16 the interfaces
	if xoshiroTable != 0 {
		return table == readWord(memory, xoshiroTable+parentOffset)
	}
	return isReferenceFreeClass(memory, table, 24) && uint32(readWord(memory, table+slotCountsOffset)) == slotCounts &&
		isInAssembly(memory, table, "System.Private.CoreLib")
}

// isReferenceFreeClass reports whether table belongs to a direct subclass of Object with baseSize and without references.
func isReferenceFreeClass(memory io.ReaderAt, table uint64, baseSize uint32) bool {
	const hasReferencesFlag = 1 << 24
	return hasBaseSizes(memory, table, []uint32{baseSize, 24}) && readWord(memory, table)&hasReferencesFlag == 0
}

// isInAssembly looks for assemblyName among the first fields of the module of table.
func isInAssembly(memory io.ReaderAt, table uint64, assemblyName string) bool {
	const moduleSearchWords = 64
	assemblyName += "\x00"
	for word := range slices.Chunk(readBytes(memory, readWord(memory, table+moduleOffset), 8*moduleSearchWords), 8) {
		if string(readBytes(memory, binary.LittleEndian.Uint64(word), len(assemblyName))) == assemblyName {
			return true
		}
	}
	return false
}
