package entropy

import (
	"bytes"
	"math"

	"github.com/prometheus/procfs"
)

// A .NET Random with a seed, and every subclass of Random, is Knuth's subtractive generator:
//
//	struct { int[] _seedArray; int _inext; int _inextp; }
//
// Element 0 of the array is unused.
const (
	subtractiveLength, subtractiveDistance  = 55, 21
	dotnetLengthOffset, dotnetElementOffset = 8, 16
)

// findSubtractiveStates returns the state of each generator, or its seed if it has no state yet.
func findSubtractiveStates(process StoppedProcess, mappings []*procfs.ProcMap, xoshiroTable uint64) (states []Span) {
	seenArrays := map[uint64]bool{}
	scanAnonymousWords(process, mappings, 2, func(_ uint64, words []uint64) {
		array, first, second := words[0], words[1]&math.MaxUint32, words[1]>>32
		if first > subtractiveLength || second != 1+(first+subtractiveDistance-1)%subtractiveLength || seenArrays[array] || len(states) == maxValueCount {
			return
		}
		content := readBytes(process.Memory, array+dotnetElementOffset, 4*(1+subtractiveLength))
		const maxZeroCount = 16 // 4 in element 0, and 1 on average in the others
		if readWord(process.Memory, array+dotnetLengthOffset) == 1+subtractiveLength && [4]byte(content) == [4]byte{} && bytes.Count(content, []byte{0}) <= maxZeroCount {
			seenArrays[array], states = true, append(states, Span{array + dotnetElementOffset + 4, 4 * subtractiveLength})
		}
	})
	for _, span := range findUnusedSubclassSeeds(process, mappings, xoshiroTable) {
		// Equal spans with fewer than 4 distinct bytes count as uninitialized, and would become independent.
		_, _ = process.Memory.WriteAt([]byte{1, 2, 3, 4}, int64(span.Address+4)) // the padding, which was just read
		states = append(states, span)
	}
	return states
}

// findUnusedSubclassSeeds returns the seeds of the subclasses of Random that will create their array at their first draw.
// The first field of such a Random points to this object, whose class has the base class of xoshiroTable:
//
//	class CompatDerivedImpl { Random _parent; int _seed; /* 4 bytes of padding */ int[] _seedArray; int _inext; int _inextp; }
//
// A span includes the padding, because equal spans of 4 bytes do not stay equal in a copy.
func findUnusedSubclassSeeds(process StoppedProcess, mappings []*procfs.ProcMap, xoshiroTable uint64) (seeds []Span) {
	const objectWords, seedOffset = 5, 16
	memory, isDerivedTable := process.Memory, map[uint64]bool{xoshiroTable: false}
	scanAnonymousWords(process, mappings, objectWords, func(address uint64, words []uint64) {
		table, parent := words[0], words[1]
		if words[3]|words[4] != 0 || words[2] > math.MaxUint32 || table == 0 || parent == 0 || (table|parent)%8 != 0 || (table|parent)>>addressBitCount != 0 {
			return
		}
		isDerived, isKnown := isDerivedTable[table]
		if !isKnown && len(isDerivedTable) < maxValueCount {
			isDerived = hasBaseSizes(memory, table, []uint32{8 + 8*objectWords, 24, 24}) && isRandomImplBaseTable(memory, readWord(memory, table+parentOffset), xoshiroTable)
			isDerivedTable[table] = isDerived
		}
		if isDerived && len(seeds) < maxValueCount && readWord(memory, parent+8) == address {
			seeds = append(seeds, Span{address + seedOffset, 8})
		}
	})
	return seeds
}
