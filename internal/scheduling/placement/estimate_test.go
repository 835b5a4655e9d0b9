package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestHostsAreRankedByWhatTheyHold(t *testing.T) {
	const open = wire.VersionState_VERSION_STATE_OPEN
	states := []*wire.VersionReport{
		{},
		{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000},
		{State: open, StoredPermille: 1000},
		newFilledReport(),
		{State: open, StoredPermille: 1000, InstalledPermille: 1000, IdleCount: 1},
	}
	f := newFixture(1, len(states), 1)
	version := f.deploy(1)[0]
	for index, state := range states {
		f.hosts[index].report(version, state)
		for h, isRestore := range ChooseHosts(f.cells[0].GetVersion(version), f.hosts, func(*testHost) bool { return true }, nil, f.now) {
			require.True(t, index == 0 || h == f.hosts[index], "state %d", index)
			require.Equal(t, state.IdleCount == 0, isRestore)
			h.ReleasePending(f.cells[0].GetVersion(version), isRestore)
			break
		}
		f.now = f.now.Add(time.Second)
	}
}

func TestUnreportedPlacementsSpillFromTheOnlyCopy(t *testing.T) {
	f := newFixture(1, 20, 1)
	version := f.deploy(1)[0]
	f.hosts[0].report(version, newFilledReport())
	counts := f.place(version, 40)
	require.Greater(t, counts[f.hosts[0]], 5)
	require.Less(t, counts[f.hosts[0]], 20)
}

func TestStartsLeaveACopyWhoseRunsWaitForPages(t *testing.T) {
	for name, isRestoring := range map[string]bool{"before the handler": true, "in the handler": false} {
		f := newFixture(1, 2, 1)
		version := f.deploy(1)[0]
		state := &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 1000}
		f.hosts[0].report(version, state)
		if isRestoring {
			f.hosts[0].hostLoad.RestoringCount = 20
		} else {
			state.Usage = &wire.VersionUsage{StallUs: 2_000_000}
		}
		f.hosts[0].report(version, state)
		require.Contains(t, f.place(version, 1), f.hosts[1], name)
	}
}

func TestRunsThatAwaitTheVersionDrawNoMoreStarts(t *testing.T) {
	countStarts := func(awaitedByReport ...bool) int {
		f := newFixture(1, 2, 1)
		version := f.deploy(1)[0]
		for _, isAwaited := range awaitedByReport {
			for index, h := range f.hosts {
				h.report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, Usage: &wire.VersionUsage{RunCount: uint64(64 * index), IsAwaited: isAwaited}})
			}
		}
		return f.place(version, 40)[f.hosts[1]]
	}
	require.Greater(t, countStarts(false), 23)
	require.InDelta(t, 20, countStarts(true), 1)
	require.InDelta(t, 20, countStarts(false, true), 1, "the runs began before the version was awaited")
}

func TestSmallBatchOpensOneHost(t *testing.T) {
	f := newFixture(1, 20, 0)
	version := f.deploy(1)[0]
	f.hosts[0].report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 1000})
	require.Len(t, f.place(version, 4), 1)
}

func TestOnlyACPUBoundHandlerLeavesItsIdleSandboxOnABusyHost(t *testing.T) {
	for cpuTime, expectedIndex := range map[time.Duration]int{time.Millisecond: 0, 100 * time.Millisecond: 1} {
		f := newFixture(1, 2, 1)
		version := f.deploy(1)[0]
		f.hosts[0].hostLoad.CpuLoad = 4
		state := newFilledReport()
		state.IdleCount, state.Usage = 1, &wire.VersionUsage{EndedCount: 100, CpuUs: 100 * uint64(cpuTime.Microseconds())}
		f.hosts[0].report(version, state)
		f.hosts[1].report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000})
		f.now = f.now.Add(time.Second)
		require.Contains(t, f.place(version, 1), f.hosts[expectedIndex], "a handler of %s", cpuTime)
	}
}

func TestCostlyFirstRunKeepsAnInvocationWithItsWarmSandbox(t *testing.T) {
	for firstRunTime, isReused := range map[time.Duration]bool{5 * time.Millisecond: false, 200 * time.Millisecond: true} {
		f := newFixture(1, 2, 1)
		version, state := f.deploy(1)[0], newFilledReport()
		f.hosts[1].report(version, newFilledReport())
		state.IdleCount, state.Usage = 1, &wire.VersionUsage{EndedCount: 1000, CpuUs: 5_000_000, FirstRunCount: 32, FirstRunCpuUs: uint64(32 * firstRunTime.Microseconds())}
		f.hosts[0].hostLoad.CpuLoad = 3 * float32(max(1, f.hosts[0].hostLoad.CoreCount))
		for range 2 {
			f.hosts[0].report(version, state)
			f.now = f.now.Add(10 * time.Second)
		}
		require.Equal(t, isReused, f.place(version, 1)[f.hosts[0]] == 1, firstRunTime)
	}
}

func TestFirstRunTimeIsKnownOnlyWhileRunsAreShort(t *testing.T) {
	f := newFixture(1, 1, 1)
	version := f.deploy(1)[0]
	getTime := func(shortRunCount uint64) time.Duration {
		state := newFilledReport()
		state.Usage = &wire.VersionUsage{EndedCount: 2, FirstRunCount: 2, FirstRunCpuUs: 125_000, ShortRunCount: shortRunCount}
		f.hosts[0].report(version, state)
		return f.cells[0].GetVersion(version).GetFirstRunCPUTime(f.now)
	}
	require.Zero(t, getTime(0))
	require.InDelta(t, 62_500*time.Microsecond, getTime(1), 1000)
	f.now = f.now.Add(shortRunLifetime)
	require.Zero(t, getTime(1))
}

func TestStartsAvoidAHostWithAStartQueue(t *testing.T) {
	f := newFixture(1, 2, 1)
	version := f.deploy(1)[0]
	f.hosts[0].hostLoad.StartQueues = []*wire.StartQueue{{VersionKey: KeyOf(version.Manifest), Length: 8, Limit: 8}}
	for _, h := range f.hosts {
		h.report(version, newFilledReport())
	}
	require.Equal(t, 3, f.place(version, 3)[f.hosts[1]])
}

func TestStartsFollowTheCoreCounts(t *testing.T) {
	f := newFixture(1, 2, 1)
	version := f.deploy(1)[0]
	f.hosts[1].hostLoad.CoreCount = 8
	for _, h := range f.hosts {
		h.report(version, newFilledReport())
	}
	require.InDelta(t, 10, f.place(version, 50)[f.hosts[0]], 3)
}

func TestStallIsLearnedFromHostsThatLackTheVersion(t *testing.T) {
	f := newFixture(1, 50, 1)
	version := f.deploy(1)[0]
	getStall := func() float64 { return f.getCosts(f.functions[version.Function], version).stall }
	for _, h := range f.hosts {
		h.report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, Usage: &wire.VersionUsage{RunCount: 1, StallUs: 20_000}})
	}
	require.Greater(t, getStall(), 0.2, "the runs may still be waiting")
	f.now = f.now.Add(time.Minute)
	for _, h := range f.hosts {
		h.report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, Usage: &wire.VersionUsage{RunCount: 1, StallUs: 20_000}})
	}
	require.InDelta(t, 0.02, getStall(), 0.003)
	state := newFilledReport()
	f.hosts[0].report(version, state)
	state.Usage = &wire.VersionUsage{RunCount: 10_000, StallUs: 10_000_000}
	f.hosts[0].report(version, state)
	require.InDelta(t, 0.02, getStall(), 0.003)
}

func TestHostThatLacksAVersionIsToldOfPeers(t *testing.T) {
	f := newFixture(1, 3, 1)
	version := f.deploy(1)[0]
	f.hosts[0].report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, Usage: &wire.VersionUsage{RunCount: 1}})
	require.Equal(t, []string{"host-0"}, f.hosts[1].ListPeers(f.cells[0].GetVersion(version)))
	require.Empty(t, f.hosts[0].ListPeers(f.cells[0].GetVersion(version)))
	f.hosts[1].report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000})
	require.Len(t, f.hosts[1].ListPeers(f.cells[0].GetVersion(version)), 1, "faults on the disk are in series too")
	f.hosts[1].report(version, newFilledReport())
	require.Empty(t, f.hosts[1].ListPeers(f.cells[0].GetVersion(version)))
}

// The function has had short runs, and those of its surge hold their sandboxes.
func TestHostThatHasFinishedItsFillIsNotChargedForEarlierStalls(t *testing.T) {
	f := newFixture(1, 2, 0)
	version := f.deploy(1)[0]
	for index, usage := range []*wire.VersionUsage{{RunCount: 10, StallUs: 20_000_000}, {RunCount: 11, EndedCount: 1, ShortRunCount: 1}} {
		state := newFilledReport()
		state.BusyCount, state.Usage = 10, usage
		f.hosts[index].report(version, state)
	}
	f.now = f.now.Add(time.Second)
	require.InDelta(t, 5, f.place(version, 10)[f.hosts[0]], 1)
}

func TestSearchStaysOnABusyCopyWhereALookupLeavesIt(t *testing.T) {
	for _, wasAwaited := range []bool{false, true} {
		f := newFixture(1, 2, 0)
		version, state := f.deploy(1)[0], newFilledReport()
		state.Usage = &wire.VersionUsage{EndedCount: 100, CpuUs: 5_000_000, IsAwaited: wasAwaited}
		f.hosts[0].hostLoad.CpuLoad = 3
		f.hosts[0].report(version, state)
		f.hosts[1].report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 900, InstalledPermille: 900})
		f.now = f.now.Add(time.Minute)
		require.Equal(t, wasAwaited, f.place(version, 1)[f.hosts[0]] == 1)
	}
}

func TestSearchWaitsForAnInstallationAndOpensNoHostOfAnotherSet(t *testing.T) {
	f := newFixture(1, 2, 0)
	versions := f.deploy(2)
	f.setDemands(versions, 1000, 1000)
	f.finishFills()
	installing := f.listHosts(versions[0], resident)[0]
	installing.report(versions[0], &wire.VersionReport{
		State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 1000, BusyCount: 30, Usage: &wire.VersionUsage{IsAwaited: true},
	})
	require.Equal(t, 1, f.place(versions[0], 1)[installing])
}

func TestRareVersionStartsWhereItIsStoredAlthoughASetHasThatHost(t *testing.T) {
	f := newFixture(1, 60, 0)
	versions := f.deploy(2)
	f.setDemands(versions, 6)
	holder := f.listHosts(versions[0], resident)[0]
	versions[1].StoredBytes = 35 << 20
	holder.hostLoad.CpuLoad = 1
	holder.report(versions[1], &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000})
	f.now = f.now.Add(time.Second)
	require.Contains(t, f.place(versions[1], 1), holder)
}

func TestCellIsWarmestOnlyWhileItHasACopyToSpare(t *testing.T) {
	f := newFixture(1, 4, 0)
	versions := f.deploy(1)
	getWarmth := func() wire.Warmth {
		f.now = f.now.Add(10 * time.Second)
		f.setDemands(versions, 200)
		f.cells[0].TakeWarmthChanges()
		return f.cells[0].ListWarmth()[KeyOf(versions[0].Manifest)]
	}
	require.Equal(t, wire.Warmth_WARMTH_COLD, getWarmth(), "the set has only opened the version")
	h := f.hosts[0]
	h.report(versions[0], &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 1000})
	require.Equal(t, wire.Warmth_WARMTH_CACHED, getWarmth())
	h.report(versions[0], newFilledReport())
	require.Equal(t, wire.Warmth_WARMTH_USED, getWarmth())
	for _, load := range []*wire.HostLoad{{CoreCount: 2, BusyCount: 100}, {CoreCount: 2, CpuLoad: 6}, {CoreCount: 2, StolenShare: 0.6}} {
		h.ApplyReport(&wire.HostReport{Load: load}, f.now)
		require.Equal(t, wire.Warmth_WARMTH_CACHED, getWarmth(), "%v", load)
		h.ApplyReport(&wire.HostReport{Load: h.hostLoad}, f.now)
		require.Equal(t, wire.Warmth_WARMTH_USED, getWarmth())
	}
}

func BenchmarkChooseHosts(b *testing.B) {
	const batchSize = 16
	f := newFixture(1, 64, 1)
	version := f.deploy(1)[0]
	for _, h := range f.hosts {
		h.report(version, newFilledReport())
	}
	v := f.cells[0].GetVersion(version)
	for b.Loop() {
		count := 0
		f.now = f.now.Add(time.Millisecond)
		for h, isRestore := range ChooseHosts(v, f.hosts, func(*testHost) bool { return true }, nil, f.now) {
			h.ReleasePending(v, isRestore)
			if count++; count == batchSize {
				break
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/choice")
}
