package replication

import (
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

var (
	firstSimulationSeed = flag.Uint64("simulation-seed", 0, "first seed of TestSimulation")
	simulationCount     = flag.Uint64("simulation-count", 24, "number of seeds that TestSimulation runs")
)

const (
	simulatedFaultCount = 20
	// maxOutageTicks is below every timeout after which a silent store is given up.
	maxOutageTicks = 30
	// maxRecoveryTicks bounds the time from the last fault until the cluster is fully replicated.
	maxRecoveryTicks = 3000
)

// simulation is a client and an operator in a world. The operator follows the manual: at most one store's data is
// lost before the cluster is fully replicated again, and --stores names the current stores. Everything else
// overlaps freely: growth, shrinkage, power losses, stalled disks and cut links.
type simulation struct {
	*world
	// members holds the stores that the operator keeps running, and draining is the one that is leaving, or nil.
	members  []*simulatedStore
	draining *simulatedStore
	oldDisks [maxSimulatedStoreCount][]*vfs.MemFS
	// canLoseData is set once the cluster was fully replicated after the last loss.
	canLoseData bool
	// lossKindCount is the number of kinds from which loseData draws.
	lossKindCount int
	// foreignDisks holds the disks of an earlier cluster with the same flags, by store.
	foreignDisks [maxSimulatedStoreCount]*vfs.MemFS
	// acknowledgedKeys holds the writes of each group that have succeeded.
	acknowledgedKeys    [simulatedShardCount + 1][][]byte
	keyCount, readCount uint64
}

// sendRequests writes a new key to some leaders, current or not, and checks that a read finds the earlier keys.
func (s *simulation) sendRequests() {
	for _, store := range s.stores {
		for groupID, group := range store.groups {
			if group == nil || s.random.IntN(8) != 0 {
				continue
			}
			s.keyCount++
			key, expectedKeys := binary.BigEndian.AppendUint64(makeBucketPrefix(0), s.keyCount), s.acknowledgedKeys[groupID]
			_ = group.SubmitBatch([][]byte{key}, func(_ []any, err error) {
				if err == nil {
					s.acknowledgedKeys[groupID] = append(s.acknowledgedKeys[groupID], key)
				}
			})
			_ = group.RequestConfirmation(func(err error) {
				if err == nil {
					s.requireKeys(group, expectedKeys)
				}
			})
		}
	}
}

func (s *simulation) requireKeys(group *Group, keys [][]byte) {
	index := -1
	if group.Read(func(state kv.Reader) {
		// One scan is faster than a Get for each key. That of state would save the cache, and so hide a lost write-back.
		isStored := map[string]bool{}
		group.records.stored.Scan(nil, nil, func(key, _ []byte) bool { isStored[string(key)] = true; return true })
		index = slices.IndexFunc(keys, func(key []byte) bool {
			if _, isCached := group.records.findInMemory(key); !isCached && isStored[string(key)] {
				return false
			}
			_, exists := state.Get(key)
			return !exists
		})
	}) != nil {
		return
	}
	s.readCount++
	if index >= 0 {
		s.t.Fatalf("tick %d: %s lacks acknowledged write %d of %d in group %d", s.tickCount, group.replica.engine.config.Endpoint.Name(), index, len(keys), group.replica.groupID)
	}
}

func (s *simulation) run(tickCount int) {
	for range tickCount {
		s.sendRequests()
		s.tick()
		s.advanceDrain()
	}
}

func (s *simulation) runBriefly() { s.run(s.random.IntN(maxOutageTicks)) }

// advanceDrain repeats the request to drain a store, and shuts that down once it is removed.
func (s *simulation) advanceDrain() {
	for _, store := range s.members {
		if s.draining == nil || store.engine == nil || !store.engine.replicas[router.DirectoryGroup].isServing() {
			continue
		}
		switch entry := findEntry(store.engine.directory, getStoreID(s.draining.endpoint.Name())); {
		case isActive(entry) && s.tickCount%10 == 0:
			_, _ = store.engine.submitRemoval(entry.Name, 0, false)
		case entry.GetState() == wire.StoreState_STORE_STATE_REMOVED && store.engine.makeStatus().FullyReplicated:
			s.logf("%s is removed", entry.Name)
			s.stop(s.draining, true)
			s.setMembers(slices.DeleteFunc(slices.Clone(s.members), func(member *simulatedStore) bool { return member == s.draining }))
			s.draining = nil
		}
	}
}

func (s *simulation) setMembers(members []*simulatedStore) {
	s.members = members
	var listed []*wire.Store
	for _, member := range members {
		listed = append(listed, member.describe())
	}
	for _, member := range members {
		member.listedStores = listed
	}
}

// isSettled reports whether every member is active, and reports the cluster as fully replicated.
func (s *simulation) isSettled() bool {
	return s.draining == nil && !slices.ContainsFunc(s.members, func(member *simulatedStore) bool {
		e := member.engine
		return e == nil || len(listActiveIDs(e.directory)) != len(s.members) || !e.makeStatus().FullyReplicated
	})
}

func (s *simulation) settle() {
	for tick := 0; len(s.members) >= replicaCount && !s.isSettled(); tick++ {
		if s.run(1); tick > maxRecoveryTicks {
			for _, member := range s.members {
				if member.engine != nil {
					s.logf("%s: %v; %v", member.endpoint.Name(), member.engine.makeStatus(), member.engine.report)
				}
			}
			s.t.Fatalf("the cluster is not fully replicated after %d ticks", maxRecoveryTicks)
		}
	}
	s.canLoseData = len(s.members) >= replicaCount
}

func (s *simulation) shuffleMembers() []*simulatedStore {
	order := slices.Clone(s.members)
	s.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	return order
}

func (s *simulation) grow() {
	index := slices.IndexFunc(s.stores, func(store *simulatedStore) bool { return !slices.Contains(s.members, store) })
	if index < 0 || s.members[0].engine == nil {
		return
	}
	s.logf("adding store-%d", index)
	s.stores[index].disk = vfs.NewCrashableMem()
	s.setMembers(append(s.members, s.stores[index]))
	s.start(s.stores[index])
	if first := s.members[0]; len(first.node.config.Stores) == 1 {
		s.stop(first, true)
		s.start(first)
	}
}

func (s *simulation) shrink() {
	if s.draining == nil && len(s.members) > replicaCount {
		s.draining = s.shuffleMembers()[0]
		s.logf("draining store-%d", s.draining.index)
	}
}

// restart stops some stores, order[0] among them, calls mutate, and starts them again one by one. Another store
// may lag before that.
func (s *simulation) restart(order []*simulatedStore, mutate func()) {
	if len(order) > 1 && s.random.IntN(2) == 0 {
		s.setCutAround(order[1], true, true)
		s.runBriefly()
	}
	stopped := order[:1+s.random.IntN(len(order))]
	for _, store := range stopped {
		isOrderly := s.random.IntN(3) == 0
		s.logf("stopping store-%d, in order: %t", store.index, isOrderly)
		s.stop(store, isOrderly)
	}
	mutate()
	s.heal()
	for _, index := range s.random.Perm(len(stopped)) {
		if s.run(s.random.IntN(2 * maxOutageTicks / len(stopped))); slices.Contains(s.members, stopped[index]) {
			s.logf("starting store-%d", stopped[index].index)
			s.start(stopped[index])
		}
	}
}

func (s *simulation) setCutAround(store *simulatedStore, isInbound, isOutbound bool) {
	s.logf("cutting store-%d: inbound %t, outbound %t", store.index, isInbound, isOutbound)
	for other := range s.stores {
		s.isCut[other][store.index], s.isCut[store.index][other] = isInbound, isOutbound
	}
}

func (s *simulation) heal() { clear(s.isCut[:]) }

// dropRecords removes the first acknowledged record of each group from a disk, and its checksums with it.
func (s *simulation) dropRecords(store *simulatedStore) {
	for groupID, keys := range s.acknowledgedKeys {
		if len(keys) > 0 {
			require.NoError(s.t, EditRecords(store.disk, uint32(groupID), true, func(state kv.ReadWriter) { state.Delete(keys[0]) }))
		}
	}
}

func (s *simulation) loseData() {
	if !s.canLoseData {
		s.settle()
	}
	if !s.canLoseData {
		return
	}
	s.canLoseData = false
	order := s.shuffleMembers()
	store, oldDisks := order[0], s.oldDisks[order[0].index]
	switch kind := s.random.IntN(s.lossKindCount); {
	case kind < 4 && len(oldDisks) > 0:
		index := s.random.IntN(len(oldDisks)) * s.random.IntN(2)
		s.logf("store-%d returns to its disk %d of %d", store.index, index, len(oldDisks))
		s.restart(order, func() { store.disk = oldDisks[index].CrashClone(vfs.CrashCloneCfg{}) })
	case kind == 4:
		s.logf("store-%d is damaged", store.index)
		s.restart(order, func() { _ = (&database{fileSystem: store.disk, path: "/data/" + databaseName}).markCorrupt(nil) })
	case kind == 5:
		s.logf("store-%d lacks records", store.index)
		s.restart(order, func() { s.dropRecords(store) })
	case kind == 6:
		s.logf("store-%d is down for long", store.index)
		s.stop(store, false)
		s.run(simulatedDeadTicks + s.random.IntN(100))
		if slices.Contains(s.members, store) {
			s.start(store)
		}
	case kind == 8 || kind == 9:
		s.loseDiskWhileAnotherIsLate(order)
	case kind == 10:
		s.runWithForeignDisk(store)
	default:
		s.logf("store-%d is wiped", store.index)
		s.restart(order, func() { store.disk = vfs.NewCrashableMem() })
	}
}

// loseDiskWhileAnotherIsLate cuts the power of order[1], and then of all. order[0] loses its disk, and order[2]
// returns after every timeout. It first sorts order so that the three share a shard, and the late one is outside the
// directory group if that is possible.
func (s *simulation) loseDiskWhileAnotherIsLate(order []*simulatedStore) {
	if e := order[0].engine; e != nil {
		rankMembers := func(groupID uint32) func(a, b *simulatedStore) int {
			placement := e.directory.Placements[groupID].StoreIds
			getRank := func(store *simulatedStore) int {
				return min(slices.Index(placement, getStoreID(store.endpoint.Name())), 0)
			}
			return func(a, b *simulatedStore) int { return getRank(b) - getRank(a) }
		}
		slices.SortStableFunc(order, rankMembers(1+s.random.Uint32N(simulatedShardCount)))
		slices.SortStableFunc(order[:replicaCount], rankMembers(router.DirectoryGroup))
	}
	s.logf("store-%d is wiped in a power loss, and store-%d is late", order[0].index, order[2].index)
	s.stop(order[1], false)
	s.run(2 * maxOutageTicks)
	for _, store := range order {
		s.stop(store, false)
	}
	order[0].disk = vfs.NewCrashableMem()
	for _, store := range order {
		if store != order[2] && slices.Contains(s.members, store) {
			s.start(store)
		}
	}
	if s.run(simulatedDeadTicks + 150); slices.Contains(s.members, order[2]) {
		s.start(order[2])
	}
}

// runWithForeignDisk lets a store run on the disk of an earlier cluster, and then empties it.
func (s *simulation) runWithForeignDisk(store *simulatedStore) {
	s.logf("store-%d starts with the disk of an earlier cluster", store.index)
	if s.stop(store, false); s.foreignDisks[store.index] != nil {
		store.disk = s.foreignDisks[store.index].CrashClone(vfs.CrashCloneCfg{})
		s.start(store)
		for range 4 * maxOutageTicks {
			s.run(1)
			isLinked := slices.ContainsFunc(s.streams, func(stream *simulatedStream) bool { return stream.sender == store && !*stream.isClosed })
			require.False(s.t, isLinked, "tick %d: a store has accepted one of another cluster", s.tickCount)
		}
		s.stop(store, false)
	}
	if store.disk = vfs.NewCrashableMem(); slices.Contains(s.members, store) {
		s.start(store)
	}
}

// runEarlierCluster fills foreignDisks from a cluster whose terms are high, and leaves all stores empty.
func (s *simulation) runEarlierCluster() {
	for range 8 {
		for _, member := range s.members {
			s.start(member)
		}
		s.settle()
		s.run(maxOutageTicks)
		for _, member := range s.members {
			s.stop(member, true)
		}
	}
	for _, member := range s.members {
		s.foreignDisks[member.index], member.disk = member.disk, vfs.NewCrashableMem()
	}
	clear(s.acknowledgedKeys[:])
	s.canLoseData = false
}

func (s *simulation) injectFault() {
	order := s.shuffleMembers()
	switch s.random.IntN(12) {
	case 0, 1:
		s.grow()
	case 2, 3:
		s.shrink()
	case 4, 5:
		s.restart(order, func() { s.copyDisk(order[0]) })
	case 6:
		s.setCutAround(order[0], s.random.IntN(3) != 0, s.random.IntN(3) != 0)
	case 7:
		order[0].stalledUntil = s.tickCount + s.random.IntN(maxOutageTicks)
	default:
		s.loseData()
	}
	s.runBriefly()
	s.heal()
	s.runBriefly()
}

func (s *simulation) copyDisk(store *simulatedStore) {
	s.oldDisks[store.index] = append(s.oldDisks[store.index], store.disk.CrashClone(vfs.CrashCloneCfg{}))
}

func (s *simulation) runFaults(faultCount int) {
	for _, member := range s.members {
		s.start(member)
	}
	s.run(2 * callerRoundCount)
	for range faultCount {
		s.copyDisk(s.shuffleMembers()[0])
		s.injectFault()
		if len(s.members) < replicaCount && s.random.IntN(2) == 0 {
			s.grow()
		}
	}
	s.settle()
	readCount := s.readCount
	s.run(200)
	require.Greater(s.t, s.readCount, readCount+simulatedShardCount, "the groups must answer in the end")
}

// runSeeds uses all processors without ever blocking, so it does not run beside the tests that use real time.
func runSeeds(t *testing.T, count uint64, run func(s *simulation, seed uint64)) {
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(&simulation{world: newWorld(t, seed), lossKindCount: 8}, seed)
		})
	}
}

func TestSimulation(t *testing.T) {
	runSeeds(t, *simulationCount, func(s *simulation, seed uint64) {
		s.setMembers(slices.Clone(s.stores[:[]int{1, 1, 3, 4}[seed%4]]))
		s.runFaults(simulatedFaultCount)
	})
}

func TestSimulationWithLateStoresAndForeignDisks(t *testing.T) {
	runSeeds(t, *simulationCount/2, func(s *simulation, seed uint64) {
		s.setMembers(slices.Clone(s.stores[:[]int{4, 6, 4, 3}[seed%4]]))
		s.lossKindCount = 11
		s.runEarlierCluster()
		for _, member := range s.members {
			s.start(member)
		}
		for _, injectFault := range []func([]*simulatedStore){func(order []*simulatedStore) { s.runWithForeignDisk(order[0]) }, s.loseDiskWhileAnotherIsLate} {
			s.settle()
			s.run(maxOutageTicks)
			injectFault(s.shuffleMembers())
		}
		s.canLoseData = false
		s.runFaults(simulatedFaultCount / 2)
	})
}
