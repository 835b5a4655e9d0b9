package checkpoint

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// The Go runtime seeds one ChaCha8 generator for each thread from a global one.
// The top-level functions of math/rand and math/rand/v2 draw from them, and no
// API reseeds them. They are found without symbols: a generator's buffer is a
// function of its seed, so a candidate can be verified.
const (
	// Indexes of the 64-bit words of internal/chacha8rand.State.
	generatorSeedWord    = 32
	generatorCursorWord  = 36 // the next index, and the buffer's length
	generatorCounterWord = 37
	generatorWords       = 38
	seedWords            = 4

	goroutineThreadOffset = 48   // of m in runtime.g
	maxThreadWords        = 512  // bounds the size of runtime.m
	maxThreadLocalWords   = 4096 // bounds the distance of g below the thread pointer
)

// prepareGoRuntime makes each copy of a Go program reseed the runtime's generators, and poll less.
func (c *capture) prepareGoRuntime() error {
	c.slowGoMonitor()
	generators, err := c.findGlobalGenerator()
	if err != nil {
		return err
	}
	globalCount := len(generators)
	for _, thread := range c.process.Threads {
		generators = append(generators, c.findThreadGenerator(thread.Registers.Fs_base)...)
	}
	if globalCount == 0 || len(generators) == globalCount {
		return newUnsupportedError("the random generators of a program built with %s: build it with Go 1.22 or later", c.goProgram.Version)
	}
	for _, address := range generators {
		// An exhausted buffer is refilled from the seed on its next use.
		exhausted := binary.LittleEndian.AppendUint64(nil, 32<<32|32)
		if _, err := c.memory.WriteAt(append(exhausted, 0, 0, 0, 0), int64(address+8*generatorCursorWord)); err != nil {
			return err
		}
		seed := address + 8*generatorSeedWord
		c.process.RandomSeeds = append(c.process.RandomSeeds, Range{seed, seed + 8*seedWords})
	}
	for _, address := range generators[globalCount:] {
		// m.cheaprand follows a thread's generator. It orders the cases of select, and some libraries link to it.
		cheapState := address + 8*generatorWords
		c.process.RandomSeeds = append(c.process.RandomSeeds, Range{cheapState, cheapState + 8})
	}
	return nil
}

// findGlobalGenerator searches the executable's writable segments for
// runtime.globalRand. An erased seed precedes that generator and a true flag
// follows it, unlike one that the program made from its own seed.
func (c *capture) findGlobalGenerator() ([]uint64, error) {
	var addresses []uint64
	for _, segment := range c.goProgram.Data {
		err := c.scanPrivateWords(Range{segment.Address, segment.Address + segment.Length}, seedWords+generatorWords+1, func(address uint64, words []uint64) {
			if words[seedWords+generatorWords] == 1 && [seedWords]uint64(words) == [seedWords]uint64{} && isGenerator(words[seedWords:]) {
				addresses = append(addresses, address+8*seedWords)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

// findThreadGenerator follows the thread-local pointer to the current goroutine,
// and from there to the runtime.m that holds the thread's generator.
func (c *capture) findThreadGenerator(threadPointer uint64) []uint64 {
	load := func(address uint64) (word uint64) {
		if address >= stub.EndAddress {
			_ = c.readValue(address, &word) // an unmapped address gives 0
		}
		return word
	}
	for distance := uint64(1); distance <= maxThreadLocalWords; distance++ {
		thread := load(load(threadPointer-8*distance) + goroutineThreadOffset)
		if thread == 0 || load(load(thread)+goroutineThreadOffset) != thread {
			continue
		}
		words := make([]uint64, maxThreadWords)
		for i := range words {
			words[i] = load(thread + 8*uint64(i))
		}
		for i := range maxThreadWords - generatorWords {
			if isGenerator(words[i:]) {
				return []uint64{thread + 8*uint64(i)}
			}
		}
	}
	return nil
}

func isGenerator(words []uint64) bool {
	const blocksPerBuffer, wordsPerBuffer, maxCounter = 4, 32, 12
	counter, length := uint64(uint32(words[generatorCounterWord])), words[generatorCursorWord]>>32
	if counter > maxCounter || !slices.Contains([]uint64{wordsPerBuffer, wordsPerBuffer - seedWords}, length) {
		return false
	}
	encoded := binary.BigEndian.AppendUint64([]byte("chacha8:"), counter/blocksPerBuffer*wordsPerBuffer)
	for _, word := range words[generatorSeedWord:generatorCursorWord] {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	var reference rand.ChaCha8
	return reference.UnmarshalBinary(encoded) == nil && reference.Uint64() == words[0]
}
