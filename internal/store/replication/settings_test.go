package replication

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetentionOfAStoreThatIsDownOutlastsRestartsOfTheOthers(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.setMembers(slices.Clone(s.stores[:4]))
		absent, others := s.members[0], s.members[1:]
		startWithRetention := func(store *simulatedStore, retention time.Duration) {
			s.start(store)
			store.node.config.ResultRetention = retention
		}
		runUntilAge := func(expected, minimum time.Duration) {
			s.runUntil("the expiry age is "+expected.String(), func() bool {
				return !slices.ContainsFunc(others, func(store *simulatedStore) bool {
					if store.engine == nil {
						return true
					}
					age := time.Duration(store.engine.expiryAge.Load())
					require.GreaterOrEqual(s.t, age, minimum)
					return age != expected
				})
			})
			s.run(maxOutageTicks) // The reports arrive.
		}
		startWithRetention(absent, time.Hour)
		for _, store := range others {
			startWithRetention(store, time.Second)
		}
		s.settle()

		s.stop(absent, false)
		for _, store := range others {
			s.stop(store, true)
			startWithRetention(store, time.Second)
			runUntilAge(time.Hour, time.Hour)
		}

		for _, store := range others {
			s.stop(store, true)
			startWithRetention(store, time.Second)
		}
		runUntilAge(math.MaxInt64, math.MaxInt64)
		require.Len(s.t, others[0].engine.listWarnings(), 1)
		require.Contains(s.t, others[0].engine.listWarnings()[0], "knows the --result-retention of store-0")

		startWithRetention(absent, time.Minute)
		runUntilAge(time.Minute, time.Minute)
	})
}

func TestRaisedRetentionHoldsAgainstAStoreThatMissedIt(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.setMembers(slices.Clone(s.stores[:3]))
		raised, restarted, isolated := s.members[0], s.members[1], s.members[2]
		restartWithRetention := func(store *simulatedStore, retention time.Duration) {
			s.stop(store, false)
			s.start(store)
			store.node.config.ResultRetention = retention
		}
		setIsolated := func(isCut bool) {
			for _, store := range s.members[:2] {
				s.isCut[store.index][isolated.index], s.isCut[isolated.index][store.index] = isCut, isCut
			}
		}
		runUntilAge := func(store *simulatedStore, expected time.Duration) {
			s.runUntil("the expiry age is "+expected.String(), func() bool {
				return store.engine != nil && store.engine.expiryAge.Load() == int64(expected)
			})
			s.run(maxOutageTicks) // The reports arrive.
		}
		for _, store := range s.members {
			restartWithRetention(store, time.Second)
		}
		s.settle()

		setIsolated(true)
		restartWithRetention(raised, time.Hour)
		runUntilAge(restarted, time.Hour)
		s.stop(raised, false)
		restartWithRetention(restarted, time.Second)
		s.streams = slices.DeleteFunc(s.streams, func(stream *simulatedStream) bool { // The frames in flight are lost.
			if stream.receiver == isolated {
				isolated.engine.detachLink(stream.receiverLink)
			}
			return true
		})
		setIsolated(false)
		runUntilAge(restarted, time.Hour)
		runUntilAge(isolated, time.Hour)

		// The saved value does not outlast a later connection with a lower one.
		restartWithRetention(raised, time.Minute)
		runUntilAge(restarted, time.Minute)
		runUntilAge(isolated, time.Minute)
		s.stop(raised, false)
		restartWithRetention(restarted, time.Second)
		runUntilAge(restarted, time.Minute)
	})
}
