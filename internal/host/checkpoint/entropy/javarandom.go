package entropy

import (
	"io"
	"maps"
	"math"
	"math/bits"
	"regexp"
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

// seederOwner matches the classes that seed new instances from a static AtomicLong. Java 22 has moved the algorithms.
var seederOwner = regexp.MustCompile(`^(java/util/SplittableRandom|jdk/(internal/)?random/\w+)$`)

// findJavaRandoms returns the state of Math.random, of ThreadLocalRandom, of the seeders, and of each Random and SplittableRandom whose seed is not constant.
func findJavaRandoms(process StoppedProcess, vm *hotSpot, mappings []*procfs.ProcMap) (renewed []Span, callSites []CallSite) {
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
	listSeeds := sync.OnceValue(func() []uint64 { return listJavaSeeds(vm, process.Constants) })
	randoms, randomSites := limitUnknownSeeds("java.util.Random", locateRandoms(process, vm, mappings, renewed, javaRandomSequence.newSeedMatcher(listSeeds)))
	splittables, splittableSites := limitUnknownSeeds("java.util.SplittableRandom", locateSplittableRandoms(vm, mappings, splittableRandomSequence.newSeedMatcher(listSeeds)))
	renewed, callSites = slices.Concat(renewed, randoms, splittables), slices.Concat(callSites, randomSites, splittableSites)
	for name := range vm.classes {
		if seederOwner.MatchString(name) {
			for _, seeder := range vm.listStaticReferences(name, javaAtomicLong) {
				renewed = append(renewed, Span{seeder + atomicLongValueOffset, 8})
			}
		}
	}
	spans, isRenewed := locateThreadLocalRandom(vm)
	if !isRenewed && hasKnownLayout {
		callSites = append(callSites, CallSite{"ThreadLocalRandom", unknownLayout})
	}
	return append(renewed, spans...), callSites
}

func (vm *hotSpot) locateRandomSeeds(generators []uint64) (seeds []Span) {
	for _, generator := range generators {
		// A second one is a subclass's field, in the padding.
		if references := vm.listReferences(generator, vm.getInstanceBytes(javaRandom), javaAtomicLong); len(references) > 0 {
			seeds = append(seeds, Span{references[0] + atomicLongValueOffset, randomSeedBytes})
		}
	}
	return seeds
}

// locateRandoms returns the state of each Random, of any subclass, unless it is constant or in knownSeeds. It drops the
// value that nextGaussian has cached in those, and in each SecureRandom.
func locateRandoms(process StoppedProcess, vm *hotSpot, mappings []*procfs.ProcMap, knownSeeds []Span, hasConstantSeed func(state uint64) bool) []Span {
	const hasNextGaussianOffset = firstFieldOffset
	seeds := map[Span]bool{}
	for _, object := range vm.findInstances(mappings, vm.listSubclasses(javaRandom)...) {
		for _, seed := range vm.locateRandomSeeds([]uint64{object}) {
			// An unreachable Random may refer to the address of another AtomicLong, such as a counter or a timestamp.
			value := readWord(vm.memory, seed.Address)
			isState := math.MaxUint32 < value && value < 1<<(8*randomSeedBytes) && !isClockReading(int64(value))
			if isState && !slices.Contains(knownSeeds, seed) && !hasConstantSeed(value) {
				seeds[seed] = true
			}
			if readBytes(vm.memory, object+hasNextGaussianOffset, 1)[0] == 1 && (seeds[seed] || vm.isInstance(object, "java/security/SecureRandom")) {
				_, _ = process.Memory.WriteAt([]byte{0}, int64(object+hasNextGaussianOffset)) // was just read
			}
		}
	}
	return slices.Collect(maps.Keys(seeds))
}

// locateSplittableRandoms returns the seed of each instance unless it is constant.
func locateSplittableRandoms(vm *hotSpot, mappings []*procfs.ProcMap, hasConstantSeed func(state uint64) bool) (instances []Span) {
	const className, seedOffset, gammaOffset = "java/util/SplittableRandom", 16, 24
	const lockMask, unlocked, headerBitCount, minTransitionCount = 3, 1, 42, 24
	for _, object := range vm.findInstances(mappings, className) {
		// An instance has an unlocked header with at most a hash, and an odd gamma with many bit transitions.
		header, gamma := readWord(vm.memory, object), readWord(vm.memory, object+gammaOffset)
		isInstance := header&lockMask == unlocked && header>>headerBitCount == 0 && gamma%2 == 1 && bits.OnesCount64(gamma^gamma>>1) >= minTransitionCount
		if isInstance && (gamma != splittableRandomSequence.increment || !hasConstantSeed(readWord(vm.memory, object+seedOffset))) {
			instances = append(instances, Span{object + seedOffset, 8})
		}
	}
	return instances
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
