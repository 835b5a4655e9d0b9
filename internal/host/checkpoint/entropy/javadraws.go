package entropy

import (
	"math"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The JDK seeds its generators from the clocks and from counters. The counters tell how many there have been, and each of
// them must still be in its first state. One that has been collected may have given a value too.

// maxJavaGeneratorCount bounds the search for a counter's value.
const maxJavaGeneratorCount = 1 << 12

// reportJavaDraws adds a barrier for each kind of generator without a seed that may have given a value.
func reportJavaDraws(vm *hotSpot, mappings []*procfs.ProcMap, startedAt time.Time, findings *Findings) {
	if vm.classes[javaRandom] != 0 && hasUsedJavaRandom(vm, mappings, startedAt) {
		findings.addBarrier("java.util.Random", randomValue)
	}
	if vm.classes[threadLocalRandom] != 0 && hasUsedThreadLocalRandom(vm) {
		findings.addBarrier("ThreadLocalRandom", randomValue)
	}
	for name := range vm.classes {
		if seederOwner.MatchString(name) && len(vm.listStaticReferences(name, javaAtomicLong)) > 0 {
			findings.addBarrier(strings.ReplaceAll(name, "/", "."), possibleValue)
		}
	}
}

// hasUsedJavaRandom relies on the first state of new Random(), which is (seedUniquifier ^ nanoTime ^ multiplier) & mask.
func hasUsedJavaRandom(vm *hotSpot, mappings []*procfs.ProcMap, startedAt time.Time) bool {
	const firstUniquifier, uniquifierFactor, multiplier, mask = 8682522807148012, 1181783497276652981, 0x5DEECE66D, 1<<(8*randomSeedBytes) - 1
	counters := vm.listStaticReferences(javaRandom, javaAtomicLong)
	if len(counters) == 0 {
		return false
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	age, seeds := uint64(time.Since(startedAt)), vm.locateRandomSeeds(vm.findInstances(mappings, vm.listSubclasses(javaRandom)...))
	missingCount := 0
	if vm.classes[threadLocalRandom] != 0 { // in some versions its only instance runs that constructor, and keeps no state
		missingCount -= len(vm.locateRandomSeeds(vm.listStaticReferences(threadLocalRandom, threadLocalRandom)))
	}
	lastUniquifier := readWord(vm.memory, counters[0]+atomicLongValueOffset)
	states := make([]uint64, len(seeds))
	for index, seed := range seeds {
		states[index] = readWord(vm.memory, seed.Address)
	}
	for count, uniquifier := 0, uint64(firstUniquifier); uniquifier != lastUniquifier; count++ {
		if uniquifier *= uniquifierFactor; count == maxJavaGeneratorCount {
			return true
		}
		missingCount++
		for _, state := range states {
			if (uint64(now.Nano())-(state^uniquifier^multiplier))&mask <= age {
				missingCount--
				break
			}
		}
	}
	return missingCount > 0
}

// hasUsedThreadLocalRandom relies on the first state of a thread, which is the MurmurHash3 finalizer of the seeder's value.
func hasUsedThreadLocalRandom(vm *hotSpot) bool {
	const probeIncrement, seederIncrement = 0x9e3779b9, 0xbb67ae8584caa73b
	spans, _ := locateThreadLocalRandom(vm)
	probes := vm.listStaticReferences(threadLocalRandom, "java/util/concurrent/atomic/AtomicInteger")
	if len(spans) == 0 || len(probes) == 0 {
		return false
	}
	isPresent := map[uint64]bool{}
	for _, span := range spans[1:] {
		isPresent[readWord(vm.memory, span.Address)] = true
	}
	seeder := readWord(vm.memory, spans[0].Address)
	for probe := vm.readUint32(probes[0] + firstFieldOffset); probe != 0; probe = (probe - probeIncrement) & math.MaxUint32 {
		seeder -= seederIncrement
		state := (seeder ^ seeder>>33) * 0xff51afd7ed558ccd
		if state = (state ^ state>>33) * 0xc4ceb9fe1a85ec53; !isPresent[state^state>>33] {
			return true
		}
	}
	return false
}
