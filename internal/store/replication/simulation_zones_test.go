package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const simulatedZoneCount = 3

// assignZones gives consecutive stores one zone, and restarts them one by one if they are running.
func (s *simulation) assignZones() {
	for _, store := range s.members {
		s.zones[store.index] = fmt.Sprint("zone-", store.index*simulatedZoneCount/len(s.members))
		if store.node != nil {
			s.stop(store, true)
			s.start(store)
			s.run(maxOutageTicks)
			s.settle()
		}
	}
}

// requireProgress fails unless every group acknowledges a write in tickCount ticks.
func (s *simulation) requireProgress(tickCount int) {
	s.run(maxOutageTicks)
	previous := s.acknowledgedKeys
	s.run(tickCount)
	for groupID, keys := range s.acknowledgedKeys {
		require.Greater(s.t, len(keys), len(previous[groupID]), "tick %d: group %d has acknowledged no write", s.tickCount, groupID)
	}
}

// loseZone takes a zone away, in some runs for longer than the timeout that replaces a store.
func (s *simulation) loseZone(zone string, kind int) {
	stores := slices.DeleteFunc(slices.Clone(s.members), func(store *simulatedStore) bool { return s.zones[store.index] != zone })
	s.logf("losing %s, kind %d", zone, kind)
	for _, store := range stores {
		s.copyDisk(store)
	}
	s.run(maxOutageTicks)
	// With the zone's own links intact, a quorum inside it would go on acknowledging.
	for _, store := range stores {
		for _, other := range s.members {
			isCut := s.zones[other.index] != zone
			s.isCut[store.index][other.index], s.isCut[other.index][store.index] = isCut, isCut
		}
	}
	if kind != 0 {
		s.runBriefly()
		for _, store := range stores {
			s.stop(store, false)
		}
	}
	s.requireProgress(100 + s.random.IntN(3)/2*simulatedDeadTicks)
	for _, member := range s.members {
		if member.engine != nil && s.zones[member.index] != zone {
			require.Len(s.t, listActiveIDs(member.engine.directory), len(s.members), "no store of a zone that is down may be replaced")
		}
	}
	s.heal()
	for _, store := range stores {
		switch disks := s.oldDisks[store.index]; kind {
		case 2:
			store.disk = vfs.NewCrashableMem()
		case 3:
			store.disk = disks[s.random.IntN(len(disks))].CrashClone(vfs.CrashCloneCfg{})
		}
		s.start(store)
	}
	s.run(maxOutageTicks)
	s.settle()
}

func TestSimulationOfLostZones(t *testing.T) {
	runSeeds(t, max(1, *simulationCount/6), func(s *simulation, seed uint64) {
		for storeCount := []int{6, 9}[seed%2]; len(s.stores) < storeCount; {
			s.addStore()
		}
		s.setMembers(slices.Clone(s.stores))
		isBootstrappedWithZones := seed%4 < 2
		if isBootstrappedWithZones {
			s.assignZones()
		}
		for _, member := range s.members {
			s.start(member)
		}
		s.settle()
		if isBootstrappedWithZones {
			require.EqualValues(s.t, 1, s.members[0].engine.directory.Version, "a new cluster must move no replica")
		} else {
			s.assignZones()
		}
		for index, kind := range s.random.Perm(4) {
			s.loseZone(fmt.Sprint("zone-", index%simulatedZoneCount), kind)
		}
		s.requireProgress(100)
	})
}
