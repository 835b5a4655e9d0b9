package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// callGraph applies a cell's limits on callers to runs that start and end without delay.
type callGraph struct {
	*Cell
	slotCount int
	// cycles has one chain of the maximum length for each cycle, and entries the non-recursive callers that lead to it.
	cycles, entries [][]*wire.Version
}

func newCallGraph(t *testing.T, random *rand.Rand, slotCount, cycleCount int) *callGraph {
	w := newWorld(t, 1, 1, uint32(slotCount))
	g := &callGraph{Cell: w.getActiveScheduler().cells["cell-0"], slotCount: slotCount}
	var versions []*wire.Version
	for cycleIndex := range cycleCount {
		getName := func(index int) string { return fmt.Sprint("f", cycleIndex, "_", index) }
		cycle := make([]*wire.Version, 1+random.IntN(3))
		for index := range cycle {
			cycle[index] = newCallerVersion(getName(index), getName((index+1)%len(cycle)))
		}
		entries := []*wire.Version{newCallerVersion(getName(-2), getName(-1)), newCallerVersion(getName(-1), getName(0))}
		g.cycles = append(g.cycles, slices.Repeat(cycle, api.MaxCallChainLength)[:api.MaxCallChainLength])
		g.entries, versions = append(g.entries, entries), slices.Concat(versions, cycle, entries)
	}
	w.publishVersions(versions...)
	return g
}

func (g *callGraph) startRun(version *wire.Version, depth int) bool {
	f, cycle := g.shares.getFunction(version.Function), g.listCycle(version)
	g.shares.setCycle(f, cycle)
	hasRoom := g.shares.hasRoomForCallees(depth, 0, g.slotCount) && g.shares.hasRoomForRecursion(cycle, depth, g.slotCount)
	if hasRoom {
		g.shares.addBusy(version, 1)
	}
	return hasRoom
}

func TestRandomCallGraphsDoNotDeadlock(t *testing.T) {
	type chain struct {
		versions []*wire.Version
		runCount int
	}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		slotCount, hasEntries, maxLength := 4+random.IntN(200), seed%2 == 0, minCallLevels+1
		if slotCount >= 120 || slotCount >= 64 && !hasEntries {
			maxLength = api.MaxCallChainLength
		}
		g := newCallGraph(t, random, slotCount, 1+random.IntN(6))
		var chains []*chain
		for index, cycle := range g.cycles {
			for entryCount := range len(g.entries[index]) + 1 {
				if entryCount == 0 || hasEntries {
					versions := slices.Concat(g.entries[index][len(g.entries[index])-entryCount:], cycle)[:maxLength]
					for range 1 + random.IntN(slotCount)>>random.IntN(8) {
						chains = append(chains, &chain{versions: versions})
					}
				}
			}
		}
		// A chain ends only when no run can start, which keeps the cell as full as the limits allow.
		for len(chains) > 0 {
			hasStarted := false
			for _, c := range chains {
				if c.runCount < maxLength && g.startRun(c.versions[c.runCount], c.runCount) {
					c.runCount, hasStarted = c.runCount+1, true
				}
			}
			chains = slices.DeleteFunc(chains, func(c *chain) bool { return c.runCount == 0 })
			random.Shuffle(len(chains), func(i, j int) { chains[i], chains[j] = chains[j], chains[i] })
			if !hasStarted {
				index := slices.IndexFunc(chains, func(c *chain) bool { return c.runCount == maxLength })
				require.NotEqual(t, -1, index, "seed %d: %d chains are deadlocked in %d of %d slots", seed, len(chains), g.shares.callerSlots, slotCount)
				for _, version := range chains[index].versions {
					g.shares.addBusy(version, -1)
				}
				chains = slices.Delete(chains, index, index+1)
			}
		}
	}
}

// Each level of each cycle takes all that it can and never ends.
func TestRunawayCyclesLeaveSlotsInCellsOfEverySize(t *testing.T) {
	for slotCount := 24; slotCount < 200; slotCount++ {
		g := newCallGraph(t, rand.New(rand.NewPCG(uint64(slotCount), 0)), slotCount, 5)
		for index, cycle := range g.cycles {
			isChainExpected := index < 2 && slotCount >= 64 || index == 2 && slotCount >= 128
			for depth, version := range cycle {
				runCount := 0
				for g.startRun(version, depth) {
					runCount++
				}
				isRunExpected := isChainExpected || depth <= minCallLevels && (index == 0 || index == 1 && slotCount >= 32)
				require.True(t, runCount > 0 || !isRunExpected, "%d slots, cycle %d, depth %d", slotCount, index, depth)
			}
		}
		require.True(t, g.startRun(newCallerVersion("shop", "payment"), 0), "%d slots", slotCount)
	}
}
