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
	rubyDigitsOffset = 16 // in a Bignum
	maxRubyZeroCount = 64 // a state has 10 zero bytes on average
	heapBlockBytes   = 1 << 20
)

// IsRubyInterpreter reports whether file is Ruby's executable or shared library.
func IsRubyInterpreter(file string) bool {
	return strings.HasPrefix(strings.TrimPrefix(path.Base(file), "lib"), "ruby")
}

// rubySeeds recognizes the generators that Ruby has seeded through getrandom or getentropy, which need no Comparison.
type rubySeeds struct {
	code []*procfs.ProcMap
	// secondWords has that word of each supplied seed. Ruby combines it with the time in seconds.
	secondWords []uint32
}

func (r *rubySeeds) isSeedRequest(returnAddress uint64, registers unix.PtraceRegs) bool {
	return registers.Rsi == rubySeedBytes && slices.ContainsFunc(r.code, func(mapping *procfs.ProcMap) bool { return contains(mapping, returnAddress) })
}

func (r *rubySeeds) supplySeed(thread *tracee.Thread, result uint64, registers unix.PtraceRegs) error {
	registers.Rax = result
	seed, err := supplyBytes(thread, registers.Rdi, rubySeedBytes, registers)
	if seed != nil {
		r.secondWords = append(r.secondWords, binary.LittleEndian.Uint32(seed[4:]))
	}
	return err
}

func (r *rubySeeds) isSupplied(memory *os.File, seed uint64) bool {
	const fixnumFlag = 1
	word := uint32(readWord(memory, seed+rubyDigitsOffset) >> 32)
	return seed&fixnumFlag == 0 && slices.ContainsFunc(r.secondWords, func(supplied uint32) bool {
		return word == supplied || isClockReading(int64(word^supplied))
	})
}

// resetGenerators finds each generator by its next, which points into the state before it.
func (r *rubySeeds) resetGenerators(process StoppedProcess, heap *procfs.ProcMap) {
	memory := process.Memory
	for start := uint64(heap.StartAddr); len(r.code) > 0 && start < uint64(heap.EndAddr); start += heapBlockBytes {
		block := readBytes(memory, start, heapBlockBytes+8)
		for offset := 0; offset < heapBlockBytes; offset += 8 {
			address := start + uint64(offset)
			state := address - rubyStateBytes
			usedBytes, left := binary.LittleEndian.Uint64(block[offset:])-state, uint64(binary.LittleEndian.Uint32(block[offset+8:]))
			if usedBytes > rubyStateBytes || usedBytes/4+left != rubyStateLength+1 {
				continue
			}
			// An empty list's head that is followed by 1 has the same two fields, but no random bytes before them.
			content := readBytes(memory, state, rubyStateBytes)
			if bytes.Count(content, []byte{0}) <= maxRubyZeroCount && (r.isSupplied(memory, readWord(memory, state-8)) || process.Comparison.IsVariable(content)) {
				_, _ = memory.WriteAt(make([]byte, 8), int64(address)) // was just read
			}
		}
	}
}
