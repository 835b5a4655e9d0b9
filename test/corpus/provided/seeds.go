package main

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand"
	randv2 "math/rand/v2"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newUnusedSeeds leaves generators that each fresh process seeds differently.
func newUnusedSeeds() handler {
	var seed int64
	check(binary.Read(cryptorand.Reader, binary.LittleEndian, &seed))
	generators := map[string]*rand.Rand{
		"entropy":     rand.New(rand.NewSource(seed)),
		"top-level":   rand.New(rand.NewSource(rand.Int63())),
		"nanoseconds": rand.New(rand.NewSource(time.Now().UnixNano())),
		"process ID":  rand.New(rand.NewSource(int64(os.Getpid()) ^ time.Now().UnixNano()<<20)),
	}
	onOtherThread := make(chan *rand.Rand)
	runtime.LockOSThread()
	go func() { onOtherThread <- rand.New(rand.NewSource(time.Now().UnixMicro())) }()
	generators["other thread"] = <-onOtherThread
	return func(int) any {
		values := map[string]string{}
		for name, generator := range generators {
			values[name] = fmt.Sprint(generator.Uint64())
		}
		return values
	}
}

// newSeedsAtStackLimit draws a seed at each depth of a new goroutine, so that some draws have to grow its stack.
func newSeedsAtStackLimit() handler {
	sources, results := map[int]rand.Source{}, make(chan rand.Source)
	for depth := range 400 {
		go func() { results <- createSourceAtDepth(depth) }()
		sources[depth] = <-results
	}
	return func(int) any { return []int64{sources[0].Int63(), sources[len(sources)-1].Int63()} }
}

func createSourceAtDepth(depth int) rand.Source {
	if depth > 0 {
		return createSourceAtDepth(depth - 1)
	}
	return rand.NewSource(rand.Int63())
}

func newVariableSeeds() handler {
	draw := newUnusedSeeds()
	initial := draw(0)
	return func(int) any { return []any{initial, draw(0)} }
}

// newConstantSeeds keeps a key, generators with constant seeds, and data in the memory of freed generators.
func newConstantSeeds() handler {
	discarded := make(chan rand.Source, 1) // keeps the sources off the stack
	for range 50 {
		discarded <- rand.NewSource(time.Now().UnixNano())
		<-discarded
	}
	runtime.GC()
	var blocks [100][]byte
	for index := range blocks {
		blocks[index] = make([]byte, 5000)
	}
	must(cryptorand.Read(blocks[0]))
	checksum := func() (sum uint32) {
		for _, block := range blocks {
			sum = crc32.Update(sum, crc32.IEEETable, block)
		}
		return sum
	}
	expected := checksum()
	constant, reseeded := rand.New(rand.NewSource(1<<50)), rand.New(rand.NewSource(time.Now().UnixNano()))
	reseeded.Seed(1 << 40)
	others := []*rand.Rand{rand.New(rand.NewSource(packageSeed)), rand.New(rand.NewSource(-12345)), rand.New(rand.NewSource(0xdeadbeef))}
	for index := range int64(3) {
		others = append(others, rand.New(rand.NewSource(20240131+index)))
	}
	constantPCG = randv2.New(randv2.NewPCG(0x9e3779b97f4a7c15, 54321))
	return func(int) any {
		values := []any{checksum() == expected, constant.Uint32(), reseeded.Uint32(), constantPCG.Uint32()}
		for _, other := range others {
			values = append(values, other.Uint32())
		}
		return values
	}
}

var packageSeed int64 = 987654321

var (
	clockPCG, constantPCG, derivedPCG *randv2.Rand
	keptGenerators                    []*randv2.Rand
)

// newUnknownSeeds draws from generators whose seeds differ between processes in ways that no breakpoint shows.
func newUnknownSeeds() handler {
	var entropy uint32
	check(binary.Read(cryptorand.Reader, binary.LittleEndian, &entropy))
	nanosecond, short := rand.New(rand.NewSource(int64(time.Now().Nanosecond()))), rand.New(rand.NewSource(int64(entropy)))
	constant, reference := rand.New(rand.NewSource(7)), make([]byte, 7)
	must(rand.New(rand.NewSource(7)).Read(reference))
	clockPCG, constantPCG = randv2.New(randv2.NewPCG(uint64(time.Now().UnixNano()), 0)), randv2.New(randv2.NewPCG(1, 2))
	derivedPCG = randv2.New(randv2.NewPCG(uint64(time.Now().UnixNano())*31, 1))
	keptGenerators = append(keptGenerators, randv2.New(randv2.NewPCG(uint64(time.Now().UnixMicro()), 1)))
	for range 1000 {
		keptGenerators[0].Uint64()
	}
	readers := map[string]func([]byte) (int, error){"top-level Read": rand.Read, "Read": nanosecond.Read} //nolint:staticcheck // programs still call it
	for _, read := range []func([]byte) (int, error){readers["top-level Read"], readers["Read"], constant.Read} {
		must(read(make([]byte, 1))) // leaves 6 bytes
	}
	return func(int) any {
		values := map[string]any{"uint32": short.Int63(), "clock PCG": clockPCG.Int64(), "derived PCG": derivedPCG.Int64(), "used PCG": keptGenerators[0].Int64()}
		for name, read := range readers {
			unread := make([]byte, 6)
			must(read(unread))
			values[name] = unread
		}
		values["Nanosecond"] = nanosecond.Int63()
		unread := make([]byte, 6)
		must(constant.Read(unread))
		if !bytes.Equal(unread, reference[1:]) || constantPCG.Uint64() != randv2.NewPCG(1, 2).Uint64() {
			panic("a generator with a constant seed has changed")
		}
		return values
	}
}

// newLateSource keeps a source that it has created after many temporary ones.
func newLateSource() handler {
	discarded := make(chan rand.Source, 1) // keeps the sources off the stack
	for range 2000 {
		discarded <- rand.NewSource(time.Now().UnixNano())
		<-discarded
	}
	source := rand.NewSource(time.Now().UnixNano())
	return func(int) any { return map[string]int64{"source": source.Int63()} }
}

var equalSources []rand.Source

func newEqualSeeds() handler {
	seed := time.Now().UnixNano()
	equalSources = []rand.Source{rand.NewSource(seed), rand.NewSource(seed), rand.NewSource(seed + 1)}
	return func(int) any {
		return []int64{equalSources[0].Int63(), equalSources[1].Int63(), equalSources[2].Int63()}
	}
}

// newLeftoverCounts has two equal generators for each count of unread bytes, and a third with another seed.
func newLeftoverCounts() handler {
	var generators []*rand.Rand
	start := time.Now().UnixNano()
	for byteCount := range int64(8) {
		for _, offset := range []int64{0, 0, 1} {
			generator := rand.New(rand.NewSource(start + 2*byteCount + offset))
			must(generator.Read(make([]byte, byteCount)))
			generators = append(generators, generator)
		}
	}
	return func(int) any {
		draws := make([][]byte, len(generators))
		for index, generator := range generators {
			draws[index] = make([]byte, 6)
			must(generator.Read(draws[index]))
		}
		return draws
	}
}

func newManyEqualSeeds() handler {
	seed := time.Now().UnixNano()
	for range 2000 {
		equalSources = append(equalSources, rand.NewSource(seed))
	}
	return func(int) any {
		draws := map[int64]bool{}
		for _, source := range equalSources {
			draws[source.Int63()] = true
		}
		return len(draws)
	}
}

// newDrawBeforeConstantSeed has a draw that is as close to NewSource as its argument would be.
func newDrawBeforeConstantSeed() handler {
	id := rand.Int63()
	source := rand.NewSource(202701101200)
	return func(int) any { return []int64{id, source.Int63()} }
}

// newKeptSeed uses one draw as both an ID and a seed.
func newKeptSeed() handler {
	id := rand.Int63()
	source := rand.NewSource(id)
	return func(int) any {
		source.Int63()
		return id
	}
}

func newDerivedSeed() handler {
	source := rand.NewSource(packageSeed*packageSeed ^ 0x5555)
	return func(int) any { return source.Int63() }
}

// newSmallDrawnSeed has a seed that two initializations are likely to share.
func newSmallDrawnSeed() handler {
	source := rand.NewSource(randv2.Int64N(2))
	return func(int) any { return source.Int63() >= 0 }
}

// newOverlappingSeeds has variable seeds of which most recur in a second initialization.
func newOverlappingSeeds() handler {
	start := time.Now().Unix()
	for index := range int64(1000) {
		equalSources = append(equalSources, rand.NewSource(start+index))
	}
	return func(int) any { return equalSources[0].Int63() == rand.NewSource(start).Int63() }
}

func newSecondsSeed() handler {
	source := rand.NewSource(time.Now().Unix())
	return func(int) any { return map[string]int64{"seconds": source.Int63()} }
}

// newLateDraws bypasses crypto/rand, after many other system calls.
func newLateDraws() handler {
	for range 100_000 {
		unix.Getppid()
	}
	var keys [2][12]byte
	must(unix.Getrandom(keys[0][:], 0))
	must(must(os.Open("/dev/urandom")).Read(keys[1][:]))
	return func(int) any { return [][]byte{keys[0][:], keys[1][:]} }
}

func newManySources() handler {
	sources := make([]rand.Source, 25_001)
	for index := range sources {
		sources[index] = rand.NewSource(time.Now().UnixNano())
	}
	return func(index int) any { return sources[index].Int63() }
}

func newUnusedPCG() handler {
	keptGenerators = append(keptGenerators, randv2.New(randv2.NewPCG(uint64(time.Now().UnixNano()), 0)))
	return func(int) any { return keptGenerators[0].Uint64() }
}

var barePCG *randv2.PCG

// newBarePCG keeps a generator that no interface value holds.
func newBarePCG(drawCount int) handler {
	barePCG = randv2.NewPCG(uint64(time.Now().UnixNano()), 1)
	for range drawCount {
		barePCG.Uint64()
	}
	return func(int) any { return barePCG.Uint64() }
}

func newSecondSeedPCG() handler {
	staticPCG.Seed(1, uint64(time.Now().UnixNano()))
	return func(int) any { return staticPCG.Uint64() }
}

type catalog struct {
	loadedAt int64
	prices   []int64
}

var currentCatalog *catalog

// newCatalog keeps a structure whose first word could be the seed of a PCG.
func newCatalog() handler {
	currentCatalog = &catalog{time.Now().Unix(), make([]int64, 1000)}
	return func(int) any { return currentCatalog.loadedAt > currentCatalog.prices[0] }
}

var statistics = &struct{ startedAt, requestCount int64 }{}

func newStaticTimestamp() handler {
	statistics.startedAt = time.Now().UnixNano()
	return func(int) any { return statistics.startedAt > statistics.requestCount }
}

// staticPCG points into the program's own data.
var staticPCG = &randv2.PCG{}

func newStaticPCG() handler {
	seed := uint64(time.Now().UnixNano())
	staticPCG.Seed(seed, seed)
	return func(int) any { return staticPCG.Uint64() }
}

func newUsedPCG() handler {
	now := uint64(time.Now().UnixNano())
	for _, seed := range [][2]uint64{{now, 1}, {now, now}} {
		generator := randv2.New(randv2.NewPCG(seed[0], seed[1]))
		for range 1000 {
			generator.Uint64()
		}
		keptGenerators = append(keptGenerators, generator)
	}
	return func(int) any {
		return map[string]uint64{"one reading": keptGenerators[0].Uint64(), "two readings": keptGenerators[1].Uint64()}
	}
}

var (
	adjacentTables [2]unsafe.Pointer
	spilledWords   [][2]unsafe.Pointer
	totals         *[2]uint64
)

// newFalsePCGs puts the method table of PCG before words that are no generator, as the runtime's own tables and stack frames do.
func newFalsePCGs() handler {
	sources := []randv2.Source{randv2.NewPCG(1, 2), randv2.NewChaCha8([32]byte{})}
	getTable := func(index int) unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&sources[index])) }
	adjacentTables, totals = [2]unsafe.Pointer{getTable(0), getTable(1)}, &[2]uint64{uint64(crc32.ChecksumIEEE([]byte("total"))), 1}
	spilledWords = [][2]unsafe.Pointer{{}, {getTable(0), unsafe.Pointer(totals)}}
	return func(int) any {
		return []any{totals, sources[0].Uint64(), sources[1].Uint64(), adjacentTables[0] == spilledWords[1][0]}
	}
}

func newClockChaCha8() handler {
	generator := randv2.NewChaCha8([32]byte([]byte(fmt.Sprintf("%032d", time.Now().UnixNano()))))
	return func(int) any { return generator.Uint64() }
}
