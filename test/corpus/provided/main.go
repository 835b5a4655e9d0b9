// Command provided holds the Go programs of the corpus. _HANDLER selects one.
package main

import (
	"os"

	"github.com/aws/aws-lambda-go/lambda"
)

// handler returns a value that depends only on the steps so far.
type handler = func(step int) any

// programs initialize their state and return their handlers.
var programs = map[string]func() handler{
	"garbage_collection": newGarbageCollection,
	"scavenger":          newScavenger,
	"cache":              newCache,
	"goroutines":         newGoroutines,
	"preemption":         newPreemption,
	"descriptors":        newDescriptors,
	"subprocesses":       newSubprocesses,
	"loopback":           newLoopback,
	"zstd":               newZstd,
	"pebble":             newPebble,
	"idle_heap":          newIdleHeap,
	"random":             newRandom,
	"variable_seeds":     newVariableSeeds,
	"constant_seeds":     newConstantSeeds,
	"equal_seeds":        newEqualSeeds,
	"leftover_counts":    newLeftoverCounts,
	"many_equal_seeds":   newManyEqualSeeds,
	"derived_seed":       newDerivedSeed,
	"stack_limit_seeds":  newSeedsAtStackLimit,
	"unused_seeds":       newUnusedSeeds,
	"overlapping_seeds":  newOverlappingSeeds,
	"small_drawn_seed":   newSmallDrawnSeed,
	"seconds_seed":       newSecondsSeed,
	"late_draws":         newLateDraws,
	"late_source":        newLateSource,
	"many_sources":       newManySources,
	"unknown_seeds":      newUnknownSeeds,
	"used_pcg":           newUsedPCG,
	"false_pcgs":         newFalsePCGs,
	"roots":              newRoots,
	"clock_chacha8":      newClockChaCha8,
	"bare_pcg":           func() handler { return newBarePCG(0) },
	"used_bare_pcg":      func() handler { return newBarePCG(1000) },
	"draw_before_seed":   newDrawBeforeConstantSeed,
	"kept_seed":          newKeptSeed,
	"catalog":            newCatalog,
	"static_timestamp":   newStaticTimestamp,
	"second_seed_pcg":    newSecondSeedPCG,
	"static_pcg":         newStaticPCG,
	"unused_pcg":         newUnusedPCG,
	"pools":              newPools,
	"unknown_state":      newUnknownState,
	"cpu_count":          newCPUCount,
	"large_heap":         newLargeHeap,
	"starved_large_heap": newStarvedLargeHeap,
	"hooks":              newHooks,
	"egress":             newEgress,
}

func main() {
	handle := programs[os.Getenv("_HANDLER")]()
	lambda.Start(func(step int) (any, error) { return handle(step), nil })
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
