package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestHomeHostsAreToldOfEachOther(t *testing.T) {
	f := newFixture(2, 4, 15)
	version := f.deploy(1)[0]
	for range 2 {
		homes := f.functions[version.Function].homeHosts
		for _, h := range f.hosts {
			expected := map[*Host]string{homes[0]: homes[1].Member.Address, homes[1]: homes[0].Member.Address}[h.Host]
			require.Equal(t, expected, h.planned[KeyOf(version.Manifest)].GetOtherHomeAddress())
		}
		homes[0].Remove()
		f.hosts = slices.DeleteFunc(f.hosts, func(h *testHost) bool { return h.Host == homes[0] })
		f.advance(0)
	}
}

func TestOnlyCopiesThatReplaceLostOnesAreAwaited(t *testing.T) {
	f := newFixture(1, 4, 15)
	versions := f.deploy(8)
	countLackingHosts := func() (count int) {
		for _, status := range f.DescribeHosts(nil, f.now) {
			count += countIf(status.LacksAwaitedCopies)
		}
		return count
	}
	require.Zero(t, countLackingHosts())

	for index, wiped := range f.hosts {
		isHome := slices.ContainsFunc(f.deployed, func(deployed *function) bool { return slices.Contains(deployed.homeHosts[:], wiped.Host) })
		wiped.Remove()
		f.hosts[index] = f.addHost("cell-0", wiped.Member.Name, 15)
		require.Equal(t, isHome, countLackingHosts() > 0, "before the hosts have their plans")
		f.advance(0)
		require.Equal(t, isHome, countLackingHosts() > 0)
		for _, h := range f.hosts {
			h.hostLoad.SettledCopiesDigest = 0
			for key, entry := range h.plan {
				h.hostLoad.SettledCopiesDigest ^= key * uint64(countIf(entry.IsAwaited))
			}
		}
		require.Zero(t, countLackingHosts())
	}

	for _, version := range versions {
		f.publish(newVersion(version.Function, 1), nil)
	}
	require.Zero(t, countLackingHosts())
}

func TestHomeCopyIsUrgentAfterALossAndNotAfterAJoin(t *testing.T) {
	f := newFixture(1, 4, 0)
	versions := f.deploy(40)
	countCopies := func() (movedCount, urgentCount int) {
		f.advance(0)
		for _, h := range f.hosts {
			for _, entry := range h.plan {
				if !h.isRemoved && !f.cells[0].findVersion(entry.Version).getHolding(h.Host).isStored() {
					movedCount, urgentCount = movedCount+countIf(entry.MayYield), urgentCount+countIf(entry.IsAwaited && !entry.MayYield)
				}
			}
		}
		return movedCount, urgentCount
	}
	storeCopies := func() {
		for _, h := range f.hosts {
			for _, entry := range h.plan {
				h.report(entry.Version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000})
			}
		}
	}
	storeCopies()
	f.hosts[0].Remove()
	movedCount, urgentCount := countCopies()
	require.Zero(t, movedCount)
	require.Positive(t, urgentCount)
	storeCopies()

	fleet := []CellSize{{Name: "cell-0", HostCount: fleetTurnCount + 1, IsActive: true}, {Name: "cell-1", HostCount: fleetTurnCount + 1, IsActive: true}}
	f.SetFleet(fleet)
	for index := range 37 {
		f.hosts = append(f.hosts, f.addHost(fleet[index/20].Name, fmt.Sprint("joined-", index), 0))
		f.advance(0)
	}
	movedCount, urgentCount = countCopies()
	require.Greater(t, movedCount, len(versions))
	require.Zero(t, urgentCount)

	f.SetFleet(fleet[:1])
	f.advance(0)
	_, urgentCount = countCopies()
	require.Positive(t, urgentCount, "a cell is lost")
}

func TestRestartedHostIsNotPausedForGoodBySurgesThatFollowEachOther(t *testing.T) {
	for _, hostCount := range []int{3, 2 * fleetTurnCount} {
		f := newFixture(1, hostCount, 0)
		versions := f.deploy(4 * hostCount)
		f.storeEverything()
		f.hosts[0].Remove()
		f.advance(0)
		f.storeEverything()
		restarted := f.addHost("cell-0", "host-0", 0)
		f.hosts[0] = restarted
		for index := 0; ; index++ {
			f.setDemands(versions[index:], 1000)
			isUrgent := slices.ContainsFunc(slices.Collect(maps.Values(restarted.plan)), func(entry *wire.PlanEntry) bool {
				return entry.Level == stored && entry.IsAwaited && !entry.MayYield
			})
			if isUrgent || !restarted.pausedUntil.After(f.now.Add(time.Millisecond)) {
				break
			}
			require.Greater(t, hostCount, fleetTurnCount, "a small fleet does not wait at all")
			require.LessOrEqual(t, time.Duration(index)*5*time.Second, maxSurgePause)
			f.now = f.now.Add(5 * time.Second)
		}
	}
}
