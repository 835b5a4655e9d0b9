package entropy

import (
	"io"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"time"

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

// findJavaRandoms renews Math.random, ThreadLocalRandom and the seeders, and returns each other Random and SplittableRandom.
func findJavaRandoms(process StoppedProcess, vm *hotSpot, mappings []*procfs.ProcMap, findings *Findings) []seededGenerator {
	// Every process has String.CASE_INSENSITIVE_ORDER.
	hasKnownLayout := len(vm.listStaticReferences("java/lang/String", "java/lang/String$CaseInsensitiveComparator")) > 0
	if !hasKnownLayout && vm.classes[javaRandom] != 0 {
		findings.addBarrier("java.util.Random and ThreadLocalRandom", unknownLayout)
	}
	var renewed []Span
	if vm.classes[mathRandomOwner] != 0 {
		renewed = vm.locateRandomSeeds(vm.listStaticReferences(mathRandomOwner, javaRandom))
	}
	randoms := findRandoms(process, vm, mappings, renewed)
	for name := range vm.classes {
		if seederOwner.MatchString(name) {
			for _, seeder := range vm.listStaticReferences(name, javaAtomicLong) {
				renewed = append(renewed, Span{seeder + atomicLongValueOffset, 8})
			}
		}
	}
	spans, isRenewed := locateThreadLocalRandom(vm)
	if !isRenewed && hasKnownLayout {
		findings.addBarrier("ThreadLocalRandom", unknownLayout)
	}
	findings.Renewed = slices.Concat(findings.Renewed, renewed, spans)
	return append(randoms, describeStates(process, "java.util.SplittableRandom", locateSplittableRandoms(vm, mappings))...)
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

// findRandoms returns each Random, of any subclass, unless it is in knownSeeds.
func findRandoms(process StoppedProcess, vm *hotSpot, mappings []*procfs.ProcMap, knownSeeds []Span) (generators []seededGenerator) {
	const hasNextGaussianOffset = firstFieldOffset
	isListed, earliestReading := map[Span]bool{}, time.Now().Add(-time.Hour)
	for _, object := range vm.findInstances(mappings, vm.listSubclasses(javaRandom)...) {
		for _, seed := range vm.locateRandomSeeds([]uint64{object}) {
			// An unreachable Random may refer to the address of another AtomicLong, such as a counter or a timestamp.
			value := readWord(vm.memory, seed.Address)
			if value <= math.MaxUint32 || value >= 1<<(8*randomSeedBytes) || isClockReading(int64(value), earliestReading) || slices.Contains(knownSeeds, seed) {
				continue
			}
			generator := describeStates(process, "java.util.Random", []Span{seed})[0]
			if !isListed[seed] {
				isListed[seed], generators = true, append(generators, generator)
			}
			if readBytes(vm.memory, object+hasNextGaussianOffset, 1)[0] == 1 { // the second value of a pair is cached
				generators = append(generators, seededGenerator{location: "nextGaussian", fingerprint: generator.fingerprint})
			}
		}
	}
	return generators
}

// locateSplittableRandoms returns the seed of each instance.
func locateSplittableRandoms(vm *hotSpot, mappings []*procfs.ProcMap) (instances []Span) {
	const className, seedOffset, gammaOffset = "java/util/SplittableRandom", 16, 24
	const lockMask, unlocked, headerBitCount, minTransitionCount = 3, 1, 42, 24
	for _, object := range vm.findInstances(mappings, className) {
		// An instance has an unlocked header with at most a hash, and an odd gamma with many bit transitions.
		header, gamma := readWord(vm.memory, object), readWord(vm.memory, object+gammaOffset)
		if header&lockMask == unlocked && header>>headerBitCount == 0 && gamma%2 == 1 && bits.OnesCount64(gamma^gamma>>1) >= minTransitionCount {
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
