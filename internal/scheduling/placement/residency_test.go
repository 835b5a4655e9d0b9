package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestSetsFollowSignificantDemandAndShareTheCell(t *testing.T) {
	f := newFixture(1, 60, 10)
	versions := f.deploy(2)
	f.setDemands(versions, 4)
	require.Empty(t, f.listHosts(versions[0], resident))
	f.setDemands(versions, 6)
	require.InDelta(t, 15, len(f.listHosts(versions[0], resident)), 5)
	f.setDemands(versions, 4000, 2000)
	require.Len(t, f.listHosts(versions[0], resident), 40)
	require.Len(t, f.listHosts(versions[1], resident), 20)
}

func TestFunctionWhoseUnfinishedRunsTakeMoreCPUTimeGetsMoreHosts(t *testing.T) {
	f := newFixture(1, 60, 10)
	versions := f.deploy(3)
	for index, cpuTime := range []time.Duration{150 * time.Millisecond, 20 * time.Millisecond, time.Millisecond} {
		for _, h := range f.hosts {
			h.report(versions[index], &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, UnfinishedRunCpuUs: uint64(cpuTime.Microseconds())})
		}
	}
	f.setDemands(versions, 2000, 2000, 2000)
	require.GreaterOrEqual(t, len(f.listHosts(versions[0], resident)), 35)
	require.Greater(t, len(f.listHosts(versions[1], resident)), 20, "it shares some of its hosts' slots")
	require.InDelta(t, len(f.listHosts(versions[1], resident)), len(f.listHosts(versions[2], resident)), 3)
}

func TestFunctionThatDoesNotStallGetsFewerHosts(t *testing.T) {
	f := newFixture(1, 60, 10)
	versions := f.deploy(2)
	for range 2 {
		for _, h := range f.hosts {
			h.report(versions[1], &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, Usage: &wire.VersionUsage{RunCount: 1}})
		}
		f.now = f.now.Add(time.Minute)
	}
	f.setDemands(versions, 6, 6)
	require.Less(t, 4*len(f.listHosts(versions[1], resident)), len(f.listHosts(versions[0], resident)))
}

func TestQuotaBelowOneHostIsMetInThatShareOfTheCells(t *testing.T) {
	f := newFixture(200, 1, 10)
	versions := f.deploy(1)
	f.setDemands(versions, 9)
	require.InDelta(t, f.functions[versions[0].Function].hostShare*200, len(f.listHosts(versions[0], resident)), 15)
}

func TestNoiseInDemandCausesNoFill(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct{ hostCount, functionCount, meanDemand int }{{60, 3, 100}, {4, 24, 3}} {
		f := newFixture(1, test.hostCount, 7)
		versions := f.deploy(test.functionCount)
		addNoise := func() {
			for range 500 {
				demands := make([]float32, len(versions))
				for range test.meanDemand * len(versions) {
					demands[random.IntN(len(demands))]++
				}
				f.setDemands(versions, demands...)
				f.finishFills()
				f.advance(100 * time.Millisecond)
			}
		}
		addNoise()
		fillCount := f.cells[0].FillCount
		addNoise()
		require.LessOrEqual(t, f.cells[0].FillCount-fillCount, uint64(test.hostCount/10), "%+v", test)
	}
}

func TestSetOutlastsADipAndThenEnds(t *testing.T) {
	f := newFixture(1, 10, 10)
	versions := f.deploy(1)
	f.setDemands(versions, 200)
	f.setDemands(versions)
	f.advance(holdTime / 2)
	require.Len(t, f.listHosts(versions[0], resident), 10)
	f.advance(holdTime)
	require.Len(t, f.listHosts(versions[0], stored), 10)
	require.Empty(t, f.cells[0].sets)
}

func TestSurgeDisplacesAFinishedOneFromSmallHosts(t *testing.T) {
	f := newFixture(1, 10, 1)
	versions := f.deploy(2)
	f.setDemands(versions, 200)
	f.finishFills()
	f.setDemands(versions, 0, 6)
	require.Empty(t, f.listHosts(versions[1], resident))
	f.setDemands(versions, 0, 200)
	require.Len(t, f.listHosts(versions[1], resident), 10)
	require.Empty(t, f.listHosts(versions[0], resident))
}

func TestSetTakesHostsThatHaveTheVersionAndReplacesALostOne(t *testing.T) {
	f := newFixture(1, 60, 0)
	versions := f.deploy(1)
	for _, h := range f.hosts[30:] {
		h.report(versions[0], newFilledReport())
	}
	f.setDemands(versions, 6)
	members := f.listHosts(versions[0], resident)
	require.Subset(t, f.hosts[30:], members)
	members[0].Remove()
	members[1].SetDraining(true)
	f.SetFleet([]CellSize{{Name: "cell-0", HostCount: 59, IsActive: true}})
	f.advance(StepInterval)
	require.Len(t, f.listHosts(versions[0], resident), len(members))
	require.Empty(t, members[1].plan)
}

func TestFillsPauseOnFullHostsWhileRemoteFaultsWait(t *testing.T) {
	f := newFixture(1, 10, 0)
	versions := f.deploy(1)
	f.setDemands(versions, 1000)
	for _, h := range f.hosts[:2] {
		h.hostLoad.BusyCount = 98
		h.report(versions[0], &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, Usage: &wire.VersionUsage{RunCount: 1, StallUs: 200_000}})
	}
	f.advance(StepInterval)
	require.Equal(t, f.hosts[2:], f.listHosts(versions[0], resident))
	f.advance(time.Second)
	require.Len(t, f.listHosts(versions[0], resident), 10)
}

func TestPagesAreInstalledOnlyOnceTheSetHasOpenedTheVersion(t *testing.T) {
	f := newFixture(1, 10, 1)
	version := f.deploy(1)[0]
	for _, h := range f.hosts {
		h.report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000})
	}
	f.ApplyDemandReport(&wire.DemandReport{Demands: map[string]float32{version.Function: 1000}})
	f.advance(StepInterval)
	require.Empty(t, f.listHosts(version, resident))
	for _, h := range f.hosts {
		require.Len(t, h.received, 1)
		h.finishPrefetches()
	}
	f.advance(StepInterval)
	require.Len(t, f.listHosts(version, resident), 10)
}

func TestHostsThatLackTheVersionOpenItInTurns(t *testing.T) {
	f := newFixture(1, 20, 0)
	version := f.deploy(1)[0]
	f.ApplyDemandReport(&wire.DemandReport{Demands: map[string]float32{version.Function: 1000}})
	for range 4 {
		f.advance(StepInterval)
		commandCount := 0
		for _, h := range f.hosts {
			commandCount += len(h.received)
			h.finishPrefetches()
		}
		require.Equal(t, 5, commandCount)
	}
}

func TestRedeployWaitsForTheSetToFillTheSuccessor(t *testing.T) {
	f := newFixture(1, 4, 10)
	versions := f.deploy(1)
	f.setDemands(versions, 200)
	f.finishFills()
	next, doneCount := newVersion(versions[0].Function, 1), 0
	require.Equal(t, 4, f.Preseed(next, func() { doneCount++ }, f.now))
	f.hosts[0].finishPrefetches()
	require.Zero(t, doneCount)
	f.finishFills()
	require.Equal(t, 4, doneCount)
	require.Len(t, f.listHosts(versions[0], resident), 4)

	f.publish(next, nil)
	f.advance(2 * settlingTime)
	require.Len(t, f.listHosts(next, resident), 4)
	require.Empty(t, f.listHosts(versions[0], resident))
}

func TestRedeployWaitsForInstalledCopiesButNotForStragglers(t *testing.T) {
	f := newFixture(1, 10, 10)
	versions := f.deploy(1)
	f.setDemands(versions, 200)
	next, doneCount := newVersion(versions[0].Function, 1), 0
	require.Equal(t, 10, f.Preseed(next, func() { doneCount++ }, f.now))
	for _, h := range f.hosts {
		h.finishPrefetches()
		h.report(next, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 1000})
	}
	require.Zero(t, doneCount)
	for index, expectedCount := range []int{1, 2, 3, 4, 5, 6, 7, 10, 10, 10} {
		f.hosts[index].report(next, newFilledReport())
		require.Equal(t, expectedCount, doneCount)
	}
}

func TestAbandonedDeployLeavesThePlans(t *testing.T) {
	f := newFixture(1, 4, 10)
	versions := f.deploy(1)
	f.setDemands(versions, 200)
	next := newVersion(versions[0].Function, 1)
	f.Preseed(next, func() {}, f.now)
	f.advance(2 * settlingTime)
	require.Empty(t, f.listHosts(next, resident))
}

func TestFirstDeployOpensAHomeHost(t *testing.T) {
	f, version := newFixture(3, 4, 0), newVersion("first", 0)
	require.Equal(t, 1, f.Preseed(version, func() {}, f.now))
	f.publish(version, nil)
	f.advance(0)
	require.True(t, slices.ContainsFunc(f.listHosts(version, stored), func(h *testHost) bool { return len(h.received) == 1 }))
}

func TestPrewarmedFunctionsGetSeparateHosts(t *testing.T) {
	f := newFixture(1, 4, 10)
	versions, readyCount := f.deploy(2), 0
	for _, version := range versions {
		request := &wire.PrewarmCellRequest{Version: version, SandboxCount: 100, HoldMs: uint32(time.Hour.Milliseconds())}
		require.Equal(t, 2, f.cells[0].Prewarm(request, func(count int) { readyCount += count }, f.now))
	}
	f.finishFills()
	f.advance(2 * holdTime)
	require.Equal(t, 200, readyCount)
	require.ElementsMatch(t, f.hosts, append(f.listHosts(versions[0], resident), f.listHosts(versions[1], resident)...))
}

func TestDemandReachesOtherPlannersAtOnceWhateverElseRuns(t *testing.T) {
	f, peer := newFixture(32, 1, 0), newFixture(1, 1, 0)
	versions := f.deploy(1200)
	for _, h := range f.hosts {
		for _, version := range versions[1:] {
			h.report(version, &wire.VersionReport{BusyCount: 1})
		}
	}
	for range 100 {
		f.now = f.now.Add(100 * time.Millisecond)
		f.Step(f.now)
		f.TakeDemandReport(f.now)
	}
	f.hosts[0].report(versions[0], &wire.VersionReport{BusyCount: 50, Usage: &wire.VersionUsage{RestoreCount: 50}})
	f.Step(f.now)
	report := f.TakeDemandReport(f.now)
	require.Equal(t, map[string]float32{versions[0].Function: 50}, report.Demands)
	peer.ApplyDemandReport(report)
	peer.advance(0)
	require.InDelta(t, 50, peer.functions[versions[0].Function].total, 0.1)
	peer.RetainPeers(nil)
	peer.advance(0)
	peer.advance(time.Hour)
	require.Empty(t, peer.functions)
}

// Whatever the order of events, hosts hold only current or upcoming versions, every version has its home copies,
// and nothing remains of deleted functions.
func TestPlanInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const diskVersionCount = 2
		f, revision := newFixture(1, 4, diskVersionCount), 0
		current, upcoming := f.deploy(4), make(map[VersionKey]bool)
		drawHost := func(t *rapid.T) int { return rapid.IntRange(0, len(f.hosts)-1).Draw(t, "host") }
		drawFunction := func(t *rapid.T) int { return rapid.IntRange(0, len(current)-1).Draw(t, "function") }
		t.Repeat(map[string]func(*rapid.T){
			"demand": func(t *rapid.T) {
				f.setDemands(current, rapid.SliceOfN(rapid.Float32Range(0, 300), 0, len(current)).Draw(t, "demands")...)
			},
			"deploy": func(t *rapid.T) {
				revision++
				index := drawFunction(t)
				next := newVersion(current[index].Function, revision)
				if rapid.Bool().Draw(t, "isPreseeded") {
					f.Preseed(next, func() {}, f.now)
					upcoming[KeyOf(next.Manifest)] = true
				}
				if rapid.Bool().Draw(t, "isCommitted") {
					current[index] = f.publish(next, nil)
				}
			},
			"delete and deploy": func(t *rapid.T) {
				version := current[drawFunction(t)]
				f.UpdateFunctions(&wire.FunctionUpdate{Functions: []*wire.FunctionState{{Name: version.Function}}})
				index := drawHost(t)
				f.hosts[index].Remove()
				f.hosts[index] = f.addHost("cell-0", fmt.Sprint("host-", index), diskVersionCount)
				f.advance(0)
				f.publish(version, nil)
			},
			"replace host": func(t *rapid.T) {
				index := drawHost(t)
				f.hosts[index].Remove()
				f.hosts[index] = f.addHost("cell-0", fmt.Sprint("host-", index), diskVersionCount)
			},
			"fail over": func(*rapid.T) {
				f.SetFleet([]CellSize{{Name: "cell-0", HostCount: 4}})
				f.SetFleet([]CellSize{{Name: "cell-0", HostCount: 4, IsActive: true}})
			},
			"place":  func(t *rapid.T) { f.place(current[drawFunction(t)], 3) },
			"finish": func(*rapid.T) { f.finishFills() },
			"check": func(t *rapid.T) {
				f.advance(rapid.SampledFrom([]time.Duration{0, time.Second, holdTime}).Draw(t, "duration"))
				for _, version := range current {
					require.GreaterOrEqual(t, len(f.listHosts(version, stored))+len(f.listHosts(version, resident)), homeCopyCount)
				}
				for _, h := range f.hosts {
					require.LessOrEqual(t, len(h.sets), 1)
					for key, entry := range h.plan {
						require.True(t, upcoming[key] || slices.Contains(current, entry.Version))
					}
				}
			},
		})
		f.UpdateFunctions(&wire.FunctionUpdate{IsComplete: true})
		f.setDemands(nil)
		f.advance(time.Hour)
		for _, h := range f.hosts {
			require.Empty(t, h.plan)
			h.Remove()
		}
		f.cells[0].TakeWarmthChanges()
		require.Empty(t, f.cells[0].versions)
		require.Empty(t, f.cells[0].sets)
		require.Empty(t, f.functions)
	})
}

// BenchmarkStep has 6,000 versions on 32 cells of 64 hosts.
func BenchmarkStep(b *testing.B) {
	for _, hotCount := range []int{3, 100, 1200} {
		b.Run(fmt.Sprint(hotCount, "_hot_functions"), func(b *testing.B) {
			f := newFixture(32, 64, 30)
			f.setDemands(f.deploy(6000), slices.Repeat([]float32{100}, hotCount)...)
			for b.Loop() {
				f.now = f.now.Add(StepInterval)
				f.Step(f.now)
			}
		})
	}
}
