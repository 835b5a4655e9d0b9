package entropy

import (
	"bytes"
	"encoding/binary"
	"math/big"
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
	rubyStateOffset  = 8
	rubyNextOffset   = rubyStateOffset + rubyStateBytes
	rubyFixnumFlag   = 1
	rubyTypeMask     = 0x1f
	rubyBignumType   = 0x0a
	rubyDigitsOffset = 16 // in a Bignum
	maxRubyZeroCount = 64 // a state has 10 zero bytes on average
	heapBlockBytes   = 1 << 20
	// maxRubySeedCount bounds the chance that a constant Bignum matches a supplied seed.
	maxRubySeedCount = 1024
	// maxRubyStorageKeyCount bounds the comparisons for each scanned word.
	maxRubyStorageKeyCount = 64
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
	return registers.Rsi == rubySeedBytes && isMapped(r.code, returnAddress)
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

// renewGenerators returns the memory that each copy fills, and the number of generators whose seed has an unknown origin.
func (r *rubySeeds) renewGenerators(process StoppedProcess, mappings []*procfs.ProcMap) (renewed []Span, unknownCount int) {
	memory := process.Memory
	live, unverified := findRubyGenerators(process, mappings)
	for index, generator := range slices.Concat(live, unverified) {
		seed := readWord(memory, generator)
		value := readRubyInteger(memory, seed)
		if !r.isSupplied(memory, seed) && !isClockReading(int64(getLowBits(value))) {
			if process.Constants.containsInteger(value) {
				continue
			}
			unknownCount++
		}
		if index >= len(live) || len(renewed) >= maxGeneratorCount {
			_, _ = memory.WriteAt(make([]byte, 8), int64(generator+rubyNextOffset)) // was just read
			continue
		}
		// A handler may restore the seed that srand returns, so each copy gets its own, as a positive Fixnum.
		// Its initial bytes come from the state, so that only equal states get equal seeds.
		const randomSeedBytes = 6
		state := generator + rubyStateOffset
		_, _ = memory.WriteAt(slices.Concat([]byte{rubyFixnumFlag}, readBytes(memory, state+4, randomSeedBytes), []byte{0}), int64(generator)) // was just read
		renewed = append(renewed, Span{generator + 1, randomSeedBytes}, Span{state, rubyStateBytes})
	}
	return renewed, unknownCount
}

// isSeededRubyGenerator reports whether next points into the state, as it does at every instruction of a draw.
func isSeededRubyGenerator(memory *os.File, generator uint64) bool {
	return isAlignedPointer(generator) && readWord(memory, generator+rubyNextOffset)-(generator+rubyStateOffset) <= rubyStateBytes
}

// hasRubyGeneratorContent reports whether state, next and left are as they are between draws.
func hasRubyGeneratorContent(memory *os.File, generator uint64) bool {
	state := generator + rubyStateOffset
	usedBytes, left := readWord(memory, generator+rubyNextOffset)-state, uint64(uint32(readWord(memory, generator+rubyNextOffset+8)))
	content := readBytes(memory, state, rubyStateBytes)
	return usedBytes/4+left == rubyStateLength+1 && bytes.Count(content, []byte{0}) <= maxRubyZeroCount && isTwisterState(content)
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

// readRubyInteger returns a Fixnum, or the low rubyStateBytes bytes of a Bignum's magnitude.
func readRubyInteger(memory *os.File, value uint64) *big.Int {
	const embeddedFlag, embeddedLengthShift, embeddedLengthMask, digitBytes = 1 << 14, 15, 0x1ff, 4
	if value&rubyFixnumFlag != 0 {
		return big.NewInt(int64(value) >> 1)
	}
	flags := readWord(memory, value)
	digitCount, digits := flags>>embeddedLengthShift&embeddedLengthMask, value+rubyDigitsOffset
	if flags&embeddedFlag == 0 {
		digitCount, digits = readWord(memory, digits), readWord(memory, digits+8)
	}
	content := readBytes(memory, digits, digitBytes*int(min(digitCount, rubyStateBytes/digitBytes)))
	slices.Reverse(content)
	return new(big.Int).SetBytes(content)
}
