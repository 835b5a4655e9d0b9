package entropy

import (
	"io"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

const (
	javaRandom, javaAtomicLong = "java/util/Random", "java/util/concurrent/atomic/AtomicLong"
	threadLocalRandom          = "java/util/concurrent/ThreadLocalRandom"
	mathRandomOwner            = "java/lang/Math$RandomNumberGeneratorHolder"
	// The 48 bits of a java.util.Random are the low bytes of an AtomicLong's value.
	atomicLongValueOffset, randomSeedBytes = 16, 6
	maxJavaThreadCount                     = 1 << 16
)

// findJavaRandoms returns the state of Math.random, of ThreadLocalRandom, and of each Random and SplittableRandom whose seed is not constant.
func findJavaRandoms(vm *hotSpot, mappings []*procfs.ProcMap, constants *Constants) (renewed []Span, callSites []CallSite) {
	// Every process has String.CASE_INSENSITIVE_ORDER.
	hasKnownLayout := len(vm.listStaticReferences("java/lang/String", "java/lang/String$CaseInsensitiveComparator")) > 0
	if !hasKnownLayout && vm.classes[javaRandom] != 0 {
		callSites = append(callSites, CallSite{"java.util.Random and ThreadLocalRandom", unknownLayout})
	}
	if vm.classes[mathRandomOwner] != 0 {
		if renewed = vm.locateRandomSeeds(vm.listStaticReferences(mathRandomOwner, javaRandom)); len(renewed) == 0 {
			callSites = append(callSites, CallSite{"Math.random", unknownLayout})
		}
	}
	listSeeds := sync.OnceValue(func() []uint64 { return listJavaSeeds(vm, constants) })
	hasConstantSeed, knownCount := javaRandomSequence.newSeedMatcher(listSeeds), len(renewed)
	for _, seed := range vm.locateRandomSeeds(vm.findInstances(javaRandom, mappings)) {
		// An unreachable Random may refer to the address of another AtomicLong, such as a counter or a timestamp.
		value := readWord(vm.memory, seed.Address)
		isState := math.MaxUint16 < value && value < 1<<(8*randomSeedBytes) && !isClockReading(int64(value))
		if isState && !slices.Contains(renewed, seed) && !hasConstantSeed(value) {
			renewed = append(renewed, seed)
		}
	}
	seeders, instances := locateSplittableRandoms(vm, mappings, splittableRandomSequence.newSeedMatcher(listSeeds))
	callSites = slices.Concat(callSites, describeUnknownSeeds("java.util.Random", len(renewed)-knownCount), describeUnknownSeeds("java.util.SplittableRandom", len(instances)))
	renewed = slices.Concat(renewed, seeders, instances)
	spans, isRenewed := locateThreadLocalRandom(vm)
	if !isRenewed && hasKnownLayout {
		callSites = append(callSites, CallSite{"ThreadLocalRandom", unknownLayout})
	}
	return append(renewed, spans...), callSites
}

func (vm *hotSpot) locateRandomSeeds(generators []uint64) []Span {
	seeds := map[Span]bool{}
	for _, generator := range generators {
		for _, seed := range vm.listReferences(generator, vm.getInstanceBytes(javaRandom), javaAtomicLong) {
			seeds[Span{seed + atomicLongValueOffset, randomSeedBytes}] = true
		}
	}
	return slices.Collect(maps.Keys(seeds))
}

// locateSplittableRandoms returns the static seeder of new instances, and the seed of each instance unless it is constant.
func locateSplittableRandoms(vm *hotSpot, mappings []*procfs.ProcMap, hasConstantSeed func(state uint64) bool) (seeders, instances []Span) {
	const className, seedOffset, gammaOffset = "java/util/SplittableRandom", 16, 24
	const lockMask, unlocked, headerBitCount, minTransitionCount = 3, 1, 42, 24
	if vm.classes[className] == 0 {
		return nil, nil
	}
	for _, seeder := range vm.listStaticReferences(className, javaAtomicLong) {
		seeders = append(seeders, Span{seeder + atomicLongValueOffset, 8})
	}
	for _, object := range vm.findInstances(className, mappings) {
		// An instance has an unlocked header with at most a hash, and an odd gamma with many bit transitions.
		header, gamma := readWord(vm.memory, object), readWord(vm.memory, object+gammaOffset)
		isInstance := header&lockMask == unlocked && header>>headerBitCount == 0 && gamma%2 == 1 && bits.OnesCount64(gamma^gamma>>1) >= minTransitionCount
		if isInstance && (gamma != splittableRandomSequence.increment || !hasConstantSeed(readWord(vm.memory, object+seedOffset))) {
			instances = append(instances, Span{object + seedOffset, 8})
		}
	}
	return seeders, instances
}

// locateThreadLocalRandom returns the static seeder of new threads, and the seed in each running Thread.
func locateThreadLocalRandom(vm *hotSpot) (renewed []Span, isRenewed bool) {
	if vm.classes[threadLocalRandom] == 0 {
		return nil, true
	}
	seedOffset := findThreadSeedOffset(vm.memory, vm.getMirror(threadLocalRandom)+vm.getInstanceBytes("java/lang/Class"), vm.getInstanceBytes("java/lang/Thread"))
	for _, seeder := range vm.listStaticReferences(threadLocalRandom, javaAtomicLong) {
		renewed = append(renewed, Span{seeder + atomicLongValueOffset, 8})
	}
	if seedOffset == 0 {
		return nil, len(renewed) == 0 // the class may be loaded and not initialized
	}
	threads := vm.readField(0, "ThreadsSMRSupport::_java_thread_list")
	threadCount := min(vm.readUint32(threads+vm.fields["ThreadsList::_length"]), maxJavaThreadCount)
	if len(renewed) != 1 || threadCount == 0 {
		return nil, false
	}
	for index := range threadCount {
		handle := vm.readField(readWord(vm.memory, vm.readField(threads, "ThreadsList::_threads")+8*index), "JavaThread::_threadObj")
		if object := readWord(vm.memory, handle); vm.isInstance(object, "java/lang/Thread") {
			renewed = append(renewed, Span{object + seedOffset, 8})
		} else if object = handle; vm.isInstance(object, "java/lang/Thread") { // before Java 16, the field is no handle
			renewed = append(renewed, Span{object + seedOffset, 8})
		}
	}
	return renewed, len(renewed) > 1
}

// findThreadSeedOffset returns ThreadLocalRandom.SEED, or 0. That static field, PROBE and SECONDARY hold the offsets
// of a long and of two ints in a Thread. Only references and large constants precede them.
func findThreadSeedOffset(memory io.ReaderAt, statics, threadBytes uint64) uint64 {
	for address := statics; address < statics+maxStaticFieldBytes; address += 8 {
		seed, probe, secondary := readWord(memory, address), readWord(memory, address+8), readWord(memory, address+16)
		if seed%8 == 0 && min(seed, probe, secondary) >= firstFieldOffset && max(seed, probe, secondary) < threadBytes {
			return seed
		}
	}
	return 0
}
