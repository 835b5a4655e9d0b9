package placement

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	stored   = wire.PlanLevel_PLAN_LEVEL_STORED
	resident = wire.PlanLevel_PLAN_LEVEL_RESIDENT

	testStoredBytes = 100 << 20
)

// testHost keeps its plan, and reports only when the test says so.
type testHost struct {
	*Host
	fixture     *fixture
	hostLoad    *wire.HostLoad
	plan        map[VersionKey]*wire.PlanEntry
	received    []*wire.Prefetch
	entryCount  int
	pausedUntil time.Time
}

func (h *testHost) Send(commands *wire.HostCommands) {
	h.received = append(h.received, commands.Prefetches...)
	for _, entry := range commands.Plan {
		h.entryCount++
		if entry.Version == nil {
			clear(h.plan)
		} else if h.plan[KeyOf(entry.Version.Manifest)] = entry; entry.Level == wire.PlanLevel_PLAN_LEVEL_NONE {
			delete(h.plan, KeyOf(entry.Version.Manifest))
		}
	}
	if commands.PauseStoringMs > 0 {
		h.pausedUntil = h.fixture.now.Add(time.Duration(commands.PauseStoringMs) * time.Millisecond)
	}
}

func (h *testHost) report(version *wire.Version, state *wire.VersionReport) {
	state.Key = KeyOf(version.Manifest)
	h.ApplyReport(&wire.HostReport{Load: h.hostLoad, Versions: []*wire.VersionReport{state}}, h.fixture.now)
}

// finishPrefetches reports that the versions of all received commands are open.
func (h *testHost) finishPrefetches() {
	for _, prefetch := range h.received {
		held := h.cell.findVersion(prefetch.Version).getHolding(h.Host)
		state := &wire.VersionReport{
			Key: KeyOf(prefetch.Version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN,
			StoredPermille: uint32(held.storedPermille), InstalledPermille: uint32(held.installedPermille),
		}
		h.ApplyReport(&wire.HostReport{
			Load: h.hostLoad, Versions: []*wire.VersionReport{state},
			PrefetchResults: []*wire.PrefetchResult{{Id: prefetch.Id, Succeeded: true, SandboxCount: prefetch.SandboxCount}},
		}, h.fixture.now)
	}
	h.received = nil
}

func newFilledReport() *wire.VersionReport {
	return &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: 1000, InstalledPermille: 1000}
}

// fixture is a planner that is active for all of its cells.
type fixture struct {
	*Planner
	hosts []*testHost
	now   time.Time
}

// newFixture gives each host a disk for diskVersionCount versions.
func newFixture(cellCount, hostsPerCell, diskVersionCount int) *fixture {
	f := &fixture{Planner: NewPlanner(Options{}), now: time.Unix(1000, 0)}
	var fleet []CellSize
	for index := range cellCount {
		fleet = append(fleet, CellSize{Name: fmt.Sprint("cell-", index), HostCount: hostsPerCell, IsActive: true})
	}
	f.SetFleet(fleet)
	for index := range cellCount * hostsPerCell {
		f.hosts = append(f.hosts, f.addHost(fleet[index/hostsPerCell].Name, fmt.Sprint("host-", index), diskVersionCount))
	}
	f.UpdateFunctions(&wire.FunctionUpdate{IsComplete: true})
	return f
}

func (f *fixture) addHost(cell, name string, diskVersionCount int) *testHost {
	load := &wire.HostLoad{CoreCount: 2, ResidencyBytes: 4 << 30, PlanBytes: uint64(diskVersionCount) * testStoredBytes}
	return f.addMember(cell, &wire.Member{Name: name, Address: name, Slots: 100}, load)
}

func (f *fixture) addMember(cell string, member *wire.Member, load *wire.HostLoad) *testHost {
	h := &testHost{fixture: f, hostLoad: load, plan: make(map[VersionKey]*wire.PlanEntry)}
	h.Host = f.GetCell(cell).AddHost(member, h)
	h.ApplyReport(&wire.HostReport{Load: load}, f.now)
	return h
}

func newVersion(function string, revision int) *wire.Version {
	return &wire.Version{
		Function: function, Manifest: binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(fmt.Sprint(function, "/", revision))),
		WorkingSetBytes: 4 << 20, StoredBytes: testStoredBytes, SnapshotBytes: 3 * testStoredBytes,
	}
}

func (f *fixture) publish(version *wire.Version, history *wire.DemandHistory) *wire.Version {
	f.UpdateFunctions(&wire.FunctionUpdate{Functions: []*wire.FunctionState{{Name: version.Function, Version: version, History: history}}})
	return version
}

func (f *fixture) deploy(functionCount int) (versions []*wire.Version) {
	for index := range functionCount {
		versions = append(versions, f.publish(newVersion(fmt.Sprint("function-", index), 0), nil))
	}
	f.advance(0)
	return versions
}

// advance steps until every cell and host has been planned at the new time.
func (f *fixture) advance(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.Step(f.now)
	for stepCount := 0; stepCount < len(f.cells) || len(f.staleHosts) > 0; stepCount++ {
		f.Step(f.now)
	}
}

// setDemands has another planner report demand for the first versions, and none for any other.
func (f *fixture) setDemands(versions []*wire.Version, demands ...float32) {
	report := &wire.DemandReport{Scheduler: "peer", IsComplete: true, Demands: make(map[string]float32)}
	for index, demand := range demands {
		report.Demands[versions[index].Function] = demand
	}
	f.ApplyDemandReport(report)
	f.advance(StepInterval)
	for range openingTurnCount {
		for _, h := range f.hosts {
			h.finishPrefetches()
		}
		f.advance(0)
	}
}

func (f *fixture) listHosts(version *wire.Version, level wire.PlanLevel) (hosts []*testHost) {
	for _, h := range f.hosts {
		if !h.isRemoved && h.plan[KeyOf(version.Manifest)].GetLevel() == level {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// finishFills reports every resident version as filled.
func (f *fixture) finishFills() {
	for _, h := range f.hosts {
		h.finishPrefetches()
		for _, entry := range h.plan {
			if entry.Level == resident {
				h.report(entry.Version, newFilledReport())
			}
		}
	}
}

func (f *fixture) countEntries() (count int) {
	for _, h := range f.hosts {
		count += h.entryCount
	}
	return count
}

// place chooses hosts of the first cell for count invocations, which stay pending.
func (f *fixture) place(version *wire.Version, count int) map[*testHost]int {
	counts := make(map[*testHost]int)
	for h := range ChooseHosts(f.cells[0].GetVersion(version), f.hosts, func(h *testHost) bool { return h.getFreeSlots() > 0 }, nil, f.now) {
		counts[h]++
		if count--; count == 0 {
			break
		}
	}
	return counts
}
