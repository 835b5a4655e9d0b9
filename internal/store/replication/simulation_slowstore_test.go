package replication

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runWithStalls stalls the links from store to each of others now and then, as a lost packet does, but for less than the failure timeout.
func (s *simulation) runWithStalls(tickCount int, store *simulatedStore, others ...*simulatedStore) {
	const periodTicks, stallTicks = 12, 4
	for tick := range tickCount {
		for index, other := range others {
			s.isCut[store.index][other.index] = (tick+index*periodTicks/2)%periodTicks < stallTicks
		}
		s.run(1)
	}
	s.heal()
}

func TestSimulationOfASlowStore(t *testing.T) {
	runSeeds(t, *simulationCount/6, func(s *simulation, seed uint64) {
		s.startSettled(replicaCount)
		s.run(2 * stableTicks)
		index := slices.IndexFunc(s.members, func(member *simulatedStore) bool { return member.engine == s.findServingEngine(1) })
		slow, others := s.members[index], slices.Delete(slices.Clone(s.members), index, index+1)
		s.runWithStalls(2*stableTicks, slow, others[0])
		require.Same(s.t, slow.engine, s.findServingEngine(1), "one bad link shows nothing about either store")

		expectedCause := "its links lose or delay packets"
		if seed%2 == 0 {
			s.runWithStalls(2*slowStoreTicks, slow, others...)
		} else {
			expectedCause, slow.engine.delays.tickLateness = "it waits for a processor", tickInterval
			s.run(2 * slowStoreTicks)
			slow.engine.delays.tickLateness = 0
		}
		require.Zero(s.t, summarizeReport(slow.engine.report).LeaderCount)
		require.Regexp(s.t, slow.endpoint.Name()+" is much slower.*"+expectedCause, strings.Join(others[0].engine.makeStatus().Warnings, "\n"))
		s.runUntil("the store leads again", func() bool { return s.findServingEngine(1) == slow.engine })
		require.Empty(s.t, slow.engine.makeStatus().Warnings)
	})
}

func TestSimulationOfAStoreWhoseLostPacketsAreRetransmittedInTime(t *testing.T) {
	runSeeds(t, 3, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.run(2 * stableTicks)
		lossy := s.members[slices.IndexFunc(s.members, func(member *simulatedStore) bool { return member.engine == s.findServingEngine(1) })]
		lossy.lossInterval = 200
		s.run(slowStoreTicks)
		require.Same(s.t, lossy.engine, s.findServingEngine(1), "rare losses move no group")
		lossy.lossInterval = 20
		s.run(2 * slowStoreTicks)
		require.Zero(s.t, summarizeReport(lossy.engine.report).LeaderCount)
		require.Regexp(s.t, lossy.endpoint.Name()+" is much slower.*its links lose", strings.Join(lossy.engine.makeStatus().Warnings, "\n"))
		lossy.lossInterval = 0
		s.runUntil("the store leads again", func() bool { return s.findServingEngine(1) == lossy.engine })
	})
}
