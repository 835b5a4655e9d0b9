package replication

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// replaceDisk leaves a stopped store's disk as it is, empties it, or rolls it back to one of its copies.
func (s *simulation) replaceDisk(store *simulatedStore, kind int) {
	if disks := s.oldDisks[store.index]; kind == 1 {
		store.disk = vfs.NewCrashableMem()
	} else if kind > 1 {
		store.disk = disks[len(disks)-1-s.random.IntN(len(disks))*s.random.IntN(2)].CrashClone(vfs.CrashCloneCfg{})
	}
}

func (s *simulation) runUntilSealed() {
	s.runUntil("every group has sealed the demotion", func() bool {
		return !slices.ContainsFunc(s.members, func(member *simulatedStore) bool {
			return member.engine != nil && slices.ContainsFunc(member.engine.orderedReplicas, func(r *replica) bool { return !r.replicas.IsSealed })
		})
	})
}

func TestSimulationOfARestartWhileAnotherStoreIsDown(t *testing.T) {
	runSeeds(t, *simulationCount/4, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		for kind := range 4 {
			order := s.shuffleMembers()
			s.copyDisk(order[1])
			s.stop(order[0], false)
			s.runUntilSealed()
			s.copyDisk(order[1])
			s.runBriefly()
			s.stop(order[1], false)
			s.replaceDisk(order[1], kind)
			s.start(order[1])
			s.run(2 * maxOutageTicks)
			s.requireProgress(100)
			s.start(order[0])
			s.settle()
		}
	})
}

func TestSimulationOfAnOrderlyRestartDuringADemotion(t *testing.T) {
	runSeeds(t, *simulationCount/2, func(s *simulation, seed uint64) {
		s.startSettled(replicaCount)
		order := s.shuffleMembers()
		s.stop(order[0], false)
		s.run(demotionTicks + int(2*seed%maxOutageTicks))
		s.stop(order[1], true)
		s.start(order[1])
		s.run(2 * maxOutageTicks)
		s.requireProgress(100)
	})
}

// The absent store returns, and the leader is cut off, at any moment of a demotion or a promotion. The third store then loses what the
// other two may have committed, and meets the former leader alone.
func TestSimulationOfARollbackDuringADemotion(t *testing.T) {
	runSeeds(t, *simulationCount/2, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		for range 4 {
			order := s.shuffleMembers()
			leader := s.findServingEngine(1)
			index := slices.IndexFunc(order, func(store *simulatedStore) bool { return store.engine == leader })
			order[0], order[index] = order[index], order[0]
			forgetful, absent := order[1], order[2]
			s.copyDisk(forgetful)
			s.setCutAround(absent, true, true)
			switch r := leader.replicas[1]; s.random.IntN(3) {
			case 0:
				for tick := 0; len(r.replicas.Learners) == 0 && tick < 2*demotionTicks; tick++ {
					// The other voter must not learn that the demotion is committed.
					s.isCut[order[0].index][forgetful.index] = len(forgetful.engine.replicas[1].listPendingReplicas()) > 0
					s.run(1)
				}
			case 1:
				s.run(demotionTicks + s.random.IntN(2*maxOutageTicks))
			default:
				s.run(demotionTicks + 2*maxOutageTicks)
				s.copyDisk(forgetful)
				s.heal()
				// The leader has the promotion only in its log when it is polled.
				for tick := 0; len(r.listPendingReplicas()) == 0 && tick < maxOutageTicks; tick++ {
					s.run(1)
				}
				order[0].applyStalledUntil = s.tickCount + 5*maxOutageTicks
				s.run(s.random.IntN(4))
			}
			s.copyDisk(forgetful)
			s.heal()
			s.setCutAround(order[0], true, true)
			s.run(2 * maxOutageTicks)
			s.stop(forgetful, false)
			s.replaceDisk(forgetful, 1+s.random.IntN(3))
			s.heal()
			s.setCutAround(absent, true, true)
			s.start(forgetful)
			s.run(3 * maxOutageTicks)
			s.heal()
			s.settle()
			s.run(maxOutageTicks)
		}
	})
}

func TestSimulationOfAVoterThatIsLostWhileAnotherIsDemoted(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		order := s.shuffleMembers()
		s.stop(order[0], false)
		s.runUntilSealed()
		s.stop(order[1], false)
		s.start(order[0])
		s.run(2 * maxOutageTicks)
		require.Contains(s.t, strings.Join(order[2].engine.makeStatus().Problems, "\n"), order[1].endpoint.Name()+" was one of two voters")
		s.replaceDisk(order[1], 1)
		s.start(order[1])
		s.settle()
		s.requireProgress(100)
	})
}
