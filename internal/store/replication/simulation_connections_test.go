package replication

import (
	"slices"
	"testing"
)

// blockDials blocks the connections that the others open to store, those that it opens to them, or both.
func (s *simulation) blockDials(store *simulatedStore, others []*simulatedStore, isInbound, isOutbound bool) {
	for _, other := range others {
		s.logf("blocking connections between store-%d and store-%d: inbound %t, outbound %t", store.index, other.index, isInbound, isOutbound)
		s.isDialBlocked[other.index][store.index], s.isDialBlocked[store.index][other.index] = isInbound, isOutbound
	}
}

// runUntilEveryGroupCommits also waits until excluded, if it is not nil, has led nothing for longer than leaders take to return.
func (s *simulation) runUntilEveryGroupCommits(excluded *simulatedStore) {
	previous, startTick := s.acknowledgedKeys, s.tickCount
	s.runUntil("every group commits, and not on a store that is cut off", func() bool {
		if excluded != nil && slices.ContainsFunc(excluded.engine.orderedReplicas, (*replica).isServing) {
			previous, startTick = s.acknowledgedKeys, s.tickCount
		}
		for groupID, keys := range s.acknowledgedKeys {
			if len(keys) < len(previous[groupID])+10 {
				return false
			}
		}
		return s.tickCount > startTick+2*stableTicks
	})
}

func TestSimulationOfConnectionsInOneDirection(t *testing.T) {
	runSeeds(t, *simulationCount/4, func(s *simulation, seed uint64) {
		s.hasProbes = true
		s.setMembers(slices.Clone(s.stores[:[]int{3, 4, 6}[seed%3]]))
		for _, member := range s.members {
			s.start(member)
		}
		for _, kind := range s.random.Perm(3) {
			s.settle()
			s.run(2 * stableTicks)
			order := s.shuffleMembers()
			if kind == 2 {
				direction := s.random.IntN(3)
				s.blockDials(order[0], order[1:2], direction != 0, direction != 1)
				s.runUntilEveryGroupCommits(nil)
			} else {
				s.blockDials(order[0], order[1:], kind == 0, kind == 1)
				s.runUntilEveryGroupCommits(order[0])
			}
			s.loseData() // A second fault may stop groups, but must lose no write.
			s.runBriefly()
			clear(s.isDialBlocked[:])
		}
		s.settle()
		s.runUntilEveryGroupCommits(nil)
	})
}

func TestSimulationOfAZoneThatAcceptsNoConnection(t *testing.T) {
	runSeeds(t, max(1, *simulationCount/6), func(s *simulation, seed uint64) {
		s.hasProbes = true
		for storeCount := []int{6, 9}[seed%2]; len(s.stores) < storeCount; {
			s.addStore()
		}
		s.setMembers(slices.Clone(s.stores))
		s.assignZones()
		for _, member := range s.members {
			s.start(member)
		}
		s.settle()
		s.run(2 * stableTicks)
		zone := s.zones[s.shuffleMembers()[0].index]
		isInZone := func(store *simulatedStore) bool { return s.zones[store.index] == zone }
		others := slices.DeleteFunc(slices.Clone(s.members), isInZone)
		for _, store := range s.members {
			if isInZone(store) {
				s.blockDials(store, others, true, false)
			}
		}
		for _, store := range s.members {
			if isInZone(store) {
				s.runUntilEveryGroupCommits(store)
			}
		}
		clear(s.isDialBlocked[:])
		s.settle()
	})
}
