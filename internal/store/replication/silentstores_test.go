package replication

import (
	"slices"
	"testing"
)

func TestSimulationAnnouncesExactlyTheSilentStores(t *testing.T) {
	s := &simulation{world: newWorld(t, 0)}
	s.startCluster(3)
	observer, silent := s.members[0], s.members[1]
	waitForAnnouncement := func(expected ...string) {
		s.runUntil("the silent stores are announced", func() bool {
			return slices.Equal(expected, observer.engine.announcer.current.Load().announcement.SilentStores)
		})
	}
	waitForAnnouncement()
	s.setCutBetween(observer, true, silent)
	waitForAnnouncement(silent.endpoint.Name())
	s.heal()
	waitForAnnouncement()
	s.stop(silent, false)
	waitForAnnouncement(silent.endpoint.Name())
}
