package replication

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

const simulatedShardBytes = 160 << 30

// setSpace gives each running store availableBytes above its reserve and margin, and each shard simulatedShardBytes of payloads.
func (s *simulation) setSpace(availableBytes int64) {
	for _, member := range s.members {
		if e := member.engine; e != nil {
			e.disk.measured = &wire.StoreSpace{FreeBytes: availableBytes + 2<<30, ReserveBytes: 1 << 30, MarginBytes: 1 << 30}
			for groupID := range uint32(simulatedShardCount) {
				e.replicas[groupID+1].payloads.stateSize.Store(&wire.StateSize{PayloadBytes: simulatedShardBytes})
			}
		}
	}
	s.run(4 * reportIntervalTicks)
}

// findStoreWithAllShards returns a member whose two replicas must go to different stores, if there are four.
func (s *simulation) findStoreWithAllShards() (found, other *simulatedStore) {
	index := slices.IndexFunc(s.members, func(member *simulatedStore) bool {
		return len(listFilledShards(member.engine.report)) == simulatedShardCount
	})
	return s.members[index], s.members[(index+1)%len(s.members)]
}

func TestTakeoverWaitsUntilTheOtherStoresHaveRoom(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startSettled(4)
		s.run(2 * stableTicks)
		lost, other := s.findStoreWithAllShards()
		isActiveStore := func() bool { return isActive(findEntry(other.engine.directory, getStoreID(lost.endpoint.Name()))) }
		s.setSpace(simulatedShardBytes + 10<<30)
		s.stop(lost, false)
		s.run(simulatedDeadTicks + stableTicks)
		require.True(s.t, isActiveStore())
		require.Contains(s.t, strings.Join(other.engine.listProblems(), "\n"), "lack room for its replicas, on their disks or in their --result-quota (10 GiB on store-")

		s.setSpace(simulatedShardBytes + 20<<30)
		s.runUntil("the others have taken over", func() bool { return !isActiveStore() && other.engine.isFullyReplicated() })
	})
}

// setChunkSize makes each running store report storedBytes of distinctBytes.
func (s *simulation) setChunkSize(storedBytes, distinctBytes int64) {
	for _, member := range s.members {
		if e := member.engine; e != nil {
			e.config.GetChunkSize = func() *wire.ChunkSize { return &wire.ChunkSize{StoredBytes: storedBytes, DistinctBytes: distinctBytes} }
		}
	}
}

func TestTakeoverWaitsUntilTheOtherStoresHaveRoomForItsChunks(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startSettled(4)
		s.run(2 * stableTicks)
		lost, other := s.findStoreWithAllShards()
		isActiveStore := func() bool { return isActive(findEntry(other.engine.directory, getStoreID(lost.endpoint.Name()))) }
		s.setChunkSize(30<<30, 40<<30)
		s.setSpace(simulatedShardBytes + 25<<30)
		s.stop(lost, false)
		s.run(simulatedDeadTicks + stableTicks)
		require.True(s.t, isActiveStore())
		require.Contains(s.t, strings.Join(other.engine.listProblems(), "\n"), "(5.0 GiB on store-")

		s.setSpace(simulatedShardBytes + 30<<30)
		s.runUntil("the others have taken over", func() bool { return !isActiveStore() && other.engine.isFullyReplicated() })
	})
}

// The two remaining stores are at the limit of admission, and their replacement has an equal disk.
func TestReplacementMayBecomeAsFullAsTheOtherStores(t *testing.T) {
	runSeeds(t, 2, func(s *simulation, _ uint64) {
		s.startSettled(replicaCount)
		s.setChunkSize(30<<30, 30<<30+30<<20) // The estimate is a little too high.
		s.setSpace(0)
		s.stop(s.members[0], false)
		s.run(simulatedDeadTicks)
		s.setMembers(append(s.members, s.stores[replicaCount]))
		added := s.stores[replicaCount]
		s.start(added)
		s.runUntil("the store has started", func() bool { return added.engine != nil })
		added.engine.disk.measured = &wire.StoreSpace{FreeBytes: simulatedShardCount*simulatedShardBytes + 2<<30, ReserveBytes: 1 << 30, MarginBytes: 1 << 30}
		s.runUntil("the others have taken over", added.engine.isFullyReplicated)
	})
}

func TestMoveIsForecastForDiskAndQuota(t *testing.T) {
	const storeID, gib = 7, 1 << 30
	placements := map[uint32]*wire.GroupPlacement{1: {StoreIds: []uint64{storeID}}, 2: {StoreIds: []uint64{storeID}}, 3: {}}
	size := &wire.StateSize{TableBytes: 80 * gib}
	sizes := shardSizes{byGroup: map[uint32]*wire.StateSize{1: size, 2: size, 3: size}, meanResultBytes: 80 * gib, chunkBytes: map[uint64]int64{storeID: 40 * gib}}
	makeDisk := func(freeBytes int64) *wire.StoreSpace {
		return &wire.StoreSpace{FreeBytes: freeBytes, ReserveBytes: 5 * gib, MarginBytes: gib}
	}
	oneShard := []*wire.ReplicaReport{{Group: 1}, {Group: 2, IsEmpty: true}}
	for name, test := range map[string]struct {
		report   *wire.StoreReport
		expected moveForecast
	}{
		// The second shard raises the reserve to 9 GiB, and a function's share needs 10 GiB.
		"fits":               {&wire.StoreReport{Replicas: oneShard, DiskSpace: makeDisk(100 * gib)}, moveForecast{}},
		"refuses":            {&wire.StoreReport{Replicas: oneShard, DiskSpace: makeDisk(90 * gib)}, moveForecast{10 * gib, 0, false}},
		"below reserve":      {&wire.StoreReport{Replicas: oneShard, DiskSpace: makeDisk(88 * gib)}, moveForecast{12 * gib, 0, true}},
		"no room for chunks": {&wire.StoreReport{Replicas: oneShard, DiskSpace: makeDisk(89 * gib)}, moveForecast{11 * gib, 0, true}},
		"exchanges shards":   {&wire.StoreReport{Replicas: []*wire.ReplicaReport{{Group: 1}, {Group: 3}}, DiskSpace: makeDisk(0)}, moveForecast{}},
		"gets only chunks":   {&wire.StoreReport{Replicas: []*wire.ReplicaReport{{Group: 1}, {Group: 2}}, DiskSpace: makeDisk(25 * gib), ChunkSize: &wire.ChunkSize{StoredBytes: 30 * gib}}, moveForecast{5 * gib, 0, false}},
		"within quota":       {&wire.StoreReport{Replicas: oneShard, Space: &wire.StoreSpace{ResultBytes: 80 * gib, QuotaBytes: 170 * gib}}, moveForecast{}},
		"beyond quota":       {&wire.StoreReport{Replicas: oneShard, Space: &wire.StoreSpace{ResultBytes: 80 * gib, QuotaBytes: 100 * gib}}, moveForecast{0, 70 * gib, true}},
		"down":               {nil, moveForecast{}},
	} {
		require.Equal(t, test.expected, forecastMove(storeID, test.report, placements, sizes), name)
	}
}

// Store 0 leaves, and store 1 gets its shard as a second one. Each shard has 16 GiB, so it needs 1 GiB of spare room.
func TestMoveIsHeldIfItWouldMakeAdmissionRefuse(t *testing.T) {
	const gib = 1 << 30
	size := &wire.StateSize{PayloadBytes: 16 * gib}
	sizes := shardSizes{byGroup: map[uint32]*wire.StateSize{1: size, 2: size}, meanResultBytes: 16 * gib}
	placements := map[uint32]*wire.GroupPlacement{1: {StoreIds: []uint64{1, 2}}, 2: {StoreIds: []uint64{1}}}
	makeReport := func(shardCount, availableGiB, quotaGiB int64) *wire.StoreReport {
		return &wire.StoreReport{
			Replicas:  []*wire.ReplicaReport{{Group: 1}, {Group: 2}}[:shardCount],
			DiskSpace: &wire.StoreSpace{FreeBytes: (availableGiB + 2) * gib, ReserveBytes: gib, MarginBytes: gib},
			Space:     &wire.StoreSpace{ResultBytes: shardCount * 16 * gib, QuotaBytes: quotaGiB * gib},
		}
	}
	roomy, full, filling := makeReport(1, 100, 0), makeReport(1, 0, 0), makeReport(1, 17, 0)
	for name, test := range map[string]struct {
		leaving, growing, other *wire.StoreReport
		isHeld                  bool
	}{
		"first full disk":               {roomy, filling, roomy, false},
		"second full disk":              {roomy, filling, full, true},
		"full disk that does not grow":  {roomy, roomy, full, false},
		"replacement of a full disk":    {full, filling, full, false},
		"replacement of a store down":   {nil, filling, full, false},
		"quota with room":               {roomy, makeReport(1, 100, 34), roomy, false},
		"one full quota":                {roomy, makeReport(1, 100, 32), makeReport(1, 100, 32), true},
		"quota as full as another":      {nil, makeReport(1, 100, 32), makeReport(2, 100, 32), false},
		"quota smaller than the others": {nil, makeReport(1, 100, 32), makeReport(2, 100, 40), true},
	} {
		reports := map[uint64]*wire.StoreReport{0: test.leaving, 1: test.growing, 2: test.other}
		require.Equal(t, test.isHeld, findMoveShortages(reports, []uint64{1, 2}, placements, sizes) != nil, name)
	}
}

func TestOnlyTheZoneOfALeavingStoreGetsItsChunks(t *testing.T) {
	e := &engine{directory: &wire.StoreDirectory{}, storeID: getStoreID("a1"), report: &wire.StoreReport{ChunkSize: &wire.ChunkSize{DistinctBytes: 1000}}}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "c2"} {
		e.directory.Entries = append(e.directory.Entries, &wire.StoreEntry{Name: name, Zone: name[:1], State: wire.StoreState_STORE_STATE_ACTIVE})
	}
	chunkBytes := e.collectShardSizes(subtract(listActiveIDs(e.directory), []uint64{getStoreID("a2")})).chunkBytes
	require.InDelta(t, 1000, chunkBytes[getStoreID("a1")], 1)
	require.InDelta(t, 500, chunkBytes[getStoreID("b1")], 1)
}
