package entropy

import (
	"bytes"
	"encoding/binary"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// Ruby's generators, the one behind Kernel#rand included, have this layout:
//
//	struct { VALUE seed; uint32_t state[624]; uint32_t *next; int left; }
//
// One whose next is NULL draws a seed at its next use, which is how Ruby resets the default one after fork.
const (
	rubySeedBytes    = 16
	rubyStateLength  = 624
	rubyStateBytes   = 4 * rubyStateLength
	rubyFixnumFlag   = 1
	rubyDigitsOffset = 16 // in a Bignum
	maxRubyZeroCount = 64 // a state has 10 zero bytes on average
	heapBlockBytes   = 1 << 20
	// maxRubySeedCount bounds the chance that a constant Bignum matches a supplied seed.
	maxRubySeedCount = 1024
)

// IsRubyInterpreter reports whether file is Ruby's executable or shared library.
func IsRubyInterpreter(file string) bool {
	return strings.HasPrefix(strings.TrimPrefix(path.Base(file), "lib"), "ruby")
}

// rubySeeds recognizes the generators that Ruby has seeded through getrandom or getentropy.
type rubySeeds struct {
	code []*procfs.ProcMap
	// secondWords has that word of each supplied seed. Ruby combines it with the time in seconds.
	secondWords []uint32
}

func (r *rubySeeds) isSeedRequest(returnAddress uint64, registers unix.PtraceRegs) bool {
	return registers.Rsi == rubySeedBytes && slices.ContainsFunc(r.code, func(mapping *procfs.ProcMap) bool { return contains(mapping, returnAddress) })
}

// supplySeed lets the function run once secondWords is full. Such a seed has an unknown origin, and is renewed too.
func (r *rubySeeds) supplySeed(thread *tracee.Thread, result uint64, registers unix.PtraceRegs) error {
	if len(r.secondWords) == maxRubySeedCount {
		return nil
	}
	registers.Rax = result
	seed, err := supplyBytes(thread, registers.Rdi, rubySeedBytes, registers)
	if seed != nil {
		r.secondWords = append(r.secondWords, binary.LittleEndian.Uint32(seed[4:]))
	}
	return err
}

func (r *rubySeeds) isSupplied(memory *os.File, seed uint64) bool {
	word := uint32(readWord(memory, seed+rubyDigitsOffset) >> 32)
	return seed&rubyFixnumFlag == 0 && slices.ContainsFunc(r.secondWords, func(supplied uint32) bool {
		return word == supplied || isClockReading(int64(word^supplied))
	})
}

// resetGenerators finds each generator by its next, which points into the state before it. It returns the number of
// those whose seed has an unknown origin.
func (r *rubySeeds) resetGenerators(process StoppedProcess, mappings []*procfs.ProcMap) (unknownCount int) {
	memory := process.Memory
	scanAnonymousWords(process, mappings, 2, func(address uint64, words []uint64) {
		state := address - rubyStateBytes
		usedBytes, left := words[0]-state, uint64(uint32(words[1]))
		if usedBytes > rubyStateBytes || usedBytes/4+left != rubyStateLength+1 {
			return
		}
		// The same two fields are in an empty list's head that is followed by 1, and in a string that reuses a generator's memory.
		if content := readBytes(memory, state, rubyStateBytes); bytes.Count(content, []byte{0}) > maxRubyZeroCount || !isTwisterState(content) {
			return
		}
		seed := readWord(memory, state-8)
		value := readRubyInteger(memory, seed)
		if !r.isSupplied(memory, seed) && !isClockReading(int64(value)) {
			if process.Constants.containsNumber(value) {
				return
			}
			unknownCount++
		}
		_, _ = memory.WriteAt(make([]byte, 8), int64(address)) // was just read
	})
	return unknownCount
}

// isTwisterState reports whether content is a state of MT19937 as init_by_array, init_genrand or a twist leaves it.
// Each of the three conditions holds for other data with a probability of at most 2^-31.
func isTwisterState(content []byte) bool {
	const upperBit, multiplier, matrix, twistDistance = 1 << 31, 1812433253, 0x9908b0df, 397
	getWord := func(index int) uint32 { return binary.LittleEndian.Uint32(content[4*index:]) }
	first := getWord(0)
	// The last word also depends on the upper bit of its previous value, which is shifted to bit 30.
	twistError := getWord(rubyStateLength-1) ^ getWord(twistDistance-1) ^ first>>1 ^ (first&1)*matrix
	return first == upperBit || getWord(1) == multiplier*(first^first>>30)+1 || twistError&^(upperBit>>1) == 0
}

// readRubyInteger returns the low 64 bits of a Fixnum, or of a Bignum's magnitude.
func readRubyInteger(memory *os.File, value uint64) uint64 {
	const embeddedFlag = 1 << 14
	if value&rubyFixnumFlag != 0 {
		return uint64(int64(value) >> 1)
	} else if readWord(memory, value)&embeddedFlag != 0 {
		return readWord(memory, value+rubyDigitsOffset)
	}
	return readWord(memory, readWord(memory, value+rubyDigitsOffset+8))
}
