package entropy

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand"
	"slices"
	"strconv"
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
	// The default generator of oklog/ulid reads its source through a buffer that is allocated next.
	ulidPackage, ulidBufferBytes = "github.com/oklog/ulid", 4096
	// searchRangeBytes is the part of the heap in which objects that were allocated together are looked for.
	searchRangeBytes = 4 << 20
)

// source is a math/rand.rngSource.
type source struct {
	address uint64
	seed    int64
	site    goSite
	// isVariable is set if the seed is known to differ between fresh processes.
	isVariable, isHarmless bool
	// origin is the draw that gave the seed, or nil.
	origin *draw
}

func (o *goObserver) recordSeed(address uint64, seed int64, stack goStack) {
	if len(stack.frames) == 0 {
		return
	} else if last := len(o.sources) - 1; last >= 0 && o.sources[last].address == address && o.sources[last].seed == seed {
		return // a signal has preempted the call at its first instruction
	}
	origin := o.findOrigin(seed, stack.frames[0])
	o.sources = append(o.sources, source{
		address: address, seed: seed, site: stack.getSite(), origin: origin,
		isVariable: origin != nil || isClockReading(seed, o.startedAt), isHarmless: o.isHarmless(stack),
	})
}

// findOrigin returns the draw that gave the seed which call passes to a source, or nil.
func (o *goObserver) findOrigin(seed int64, call frame) *draw {
	if origin := o.drawnSeeds[uint64(seed)&math.MaxInt64]; origin != nil || len(o.draws) == 0 {
		return origin
	}
	// The result of a top-level function is not visible, so it must be the argument: NewSource(rand.Int63()).
	last, isLarge := o.draws[len(o.draws)-1], seed < math.MinInt32 || seed > math.MaxUint32
	if isLarge && last.isNumber && !isClockReading(seed, o.startedAt) && call.returnAddress-last.site[0].returnAddress < maxArgumentDistance {
		return last
	}
	return nil
}

// confirmOrigins marks the draws that gave a seed. findOrigin only guesses that of a top-level function, which is wrong
// if the first initialization, whose fingerprints are reference, had the same seed.
func (o *goObserver) confirmOrigins(reference []string, findings *Findings) {
	sortedReference := slices.Sorted(slices.Values(reference))
	for index := range o.sources {
		seeded := &o.sources[index]
		if seeded.origin != nil && seeded.origin.isNumber {
			fingerprint := strconv.FormatInt(seeded.seed, 10)
			findings.Fingerprints = append(findings.Fingerprints, fingerprint)
			if _, isConstant := slices.BinarySearch(sortedReference, fingerprint); isConstant {
				seeded.origin, seeded.isVariable = nil, false
			}
		}
		if seeded.origin != nil {
			seeded.origin.isSeed = true
		}
	}
}

// isClockReading leaves out whole seconds, which a constant such as the time of the deploy could equal.
func isClockReading(value int64, earliest time.Time) bool {
	return slices.ContainsFunc([]time.Time{time.UnixMilli(value), time.UnixMicro(value), time.Unix(0, value)},
		func(reading time.Time) bool {
			return !reading.Before(earliest.Truncate(time.Millisecond)) && reading.Before(time.Now())
		})
}

// locate returns no state unless the address still holds the source, which the collector may have freed.
// isUsed is set if the source has given a value.
func (s source) locate(memory io.ReaderAt, replayLimit int) (spans []Span, isUsed bool) {
	var state struct {
		Tap, Feed uint64
		Ring      [ringLength]uint64
	}
	if binary.Read(io.NewSectionReader(memory, int64(s.address), ringOffset+8*ringLength), binary.LittleEndian, &state) != nil ||
		state.Tap >= ringLength || state.Feed != (state.Tap+ringLength-tapDistance)%ringLength {
		return nil, false
	}
	// The whole ring must continue the seed's sequence.
	var next [ringLength]uint64
	for index := range next {
		state.Tap, state.Feed = (state.Tap+ringLength-1)%ringLength, (state.Feed+ringLength-1)%ringLength
		state.Ring[state.Feed] += state.Ring[state.Tap]
		next[index] = state.Ring[state.Feed]
	}
	reference := rand.New(rand.NewSource(s.seed))
	outputCount := 0
	for ; reference.Uint64() != next[0]; outputCount++ {
		if outputCount == replayLimit {
			return nil, false
		}
	}
	if slices.ContainsFunc(next[1:], func(output uint64) bool { return output != reference.Uint64() }) {
		return nil, false
	}
	spans = []Span{{s.address + ringOffset, 8 * ringLength}}
	if s.site[0].function != nil && strings.HasPrefix(s.site[0].function.Name, ulidPackage) {
		spans = append(spans, s.locateULIDBuffer(memory, s.address)...)
	}
	return spans, outputCount > 0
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
