package entropy

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// A .NET Random with a seed, and every subclass of Random, is Knuth's subtractive generator:
//
//	struct { int[] _seedArray; int _inext; int _inextp; }
//
// Element 0 of the array is unused. A step advances both indexes, and subtracts the second element from the first.
const (
	subtractiveLength, subtractiveDistance, subtractiveModulus = 55, 21, math.MaxInt32
	dotnetLengthOffset, dotnetElementOffset                    = 8, 16
	// These bound the steps by which one generator, and all of them, are run backward to find a seed.
	maxSubtractiveStepCount, maxTotalSubtractiveStepCount = 1 << 22, 1 << 28
	maxAssemblyBytes                                      = 32 << 20
)

type subtractiveState [1 + subtractiveLength]int32

// subtractiveKey identifies a state whose first index is at the end of the array.
type subtractiveKey [3]int32

func (s *subtractiveState) getKey() subtractiveKey { return subtractiveKey(s[1:]) }

func subtractModulo(minuend, subtrahend int32) int32 {
	difference := minuend - subtrahend
	if difference < 0 {
		difference += subtractiveModulus
	}
	return difference
}

// newSubtractiveState returns the state of new Random(seed).
func newSubtractiveState(seed int32) (state subtractiveState) {
	const firstValue, roundCount, mixDistance = 161803398, 4, 30
	previous, current := firstValue-int32(min(max(int64(seed), -int64(seed)), math.MaxInt32)), int32(1)
	state[subtractiveLength] = previous
	for step := 1; step < subtractiveLength; step++ {
		state[subtractiveDistance*step%subtractiveLength] = current
		previous, current = current, subtractModulo(previous, current)
	}
	for step := range roundCount * subtractiveLength {
		index := 1 + step%subtractiveLength
		state[index] = subtractModulo(state[index], state[1+(index+mixDistance)%subtractiveLength])
	}
	return state
}

// rewind runs the state, whose first index is lastIndex, backward until it has one of keys.
func (s subtractiveState) rewind(lastIndex int, keys map[subtractiveKey]bool, maxStepCount int) (stepCount int, isFound bool) {
	for index := lastIndex; stepCount < maxStepCount; index, stepCount = index-1, stepCount+1 {
		if index == 0 {
			if index = subtractiveLength; keys[s.getKey()] {
				return stepCount, true
			}
		}
		s[index] = int32((int64(s[index]) + int64(s[1+(index+subtractiveDistance-1)%subtractiveLength])) % subtractiveModulus)
	}
	return stepCount, false
}

// findSubtractiveStates returns the state of each generator whose seed is not constant, or its seed if it has no state yet.
func findSubtractiveStates(process StoppedProcess, mappings []*procfs.ProcMap, xoshiroTable uint64) (renewed []Span) {
	listKeys := sync.OnceValue(func() map[subtractiveKey]bool {
		keys := map[subtractiveKey]bool{}
		for _, seed := range listDotnetSeeds(process.Constants) {
			state := newSubtractiveState(int32(seed))
			keys[state.getKey()] = true
		}
		return keys
	})
	seenArrays, remainingStepCount := map[uint64]bool{}, maxTotalSubtractiveStepCount
	scanAnonymousWords(process, mappings, 2, func(_ uint64, words []uint64) {
		array, first, second := words[0], words[1]&math.MaxUint32, words[1]>>32
		if first > subtractiveLength || second != 1+(first+subtractiveDistance-1)%subtractiveLength || seenArrays[array] || len(renewed) > maxGeneratorCount {
			return
		}
		var state subtractiveState
		content := readBytes(process.Memory, array+dotnetElementOffset, binary.Size(state))
		_, _ = binary.Decode(content, binary.LittleEndian, &state) // content has its size
		const maxZeroCount = 16                                    // 4 in element 0, and 1 on average in the others
		if readWord(process.Memory, array+dotnetLengthOffset) != uint64(len(state)) || state[0] != 0 || bytes.Count(content, []byte{0}) > maxZeroCount {
			return
		}
		seenArrays[array] = true
		stepCount, isConstant := state.rewind(int(first), listKeys(), max(min(maxSubtractiveStepCount, remainingStepCount), len(state)))
		if remainingStepCount -= stepCount; !isConstant {
			renewed = append(renewed, Span{array + dotnetElementOffset + 4, 4 * subtractiveLength})
		}
	})
	for _, span := range findUnusedSubclassSeeds(process, mappings, xoshiroTable) {
		if state := newSubtractiveState(int32(readWord(process.Memory, span.Address))); !listKeys()[state.getKey()] {
			// Equal spans with fewer than 4 distinct bytes count as uninitialized, and would become independent.
			_, _ = process.Memory.WriteAt([]byte{1, 2, 3, 4}, int64(span.Address+4)) // the padding, which was just read
			renewed = append(renewed, span)
		}
	}
	return renewed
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

// listDotnetSeeds returns the seeds that count as constant: the small ones, the function's Constants, and the
// integers that an assembly with a word of seedWords passes to a call or stores.
func listDotnetSeeds(constants *Constants) []uint64 {
	const loadIntegerOpcode = 0x20                                          // ldc.i4
	const consumingOpcodes = "\x0a\x0b\x0c\x0d\x13\x28\x6f\x73\x7d\x80\x2a" // stloc, call, callvirt, newobj, stfld, stsfld and ret
	seeds, remainingBytes := constants.cloneNumbers(), int64(maxSearchedBytes)
	constants.walkFiles(func(root *os.Root, name string, size int64) {
		isFramework := strings.HasPrefix(path.Base(name), "System.") || strings.HasPrefix(path.Base(name), "Microsoft.")
		if path.Ext(name) != ".dll" || isFramework || size > min(maxAssemblyBytes, remainingBytes) {
			return
		}
		remainingBytes -= size
		if code, _ := root.ReadFile(name); len(findSeedWords(code)) > 0 { // an unreadable file is no evidence
			for ; len(code) > 5 && len(seeds) < maxValueCount; code = code[1:] {
				if code[0] == loadIntegerOpcode && strings.IndexByte(consumingOpcodes, code[5]) >= 0 {
					seeds[uint64(binary.LittleEndian.Uint32(code[1:]))] = true
				}
			}
		}
	})
	return slices.Collect(maps.Keys(seeds))
}
