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
