package entropy

import (
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/prometheus/procfs"
)

// xoshiroState is that of xoshiro256**.
type xoshiroState [xoshiroStateBytes / 8]uint64

func readXoshiroState(memory io.ReaderAt, address uint64) (state xoshiroState) {
	_, _ = binary.Decode(readBytes(memory, address, xoshiroStateBytes), binary.LittleEndian, &state) // the lengths are equal
	return state
}

func (s *xoshiroState) advance() {
	shifted := s[1] << 17
	s[2] ^= s[0]
	s[3] ^= s[1]
	s[1] ^= s[2]
	s[0] ^= s[3]
	s[2] ^= shifted
	s[3] = bits.RotateLeft64(s[3], 45)
}

// countThreadPoolGenerators returns how many of the generators in states the thread pool owns. Their values reach no answer.
func countThreadPoolGenerators(process StoppedProcess, mappings []*procfs.ProcMap, states []Span) int {
	const maxPoolCount, maxDrawCount = 256, 1 << 18
	isObject, isInPool := map[uint64]bool{}, map[xoshiroState]bool{}
	for _, span := range states {
		isObject[span.Address-8] = true
	}
	scanAnonymousWords(process, mappings, 1, func(address uint64, words []uint64) {
		if isObject[words[0]] && len(isInPool) < maxPoolCount && isFieldOfThreadPool(process.Memory, address) {
			isInPool[readXoshiroState(process.Memory, words[0]+8)] = true
		}
	})
	// A collection can leave a copy of an earlier state behind.
	for earlier := range isInPool {
		state := earlier
		for range maxDrawCount {
			if state.advance(); isInPool[state] {
				delete(isInPool, earlier)
				break
			}
		}
	}
	return len(isInPool)
}

// isFieldOfThreadPool reports whether address is in an object of the core library that is larger than a Random. Only the
// thread pool's classes hold a Random.XoshiroImpl, which is internal, in that way.
func isFieldOfThreadPool(memory io.ReaderAt, address uint64) bool {
	const maxFieldOffset, minOwnerBytes, hasComponentsFlag = 96, 48, 1 << 31
	for offset := uint64(8); offset <= maxFieldOffset; offset += 8 {
		table := readWord(memory, address-offset)
		baseSize := uint32(readWord(memory, table+baseSizeOffset))
		if hasBaseSizes(memory, table, []uint32{baseSize, 24}) && isInAssembly(memory, table, "System.Private.CoreLib") {
			return baseSize >= minOwnerBytes && offset+8 < uint64(baseSize) && readWord(memory, table)&hasComponentsFlag == 0
		}
	}
	return false
}
