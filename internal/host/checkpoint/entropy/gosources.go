package entropy

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand"
	"slices"
	"strings"
	"time"
)

const (
	// math/rand.rngSource is two indexes and then a ring of its last outputs.
	ringOffset, ringLength, tapDistance = 16, 607, 273
	// These bound the outputs that are computed to recognize one source, and all sources of a process.
	maxReplayCount, maxTotalReplayCount = 1 << 24, 1 << 34

	// maxArgumentDistance is the length of the code that allocates a source and calls Seed, in bytes.
	maxArgumentDistance = 96
	maxClockSeedAge     = 3 * time.Minute
	// The default generator of oklog/ulid reads its source through a buffer that is allocated next.
	ulidPackage, ulidBufferBytes = "github.com/oklog/ulid", 4096
	// searchRangeBytes is the part of the heap in which objects that were allocated together are looked for.
	searchRangeBytes = 4 << 20
)

// source is a math/rand.rngSource.
type source struct {
	seed   int64
	isULID bool
	// mayBeConstant is set unless the seed is known to differ between fresh processes.
	mayBeConstant bool
	// frames is the stack of the seeding if mayBeConstant is set.
	frames []frame
	// drawIndexes select the elements of goObserver.draws that its renewal covers.
	drawIndexes []int
}

func (o *goObserver) recordSeed(address uint64, seed int64, frames []frame) {
	if previous, exists := o.sources[address]; exists && previous.seed == seed {
		return // the call has started again
	}
	delete(o.sources, address)
	if len(frames) == 0 {
		return
	}
	seeded := source{seed: seed, isULID: strings.HasPrefix(frames[0].function.Name, ulidPackage), drawIndexes: []int{len(o.draws)}}
	if origin, isDrawn := o.findOrigin(seed, frames[0]); isDrawn {
		seeded.drawIndexes = append(seeded.drawIndexes, origin)
	} else if !isClockReading(seed) {
		site := encodeStack(frames)
		o.sources[address] = source{seed: seed, isULID: seeded.isULID, mayBeConstant: true, frames: frames}
		o.siteSeeds[site] = append(o.siteSeeds[site], seed)
		return
	}
	o.sources[address] = seeded
	o.draws = append(o.draws, draw{frames: frames})
}

func encodeStack(frames []frame) string {
	var encoded []byte
	for _, caller := range frames {
		encoded = binary.AppendUvarint(encoded, caller.returnAddress)
	}
	return string(encoded)
}

// findOrigin returns the index of the draw that gave the seed which call passes to a source.
func (o *goObserver) findOrigin(seed int64, call frame) (index int, isDrawn bool) {
	if index, isDrawn = o.suppliedSeeds[uint64(seed)&math.MaxInt64]; isDrawn {
		return index, true
	}
	// The result of a top-level function is not visible, so it must be the argument: NewSource(rand.Int63()).
	index = len(o.draws) - 1
	isLarge := seed < math.MinInt32 || seed > math.MaxUint32
	return index, isLarge && index >= 0 && o.draws[index].isNumber && call.returnAddress-o.draws[index].frames[0].returnAddress < maxArgumentDistance
}

func isClockReading(seed int64) bool {
	return slices.ContainsFunc([]time.Time{time.Unix(seed, 0), time.UnixMilli(seed), time.UnixMicro(seed), time.Unix(0, seed)},
		func(reading time.Time) bool { return time.Since(reading).Abs() < maxClockSeedAge })
}

// locate returns nothing unless address still holds the source, which the collector may have freed.
func (s source) locate(memory io.ReaderAt, address uint64, replayLimit int) []Span {
	var state struct {
		Tap, Feed uint64
		Ring      [ringLength]uint64
	}
	if binary.Read(io.NewSectionReader(memory, int64(address), ringOffset+8*ringLength), binary.LittleEndian, &state) != nil ||
		state.Tap >= ringLength || state.Feed != (state.Tap+ringLength-tapDistance)%ringLength {
		return nil
	}
	// The whole ring must continue the seed's sequence.
	var next [ringLength]uint64
	for index := range next {
		state.Tap, state.Feed = (state.Tap+ringLength-1)%ringLength, (state.Feed+ringLength-1)%ringLength
		state.Ring[state.Feed] += state.Ring[state.Tap]
		next[index] = state.Ring[state.Feed]
	}
	reference := rand.New(rand.NewSource(s.seed))
	for outputCount := 0; reference.Uint64() != next[0]; outputCount++ {
		if outputCount == replayLimit {
			return nil
		}
	}
	if slices.ContainsFunc(next[1:], func(output uint64) bool { return output != reference.Uint64() }) {
		return nil
	}
	spans := []Span{{address + ringOffset, 8 * ringLength}}
	if s.isULID {
		spans = append(spans, s.locateULIDBuffer(memory, address)...)
	}
	return spans
}

func (s source) locateULIDBuffer(memory io.ReaderAt, sourceAddress uint64) []Span {
	expected := make([]byte, ulidBufferBytes)
	_, _ = rand.New(rand.NewSource(s.seed)).Read(expected) // never fails
	start, heap := readSurroundings(memory, sourceAddress)
	if offset := bytes.Index(heap, expected); offset >= 0 {
		return []Span{{start + uint64(offset), ulidBufferBytes}}
	}
	return nil
}

// readSurroundings returns at least searchRangeBytes on each side of address. It reads aligned blocks, because
// the heap may begin or end at any of them.
func readSurroundings(memory io.ReaderAt, address uint64) (start uint64, content []byte) {
	start = address&^(searchRangeBytes-1) - searchRangeBytes
	for index := range uint64(3) {
		content = append(content, readBytes(memory, start+index*searchRangeBytes, searchRangeBytes)...)
	}
	return start, content
}
