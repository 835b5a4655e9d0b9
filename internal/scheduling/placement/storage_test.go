package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestCurrentVersionsAreStoredEverywhereAndOthersReleased(t *testing.T) {
	f := newFixture(2, 5, 3)
	versions := f.deploy(3)
	next := f.publish(newVersion(versions[0].Function, 1), nil)
	f.UpdateFunctions(&wire.FunctionUpdate{Functions: []*wire.FunctionState{{Name: versions[1].Function}}})
	f.advance(0)
	for version, expectedCount := range map[*wire.Version]int{versions[0]: 0, versions[1]: 0, versions[2]: 10, next: 10} {
		require.Len(t, f.listHosts(version, stored), expectedCount)
	}
}

func TestFunctionThatHasSurgedComesFirstAndEveryVersionKeepsItsHomeCopies(t *testing.T) {
	f := newFixture(2, 50, 15)
	versions := f.deploy(100)
	require.InDelta(t, 15, len(f.listHosts(versions[0], stored)), 10)
	successor := f.publish(newVersion(versions[0].Function, 1), &wire.DemandHistory{PeakDemand: 1000})
	f.advance(0)
	require.Len(t, f.listHosts(successor, stored), 100)
	for _, version := range versions[1:] {
		require.GreaterOrEqual(t, len(f.listHosts(version, stored)), homeCopyCount)
	}
	for _, h := range f.hosts {
		require.Len(t, h.plan, 15)
	}
}

func TestHomeCopiesAreInTwoZones(t *testing.T) {
	f := newFixture(6, 4, 0)
	versions, fleet, zones := f.deploy(50), slices.Clone(f.fleet), map[string]string{}
	for index := range fleet {
		fleet[index].Zone = fmt.Sprint("zone-", index/2)
		zones[fleet[index].Name] = fleet[index].Zone
	}
	for _, cells := range [][]CellSize{fleet, fleet[2:]} { // The second has lost a zone.
		f.SetFleet(cells)
		f.advance(0)
		for _, version := range versions {
			hosts := f.listHosts(version, stored)
			require.Len(t, hosts, homeCopyCount)
			require.NotEqual(t, zones[hosts[0].cell.name], zones[hosts[1].cell.name])
		}
	}
}

func TestDeployAndHostFailureMoveFewCopies(t *testing.T) {
	f := newFixture(1, 50, 15)
	f.deploy(100)
	previousCount := f.countEntries()
	f.publish(newVersion("new", 0), nil)
	f.hosts[0].Remove()
	f.advance(0)
	require.Less(t, f.countEntries()-previousCount, 50)
}

func TestVersionWithoutPreseedingGetsOnlyHomeCopiesAfterItHasRun(t *testing.T) {
	f := newFixture(1, 10, 10)
	version := newVersion("lazy", 0)
	version.Config = &wire.FunctionConfig{NoPreseed: true}
	f.publish(version, &wire.DemandHistory{PeakDemand: 1000, RunVersionKey: 1})
	f.setDemands([]*wire.Version{version}, 1)
	f.advance(settlingTime)
	require.Empty(t, f.listHosts(version, stored))
	f.publish(version, f.ListHistory(f.now)[version.Function])
	f.advance(0)
	require.Len(t, f.listHosts(version, stored), homeCopyCount)
}

func TestPeakIsRecordedOnceAfterTheSurge(t *testing.T) {
	f := newFixture(1, 1, 1)
	versions := f.deploy(1)
	f.setDemands(versions, 500)
	require.Empty(t, f.ListHistory(f.now))
	f.setDemands(versions)
	f.advance(settlingTime)
	history := f.ListHistory(f.now)[versions[0].Function]
	require.EqualValues(t, 500, history.GetPeakDemand())
	f.publish(versions[0], history)
	f.setDemands(versions, 600)
	f.advance(time.Hour)
	require.Empty(t, f.ListHistory(f.now))
}

func TestOnlyAnActivePlannerThatKnowsTheFunctionsCommandsHosts(t *testing.T) {
	f := &fixture{Planner: NewPlanner(Options{})}
	fleet := []CellSize{{Name: "cell", HostCount: 1, IsActive: true}}
	f.SetFleet(fleet)
	h := f.addHost("cell", "host", 1)
	f.Step(f.now)
	require.Zero(t, h.entryCount)

	f.SetFleet([]CellSize{{Name: "cell", HostCount: 1}})
	f.UpdateFunctions(&wire.FunctionUpdate{IsComplete: true})
	f.deploy(1)
	require.Zero(t, h.entryCount)
	f.SetFleet(fleet)
	f.advance(0)
	require.Len(t, h.plan, 1)
}

func TestStoringPausesInEveryCellUntilASurgeHasBecomeSteady(t *testing.T) {
	f := newFixture(100, 4, 10)
	versions := f.deploy(2)
	countPaused := func() (count int) {
		for _, h := range f.hosts {
			count += countIf(h.pausedUntil.After(f.now))
		}
		return count
	}
	f.setDemands(versions, 6)
	require.Zero(t, countPaused())
	f.setDemands(versions, 6, 20)
	require.Equal(t, len(f.hosts), countPaused())
	f.finishFills()
	f.advance(settlingTime / 2)
	require.Equal(t, len(f.hosts), countPaused())
	f.advance(settlingTime)
	require.Zero(t, countPaused())
}

func TestSurgeDoesNotWaitForANewPlannersStoragePlans(t *testing.T) {
	f := newFixture(1, 64, 10)
	versions := f.deploy(6000)
	f.setDemands(versions, 1000)
	f.finishFills()
	f.SetFleet([]CellSize{{Name: "cell-0", HostCount: 64}})
	f.SetFleet([]CellSize{{Name: "cell-0", HostCount: 64, IsActive: true}})
	for _, h := range f.hosts {
		clear(h.plan)
	}
	f.Step(f.now)
	require.Greater(t, len(f.listHosts(versions[0], resident)), 60)
}

func TestStagedVersionIsStoredWithTheCurrentOneUntilItIsDropped(t *testing.T) {
	f := newFixture(2, 5, 3)
	current := f.deploy(1)[0]
	staged := newVersion(current.Function, 1)
	for _, others := range [][]*wire.Version{{staged}, nil} {
		f.UpdateFunctions(&wire.FunctionUpdate{Functions: []*wire.FunctionState{{Name: current.Function, Version: current, OtherVersions: others}}})
		f.advance(0)
		require.Len(t, f.listHosts(current, stored), 10)
		require.Len(t, f.listHosts(staged, stored), 10*len(others))
	}
}

func TestHostThatAsksGetsItsWholePlanAgain(t *testing.T) {
	f := newFixture(1, 2, 3)
	f.deploy(3)
	h, former := f.hosts[0], newVersion("former", 0)
	expected := maps.Clone(h.plan)
	h.Send(&wire.HostCommands{Plan: []*wire.PlanEntry{{}, {Version: former, Level: stored}}})
	h.ApplyReport(&wire.HostReport{Load: h.hostLoad, NeedsPlan: true}, f.now)
	f.advance(0)
	require.Equal(t, expected, h.plan)
}

func (f *fixture) listFunctions() *wire.FunctionUpdate {
	update := &wire.FunctionUpdate{IsComplete: true}
	for _, deployed := range f.deployed {
		update.Functions = append(update.Functions, &wire.FunctionState{Name: deployed.name, Version: proto.CloneOf(deployed.version), History: deployed.history})
	}
	return update
}

func TestNewLeaderOfTheCatalogCausesNoPlanning(t *testing.T) {
	f := newFixture(1, 4, 3)
	f.deploy(10)
	f.UpdateFunctions(f.listFunctions())
	require.Zero(t, len(f.staleHosts))
}

func TestPlanIsTheBeginningOfTheHostsOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(1, 1, 0)
		f.SetFleet([]CellSize{{Name: "cell-0", HostCount: 1, IsActive: true}, {Name: "other", HostCount: 64}})
		h, random := f.hosts[0], rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		h.hostLoad.PlanBytes = testStoredBytes * rapid.Uint64Range(0, 150).Draw(t, "diskVersionCount")
		for index := range rapid.IntRange(1, 600).Draw(t, "functionCount") {
			version := newVersion(fmt.Sprint(random.Uint64(), index), 0)
			version.StoredBytes = random.Uint64N(testStoredBytes)
			f.publish(version, &wire.DemandHistory{PeakDemand: uint32(random.IntN(10_000) * countIf(random.IntN(20) == 0))})
		}
		f.advance(0)
		actual := h.stored
		h.selectStored(h.listStorageCandidates(1))
		require.True(t, maps.Equal(h.stored, actual))
	})
}

// BenchmarkLockTime has a scheduler of a fleet with 6,000 versions on 32 cells of 64 hosts, of which half report to it.
func BenchmarkLockTime(b *testing.B) {
	f := newFixture(16, 64, 36)
	fleet := slices.Clone(f.fleet)
	for index := range 16 {
		fleet[index].IsActive = index%2 == 0
		fleet = append(fleet, CellSize{Name: fmt.Sprint("other-", index), HostCount: 64})
	}
	for index := range fleet {
		fleet[index].Zone = fmt.Sprint("zone-", index%3)
	}
	f.SetFleet(fleet)
	f.deploy(6000)
	b.Run("new_catalog_leader", func(b *testing.B) {
		update := f.listFunctions()
		for b.Loop() {
			f.UpdateFunctions(update)
		}
	})
	b.Run("cell_doubles", func(b *testing.B) {
		for b.Loop() {
			fleet = slices.Clone(fleet)
			fleet[31].HostCount = 96 - fleet[31].HostCount
			f.SetFleet(fleet)
		}
	})
	b.Run("plans_of_a_cell", func(b *testing.B) {
		f.advance(0)
		for b.Loop() {
			for _, h := range f.cells[0].hosts {
				h.markStale()
			}
			for len(f.staleHosts) > 0 {
				f.Step(f.now)
			}
		}
	})
}
