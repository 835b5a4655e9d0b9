package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// newSharedFixture returns one cell of eight-core machines with ten hosts of 256 slots each.
func newSharedFixture(machineCount int) *fixture {
	const hostsPerMachine = 10
	f := newFixture(1, 0, 0)
	f.SetFleet([]CellSize{{Name: "cell-0", HostCount: machineCount * hostsPerMachine, IsActive: true}})
	var members []*wire.Member
	for index := range machineCount * hostsPerMachine {
		member := &wire.Member{Name: fmt.Sprint("host-", index), Address: fmt.Sprintf("10.0.0.%d:%d", index/hostsPerMachine, 7000+index), Slots: 256}
		members, f.hosts = append(members, member), append(f.hosts, f.addMember("cell-0", member, &wire.HostLoad{CoreCount: 8, MachineCoreCount: 8, ResidencyBytes: 4 << 30}))
	}
	f.SetHosts(members)
	return f
}

func (f *fixture) countReplicasByMachine(version *wire.Version) map[*machine]int {
	counts := make(map[*machine]int)
	for _, h := range f.listHosts(version, resident) {
		counts[h.machine]++
	}
	return counts
}

func TestSetTakesFewHostsOfEachMachineUntilItNeedsTheirSlots(t *testing.T) {
	f := newSharedFixture(6)
	versions := f.deploy(1)
	for _, test := range []struct {
		demand        float32
		expectedCount int
	}{{200, 3}, {1500, 3}, {3072, 6}, {6000, 10}} {
		f.setDemands(versions, test.demand)
		counts := f.countReplicasByMachine(versions[0])
		require.Len(t, counts, 6)
		for _, count := range counts {
			require.InDelta(t, test.expectedCount, count, 1, "at a demand of %v", test.demand)
		}
	}
}

func TestSetTakesEveryHostThatHasCoresOfItsOwn(t *testing.T) {
	f := newSharedFixture(2)
	for _, h := range f.hosts {
		h.hostLoad.CoreCount, h.hostLoad.MachineCoreCount = 2, 20
	}
	versions := f.deploy(1)
	f.setDemands(versions, 200)
	require.GreaterOrEqual(t, len(f.listHosts(versions[0], resident)), 19)
}

func TestSetAndStartsAvoidAMachineWhileItsTimeIsStolen(t *testing.T) {
	f := newSharedFixture(6)
	versions := f.deploy(1)
	setStolenShare := func(share float32) {
		for _, h := range f.hosts[:10] {
			h.hostLoad.StolenShare = share
			h.ApplyReport(&wire.HostReport{Load: h.hostLoad}, f.now)
		}
	}
	countStarts := func() (count int) {
		for h, placedCount := range f.place(versions[0], 60) {
			count += placedCount * countIf(h.machine == f.hosts[0].machine)
		}
		return count
	}
	setStolenShare(0.55)
	f.setDemands(versions, 200)
	require.Zero(t, f.countReplicasByMachine(versions[0])[f.hosts[0].machine])
	for _, h := range f.hosts {
		h.report(versions[0], newFilledReport())
	}
	require.Zero(t, countStarts())
	setStolenShare(0)
	require.GreaterOrEqual(t, countStarts(), 10)
}

func TestStartsAvoidAHostWhoseOpeningOthersOvertake(t *testing.T) {
	f := newFixture(1, 3, 0)
	versions := f.deploy(3)
	loading, open := wire.VersionState_VERSION_STATE_LOADING, wire.VersionState_VERSION_STATE_OPEN
	slow := f.hosts[0]
	isChosen := func(version *wire.Version) bool {
		v := f.cells[0].GetVersion(version)
		for h, isRestore := range ChooseHosts(v, f.hosts, func(*testHost) bool { return true }, nil, f.now) {
			h.ReleasePending(v, isRestore)
			h.ApplyReport(&wire.HostReport{Load: h.hostLoad}, f.now)
			return h == slow
		}
		return false
	}
	slow.report(versions[0], &wire.VersionReport{State: loading})
	f.now = f.now.Add(5 * time.Second)
	require.True(t, isChosen(versions[0]), "nothing shows that another host would be faster")

	f.hosts[1].report(versions[1], &wire.VersionReport{State: loading})
	f.hosts[1].report(versions[1], &wire.VersionReport{State: open})
	require.False(t, isChosen(versions[0]))
	slow.report(versions[0], &wire.VersionReport{State: open})
	require.False(t, isChosen(versions[0]), "its faults will be as slow")
	f.now = f.now.Add(time.Minute)
	require.True(t, isChosen(versions[0]))
}
