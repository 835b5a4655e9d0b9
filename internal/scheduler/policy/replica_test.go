package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

// reportDemand applies a placer's report with the running sandboxes of each version, and runs the plan.
func (f *fixture) reportDemand(busyCounts map[*wire.Version]uint32) {
	demand := &wire.FleetDemand{Slots: uint32(f.cell.slots)}
	for version, busyCount := range busyCounts {
		demand.Functions = append(demand.Functions, &wire.FunctionDemand{Function: version.Function, BusyCount: busyCount, Version: version})
	}
	f.cell.ApplyDemand(demand, f.now)
	f.advance(minPlanInterval)
}

// listFilling returns the hosts that have been sent a fill of version.
func (f *fixture) listFilling(version *wire.Version) []*testHost {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(h *testHost) bool {
		return !slices.ContainsFunc(h.prefetches, func(p *wire.Prefetch) bool { return p.Fill && p.Version == version })
	})
}

// answerPrefetches reports every prefetch so far as done, with storedPermille of each fill.
func (h *testHost) answerPrefetches(storedPermille uint32) {
	for _, prefetch := range h.prefetches {
		if prefetch.Fill {
			h.storedPermille[string(prefetch.Version.Manifest)] = storedPermille
		}
		h.fixture.cell.ApplyReport(h.session, &wire.HostReport{
			Load:            &wire.HostLoad{BusyCount: uint32(len(h.running)), ResidencyBytes: h.residencyBytes},
			Versions:        []*wire.VersionReport{h.describe(prefetch.Version)},
			PrefetchResults: []*wire.PrefetchResult{{Id: prefetch.Id, Succeeded: true}},
		}, h.fixture.now)
	}
}

func (f *fixture) finishFills() {
	for _, h := range f.hosts {
		h.answerPrefetches(1000)
	}
}

func TestSetIsCappedAtTheSurgeAndSharedInProportion(t *testing.T) {
	a, b := newTestVersion("a"), newTestVersion("b")
	f := newFixture(64, 200)
	f.reportDemand(map[*wire.Version]uint32{a: 10})
	require.Len(t, f.listFilling(a), 10)

	f.reportDemand(map[*wire.Version]uint32{a: 300, b: 100})
	require.Len(t, f.listFilling(a), 48)
	require.Len(t, f.listFilling(b), 16)
	require.EqualValues(t, 64, f.cell.Counters.DeliveredAhead, "each host fills one version")
}

func TestQuotaBelowOneHostIsMetInThatShareOfTheCells(t *testing.T) {
	a := newTestVersion("a")
	countFilledCells := func(busyCount uint32) (count int) {
		const cellCount = 200
		for index := range cellCount {
			f := newFixture(4, 250)
			f.cell.name = fmt.Sprint("cell-", index)
			demand := &wire.FunctionDemand{Function: "a", BusyCount: busyCount, Version: a}
			f.cell.ApplyDemand(&wire.FleetDemand{Slots: cellCount * 1000, Functions: []*wire.FunctionDemand{demand}}, f.now)
			f.advance(minPlanInterval)
			count += len(f.listFilling(a))
		}
		return count
	}
	require.InDelta(t, 80, countFilledCells(100), 15)
	require.Zero(t, countFilledCells(2), "the cell where it runs is enough")
}

func TestSurgeFromSilenceLoadsWorkingSetsBeforeItFills(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(4, 200)
	f.cell.ApplyDemand(&wire.FleetDemand{Functions: []*wire.FunctionDemand{{Function: "a", StartRate: 20, Version: a}}}, f.now)
	for range surgeFillDelay / minPlanInterval {
		require.Empty(t, f.listFilling(a))
		require.True(t, f.cell.NeedsTick())
		f.advance(minPlanInterval)
		require.NotEmpty(t, f.hosts[3].prefetches)
	}
	require.Len(t, f.listFilling(a), 4)
}

func TestNoiseInDemandCausesNoFill(t *testing.T) {
	a, b, f := newTestVersion("a"), newTestVersion("b"), newFixture(64, 200)
	f.reportDemand(map[*wire.Version]uint32{a: 100, b: 100})
	f.finishFills()
	for second := range uint32(300) {
		noise := second * 7 % 25
		f.reportDemand(map[*wire.Version]uint32{a: 88 + noise, b: 112 - noise})
		f.finishFills()
		f.advance(time.Second)
	}
	require.EqualValues(t, 64, f.cell.Counters.DeliveredAhead)
	require.InDelta(t, 300*time.Second/fillRepeatInterval, len(f.hosts[0].prefetches), 1, "the command is repeated")
}

func TestNewDemandTakesHostsFromASetWithASurplus(t *testing.T) {
	a, b, f := newTestVersion("a"), newTestVersion("b"), newFixture(40, 200)
	f.reportDemand(map[*wire.Version]uint32{a: 1000})
	f.finishFills()
	f.reportDemand(map[*wire.Version]uint32{a: 1000, b: 1000})
	f.finishFills()
	require.InDelta(t, 20, len(f.listFilling(b)), 3)
	for range 100 {
		f.place(a)
	}
	for _, h := range f.listFilling(b) {
		require.Empty(t, h.running, "a host that has left a set keeps its slots for the new one")
	}
}

func TestSetShrinksSlowlyAndEnds(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(40, 200)
	f.reportDemand(map[*wire.Version]uint32{a: 40})
	for range shrinkDelay / time.Second {
		require.Len(t, f.cell.sets["a"].replicas, 40)
		f.advance(time.Second)
		f.reportDemand(map[*wire.Version]uint32{a: 10})
	}
	require.Len(t, f.cell.sets["a"].replicas, 10)

	f.advance(2 * shrinkDelay)
	f.cell.RemoveInactive(f.now)
	f.advance(0)
	require.Empty(t, f.cell.sets)
}

func TestLostAndFailedReplicasAreReplaced(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(10, 200)
	f.reportDemand(map[*wire.Version]uint32{a: 5})
	members := f.listFilling(a)
	f.cell.RemoveHost(members[0].session, f.now)
	f.cell.SetDraining(members[1].session, true)
	f.cell.ApplyReport(members[2].session, &wire.HostReport{PrefetchResults: []*wire.PrefetchResult{{Id: members[2].prefetches[0].Id}}}, f.now)
	f.reportDemand(map[*wire.Version]uint32{a: 5})
	require.Len(t, f.listFilling(a), 8)
}

func TestReplicaThatDropsItsVersionIsFilledAgain(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(1, 200)
	f.reportDemand(map[*wire.Version]uint32{a: 5})
	f.finishFills()
	f.hosts[0].report(nil, &wire.VersionReport{Key: KeyOf(a.Manifest)})
	f.advance(prefetchBackoff)
	f.reportDemand(map[*wire.Version]uint32{a: 5})
	require.Len(t, f.hosts[0].prefetches, 2)
}

func TestNewSchedulerAdoptsTheResidentHosts(t *testing.T) {
	a, b, f := newTestVersion("a"), newTestVersion("b"), newFixture(8, 200)
	for index, h := range f.hosts {
		version := []*wire.Version{a, b}[index%2]
		h.storedPermille[string(version.Manifest)] = 1000
		h.report(nil, h.describe(version))
	}
	f.reportDemand(map[*wire.Version]uint32{a: 100, b: 100})
	require.Equal(t, []*testHost{f.hosts[0], f.hosts[2], f.hosts[4], f.hosts[6]}, f.listFilling(a))
	require.Len(t, f.listFilling(b), 4)
}

func TestSetsStayWithinResidencyBytes(t *testing.T) {
	f, demand := newFixture(1, 200), make(map[*wire.Version]uint32)
	f.hosts[0].residencyBytes = 1 << 30
	f.hosts[0].report(nil)
	for _, name := range []string{"a", "b", "c"} {
		demand[newTestVersion(name)] = 10
		f.place(newTestVersion(name))
	}
	f.reportDemand(demand)
	require.Len(t, f.hosts[0].prefetches, 2)
	require.NotNil(t, f.place(newTestVersion("c")).Placement)
}

func TestResidentHostsFillUpBeforeAnotherIsOpened(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(10, 20)
	for _, h := range f.hosts[:2] {
		h.storedPermille[string(a.Manifest)] = 1000
		h.report(nil, h.describe(a))
	}
	for range 41 {
		require.NotNil(t, f.place(a).Placement)
		f.advance(10 * time.Millisecond)
	}
	require.Len(t, f.hosts[0].running, 20)
	require.Len(t, f.hosts[1].running, 20)
}

func TestStartsLeaveAResidentHostOnlyIfItLacksTheCPU(t *testing.T) {
	for interval, expectedHostCount := range map[time.Duration]int{startCPUTime / defaultCoreCount: 1, time.Millisecond: 4} {
		a, f := newTestVersion("a"), newFixture(4, 1000)
		f.hosts[0].storedPermille[string(a.Manifest)] = 1000
		f.hosts[0].report(nil, f.hosts[0].describe(a))
		epochs := make(map[uint64]bool)
		for range 200 {
			epochs[f.place(a).Placement.HostEpoch] = true
			f.advance(interval)
		}
		require.Len(t, epochs, expectedHostCount)
	}
}

func TestCrowdedSetGrowsBeforeItIsFull(t *testing.T) {
	a, b, f := newTestVersion("a"), newTestVersion("b"), newFixture(4, 50)
	f.reportDemand(map[*wire.Version]uint32{a: 100, b: 100})
	f.finishFills()
	for range 85 {
		f.place(a)
		f.advance(10 * time.Millisecond)
	}
	f.reportDemand(map[*wire.Version]uint32{a: 100, b: 100})
	require.Len(t, f.listFilling(a), 3)
}

func TestSparseVersionStaysOnOneHostOutsideTheSets(t *testing.T) {
	hot, sparse, f := newTestVersion("hot"), newTestVersion("sparse"), newFixture(6, 200)
	f.reportDemand(map[*wire.Version]uint32{hot: 5})
	for range 4 {
		f.place(sparse)
		f.advance(time.Second)
	}
	outside := slices.IndexFunc(f.hosts, func(h *testHost) bool { return len(h.prefetches) == 0 })
	require.Len(t, f.hosts[outside].running, 4)
	require.Equal(t, wire.Warmth_WARMTH_USED, f.cell.TakeSummary(f.now).Warmth[KeyOf(sparse.Manifest)])
}

func TestHostThatLacksAVersionIsToldOfPeers(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(3, 1)
	first := f.hosts[f.place(a).Placement.HostEpoch-1]
	f.submit(&wire.PlaceRequest{Version: a})
	f.reportDemand(map[*wire.Version]uint32{a: 5})
	reserved := f.hosts[slices.IndexFunc(f.hosts, func(h *testHost) bool { return len(h.received) > 0 })]
	filled := f.hosts[slices.IndexFunc(f.hosts, func(h *testHost) bool { return h != first && h != reserved })]
	require.Equal(t, []string{first.session.member.Address}, reserved.received[0].Peers)
	require.Equal(t, []string{first.session.member.Address}, filled.prefetches[0].Peers)
	require.Empty(t, first.prefetches[0].Peers)
}

func TestFirstDeployOpensOneHostOfTheHomeCell(t *testing.T) {
	f, request := newFixture(8, 10), &wire.PreseedRequest{Version: newTestVersion("a")}
	require.Zero(t, f.cell.Preseed(request, false, func() {}, f.now))
	require.Equal(t, 1, f.cell.Preseed(request, true, func() {}, f.now))
	require.True(t, f.hosts[0].prefetches[0].Retain)
	require.False(t, f.hosts[0].prefetches[0].Fill)
}

func TestSmallVersionIsFilledOnOneHostAtDeploy(t *testing.T) {
	f, small, doneCount := newFixture(8, 200), newTestVersion("small"), 0
	small.StoredBytes = largeVersionBytes / 2
	f.cell.Preseed(&wire.PreseedRequest{Version: small}, true, func() { doneCount++ }, f.now)
	require.Equal(t, f.hosts[:1], f.listFilling(small))
	f.hosts[0].answerPrefetches(0)
	require.Equal(t, 1, doneCount, "the deploy waits for the working set only")
}

func TestRedeployWaitsForTheSetToFillTheSuccessor(t *testing.T) {
	f, previous, next := newFixture(8, 200), newTestVersion("v1"), newTestVersion("v2")
	next.Function, next.Generation = previous.Function, 2
	f.reportDemand(map[*wire.Version]uint32{previous: 5})
	f.finishFills()
	members, doneCount := f.listFilling(previous), 0
	f.hosts[7].report(nil, &wire.VersionReport{Key: KeyOf(previous.Manifest), Cached: true, IdleCount: 1})
	built := newTestVersion("v2")
	built.Function = previous.Function
	request := &wire.PreseedRequest{Version: built, PreviousManifest: previous.Manifest}
	require.Equal(t, 6, f.cell.Preseed(request, false, func() { doneCount++ }, f.now))
	require.Equal(t, members, f.listFilling(built))

	for _, h := range f.hosts {
		h.answerPrefetches(100)
	}
	require.Equal(t, 1, doneCount, "only the host outside the set is done with the working set")
	members[0].answerPrefetches(1000)
	f.cell.RemoveHost(members[1].session, f.now)
	require.Equal(t, 3, doneCount)
	f.cell.RemoveInactive(f.now.Add(PreseedTimeout + time.Second))
	require.Equal(t, 6, doneCount)

	f.place(next)
	f.advance(minPlanInterval)
	require.Len(t, f.listFilling(next), 5, "the set follows the committed version")
}

func TestPrewarmedFunctionsGetSeparateFilledHosts(t *testing.T) {
	a, b, f := newTestVersion("a"), newTestVersion("b"), newFixture(10, 100)
	for _, version := range []*wire.Version{a, b} {
		require.Equal(t, 4, f.cell.Prewarm(&wire.PrewarmCellRequest{Version: version, SandboxCount: 200}, func(int) {}, f.now))
		f.advance(minPlanInterval)
		require.Len(t, f.listFilling(version), 4)
	}
	for _, h := range f.listFilling(a) {
		require.EqualValues(t, 50, h.prefetches[0].SandboxCount)
		require.NotContains(t, f.listFilling(b), h)
	}
}

func TestStatusShowsSharesAndRecentEvictions(t *testing.T) {
	a, f := newTestVersion("a"), newFixture(1, 10)
	f.cell.ApplyReport(f.hosts[0].session, &wire.HostReport{
		Load:     &wire.HostLoad{EvictedOwnedBytes: 1},
		Versions: []*wire.VersionReport{{Key: KeyOf(a.Manifest), StoredPermille: 800, InstalledPermille: 300}},
	}, f.now)
	status := f.cell.DescribeHosts(a.Manifest, f.now)[0]
	require.Equal(t, []uint32{800, 300}, []uint32{status.StoredPermille, status.InstalledPermille})
	require.True(t, status.IsEvictingOwnedChunks)
	require.False(t, f.cell.DescribeHosts(nil, f.now.Add(evictionNoticePeriod))[0].IsEvictingOwnedChunks)
}

// Whatever the order of demand, deploys and failures, hosts and sets agree on membership, only suitable hosts
// are members, every deploy ends, and nothing is left once the demand is gone.
func TestReplicaSetInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, current := newFixture(0, 0), map[string]*wire.Version{"a": newTestVersion("a"), "b": newTestVersion("b"), "c": newTestVersion("c")}
		functions, features := rapid.SampledFrom([]string{"a", "b", "c"}), rapid.Uint64Range(0, 1)
		var live []*testHost
		for range 5 {
			live = append(live, f.addHost(&wire.Member{Slots: 20, CpuFeatures: features.Draw(t, "features")}))
		}
		hostIndexes, awaitedCount := rapid.IntRange(0, len(live)-1), 0
		t.Repeat(map[string]func(*rapid.T){
			"demand": func(t *rapid.T) {
				f.reportDemand(map[*wire.Version]uint32{
					current[functions.Draw(t, "first")]:  rapid.Uint32Range(3, 100).Draw(t, "firstCount"),
					current[functions.Draw(t, "second")]: rapid.Uint32Range(3, 100).Draw(t, "secondCount"),
				})
			},
			"deploy": func(t *rapid.T) {
				previous := current[functions.Draw(t, "function")]
				next := newTestVersion(fmt.Sprint(previous.Generation, previous.Function))
				next.Function, next.Generation, next.RequiredCpuFeatures = previous.Function, previous.Generation+1, features.Draw(t, "features")
				current[next.Function] = next
				awaitedCount += f.cell.Preseed(&wire.PreseedRequest{Version: next, PreviousManifest: previous.Manifest}, true, func() { awaitedCount-- }, f.now)
			},
			"prewarm": func(t *rapid.T) {
				request := &wire.PrewarmCellRequest{Version: current[functions.Draw(t, "function")], SandboxCount: rapid.Uint32Range(0, 200).Draw(t, "count")}
				awaitedCount += f.cell.Prewarm(request, func(int) { awaitedCount-- }, f.now)
			},
			"answer": func(t *rapid.T) {
				live[hostIndexes.Draw(t, "host")].answerPrefetches(rapid.Uint32Range(0, 1000).Draw(t, "stored"))
			},
			"drain": func(t *rapid.T) {
				f.cell.SetDraining(live[hostIndexes.Draw(t, "host")].session, rapid.Bool().Draw(t, "draining"))
			},
			"replace": func(t *rapid.T) {
				index := hostIndexes.Draw(t, "host")
				f.cell.RemoveHost(live[index].session, f.now)
				live[index] = f.addHost(&wire.Member{Slots: 20, CpuFeatures: features.Draw(t, "features")})
			},
			"": func(t *rapid.T) {
				f.advance(time.Duration(rapid.IntRange(5, 20_000).Draw(t, "ms")) * time.Millisecond)
				membershipCount := 0
				for _, set := range f.cell.sets {
					for _, r := range set.replicas {
						require.True(t, r.host.canHold(set.version) && slices.Contains(r.host.sets, set))
						membershipCount++
					}
				}
				for _, h := range live {
					membershipCount -= len(h.session.sets)
				}
				require.Zero(t, membershipCount)
			},
		})
		for _, h := range live {
			h.answerPrefetches(0)
		}
		for range 3 {
			f.cell.RemoveInactive(f.now)
			f.advance(2 * shrinkDelay)
		}
		require.Empty(t, f.cell.sets)
		for _, h := range live {
			f.cell.RemoveHost(h.session, f.now)
		}
		require.Zero(t, awaitedCount)
	})
}
