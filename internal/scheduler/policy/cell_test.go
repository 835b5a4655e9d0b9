package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// testHost records commands, and reports only when the test says so.
type testHost struct {
	fixture        *fixture
	session        *Host
	epoch          uint64
	received       []*wire.Reservation
	cancelledIDs   []uint64
	prefetches     []*wire.Prefetch
	running        []*wire.Version
	residencyBytes uint64
	storedPermille map[string]uint32 // by manifest
}

func (h *testHost) Reserve(reservation *wire.Reservation) {
	h.received = append(h.received, reservation)
}
func (*testHost) UpdatePlan(*wire.PlanEntry)         {}
func (h *testHost) CancelReservation(id uint64)      { h.cancelledIDs = append(h.cancelledIDs, id) }
func (h *testHost) Prefetch(prefetch *wire.Prefetch) { h.prefetches = append(h.prefetches, prefetch) }

func (h *testHost) report(acks []*wire.ReservationAck, versions ...*wire.VersionReport) {
	load := &wire.HostLoad{BusyCount: uint32(len(h.running)), CoreCount: 2, ResidencyBytes: h.residencyBytes}
	h.fixture.cell.ApplyReport(h.session, &wire.HostReport{Load: load, Versions: versions, Acks: acks}, h.fixture.now)
}

func (h *testHost) describe(version *wire.Version) *wire.VersionReport {
	state := &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, StoredPermille: h.storedPermille[string(version.Manifest)]}
	state.InstalledPermille = state.StoredPermille
	for _, running := range h.running {
		state.BusyCount += uint32(countIf(running == version))
	}
	return state
}

// acknowledge answers every reservation received so far.
func (h *testHost) acknowledge(granted bool) {
	received := h.received
	h.received = nil
	for _, reservation := range received {
		if granted {
			h.running = append(h.running, reservation.Version)
		}
		h.report([]*wire.ReservationAck{{ReservationId: reservation.Id, Granted: granted}}, h.describe(reservation.Version))
	}
}

func (h *testHost) finishOldestRun() {
	version := h.running[0]
	h.running = h.running[1:]
	h.report(nil, h.describe(version))
}

type fixture struct {
	cell      *Cell
	hosts     []*testHost
	now       time.Time
	lastID    uint64
	responses map[uint64][]*wire.PlaceResponse // without the Queued ones
}

func newFixture(hostCount int, slots uint32) *fixture {
	f := &fixture{cell: NewCell("cell", placement.NewPlanner(placement.Options{})), now: time.Unix(1000, 0), responses: make(map[uint64][]*wire.PlaceResponse)}
	for range hostCount {
		f.addHost(&wire.Member{Slots: slots})
	}
	return f
}

func (f *fixture) addHost(member *wire.Member) *testHost {
	member.Epoch = uint64(len(f.hosts) + 1)
	member.Address = fmt.Sprint("host-", member.Epoch)
	h := &testHost{fixture: f, epoch: member.Epoch, residencyBytes: 4 << 30, storedPermille: make(map[string]uint32)}
	h.session = f.cell.AddHost(member, h)
	h.report(nil)
	f.hosts = append(f.hosts, h)
	return h
}

func (f *fixture) submit(request *wire.PlaceRequest) uint64 {
	f.lastID++
	request.ReservationId = f.lastID
	f.cell.Place(request, func(response *wire.PlaceResponse) {
		if !response.Queued {
			f.responses[response.ReservationId] = append(f.responses[response.ReservationId], response)
		}
	}, f.now)
	return f.lastID
}

// place submits a new arrival, lets every host acknowledge, and returns the response.
func (f *fixture) place(version *wire.Version) *wire.PlaceResponse {
	id := f.submit(&wire.PlaceRequest{Version: version})
	for _, h := range f.hosts {
		h.acknowledge(true)
	}
	return f.responses[id][0]
}

func (f *fixture) advance(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.cell.Tick(f.now)
}

func newTestVersion(function string) *wire.Version {
	return &wire.Version{Function: function, Manifest: fmt.Appendf(nil, "%-32s", function), WorkingSetBytes: 10 << 20, StoredBytes: 100 << 20, SnapshotBytes: 400 << 20}
}

func TestIdleSandboxBeatsCachedWorkingSetWhichBeatsColdHost(t *testing.T) {
	f, version := newFixture(3, 100), newTestVersion("a")
	f.hosts[1].report(nil, &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, BusyCount: 1})
	f.hosts[2].report(nil, &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, IdleCount: 1})

	f.submit(&wire.PlaceRequest{Version: version})
	require.Len(t, f.hosts[2].received, 1)
	f.submit(&wire.PlaceRequest{Version: version})
	require.Len(t, f.hosts[1].received, 1, "the idle sandbox is taken, although its host has not reported that yet")
	require.Empty(t, f.hosts[0].received)
}

func TestCachedWorkingSetAloneBeatsColdHost(t *testing.T) {
	for cachedIndex := range 3 {
		f, version := newFixture(3, 100), newTestVersion("a")
		f.hosts[cachedIndex].report(nil, &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN})
		f.submit(&wire.PlaceRequest{Version: version})
		require.Len(t, f.hosts[cachedIndex].received, 1)
	}
}

func TestColdVersionAndSilentHostsFillEverySlot(t *testing.T) {
	f, version := newFixture(4, 5), newTestVersion("a")
	for range 20 {
		f.submit(&wire.PlaceRequest{Version: version})
	}
	f.advance(HedgeDelay)
	f.advance(AckTimeout)
	for id := range uint64(20) {
		require.NotNil(t, f.responses[id+1][0].Placement)
	}
	refusal := f.responses[f.submit(&wire.PlaceRequest{Version: version})][0]
	require.Equal(t, ReasonNoSlot, refusal.RefusalReason)
	require.Positive(t, refusal.RetryAfterMs)
}

func TestSilentHostIsHedgedThenAvoidedUntilItReports(t *testing.T) {
	f, version := newFixture(2, 100), newTestVersion("a")
	silent, healthy := f.hosts[0], f.hosts[1]
	silent.report(nil, &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, IdleCount: 9})

	id := f.submit(&wire.PlaceRequest{Version: version})
	f.advance(HedgeDelay)
	healthy.acknowledge(true)
	require.Equal(t, healthy.epoch, f.responses[id][0].Placement.HostEpoch)
	require.Equal(t, []uint64{id}, silent.cancelledIDs)

	f.submit(&wire.PlaceRequest{Version: version})
	require.Len(t, healthy.received, 1)
	silent.report(nil)
	f.submit(&wire.PlaceRequest{Version: version})
	require.Len(t, silent.received, 2)
}

func TestRejectedAndDisconnectedReservationsMove(t *testing.T) {
	f, version := newFixture(3, 100), newTestVersion("a")
	f.hosts[0].report(nil, &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN, IdleCount: 1})
	f.hosts[1].report(nil, &wire.VersionReport{Key: placement.KeyOf(version.Manifest), State: wire.VersionState_VERSION_STATE_OPEN})

	id := f.submit(&wire.PlaceRequest{Version: version})
	f.hosts[0].acknowledge(false)
	f.cell.RemoveHost(f.hosts[1].session, f.now)
	f.hosts[2].acknowledge(true)
	require.Equal(t, f.hosts[2].epoch, f.responses[id][0].Placement.HostEpoch)
}

func TestUnsuitableHostsReceiveNothing(t *testing.T) {
	f, version := newFixture(0, 0), newTestVersion("a")
	version.RequiredCpuFeatures = 0b11
	oldCPU := f.addHost(&wire.Member{Slots: 40, CpuFeatures: 0b01})
	draining := f.addHost(&wire.Member{Slots: 40, CpuFeatures: 0b11, Draining: true})
	suitable := f.addHost(&wire.Member{Slots: 8, CpuFeatures: 0b111})
	for range 10 {
		f.place(version)
	}
	require.Len(t, suitable.running, 8)
	for _, h := range []*testHost{oldCPU, draining} {
		require.Empty(t, h.running)
		require.Empty(t, h.prefetches)
	}
}

func TestAcceptedInvocationGetsTheNextSlot(t *testing.T) {
	f, version := newFixture(1, 1), newTestVersion("a")
	f.place(version)
	first := f.submit(&wire.PlaceRequest{Version: version, Accepted: true})
	second := f.submit(&wire.PlaceRequest{Version: version, Accepted: true})

	f.hosts[0].finishOldestRun()
	require.Nil(t, f.place(version).Placement)
	require.NotNil(t, f.responses[first][0].Placement)
	require.Empty(t, f.responses[second])
	f.advance(QueueTimeout)
	require.Equal(t, ReasonNoSlot, f.responses[second][0].RefusalReason)
}

func TestOverloadedFunctionsConvergeToEqualShares(t *testing.T) {
	f, heavy, light := newFixture(1, 200), newTestVersion("heavy"), newTestVersion("light")
	h := f.hosts[0]
	for f.place(heavy).Placement != nil {
	}
	for range 1000 {
		h.finishOldestRun()
		for range 10 {
			f.place(heavy)
		}
		f.place(light)
		f.advance(time.Millisecond)
	}
	require.InDelta(t, 100, h.describe(light).BusyCount, 10)
	require.GreaterOrEqual(t, len(h.running), 190)
}

func TestPrewarmRespectsFreeSlots(t *testing.T) {
	f := newFixture(2, 20)
	small := f.addHost(&wire.Member{Slots: 2})
	f.cell.placement.Prewarm(&wire.PrewarmCellRequest{Version: newTestVersion("a"), SandboxCount: 31}, func(int) {}, f.now)
	require.EqualValues(t, 2, small.prefetches[0].SandboxCount)
	require.EqualValues(t, 29, f.hosts[0].prefetches[0].SandboxCount+f.hosts[1].prefetches[0].SandboxCount)
}

// Whatever the order of events, no host is offered more than its slots, every request is answered
// exactly once, and nothing is left behind once the hosts are gone.
func TestCellInvariants(t *testing.T) {
	const slots = 3
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(3, slots)
		versions := rapid.SampledFrom([]*wire.Version{newTestVersion("a"), newTestVersion("b")})
		live := append([]*testHost(nil), f.hosts...)
		drawIndex := func(t *rapid.T) int { return rapid.IntRange(0, len(live)-1).Draw(t, "host") }
		t.Repeat(map[string]func(*rapid.T){
			"submit": func(t *rapid.T) {
				f.submit(&wire.PlaceRequest{Version: versions.Draw(t, "version"), Accepted: rapid.Bool().Draw(t, "accepted")})
			},
			"acknowledge": func(t *rapid.T) { live[drawIndex(t)].acknowledge(rapid.Bool().Draw(t, "granted")) },
			"finish": func(t *rapid.T) {
				if h := live[drawIndex(t)]; len(h.running) > 0 {
					h.finishOldestRun()
				}
			},
			"replace": func(t *rapid.T) {
				index := drawIndex(t)
				f.cell.RemoveHost(live[index].session, f.now)
				live[index] = f.addHost(&wire.Member{Slots: slots})
			},
			"advance": func(t *rapid.T) { f.advance(time.Duration(rapid.IntRange(1, 12).Draw(t, "ms")) * time.Millisecond) },
			"": func(t *rapid.T) {
				freeSlots := 0
				for _, h := range live {
					require.LessOrEqual(t, len(h.running)+len(h.received), slots)
					freeSlots += slots - len(h.running) - len(h.received)
				}
				require.Equal(t, freeSlots, f.cell.freeSlots)
			},
		})
		for _, h := range live {
			f.cell.RemoveHost(h.session, f.now)
		}
		f.advance(time.Minute)
		for id := range f.lastID {
			require.Len(t, f.responses[id+1], 1)
		}
		f.cell.TakeSummary(f.now)
		f.cell.RemoveInactive(f.now)
		require.False(t, f.cell.NeedsTick())
		require.Empty(t, f.cell.fairness.functions)
	})
}

func TestUniformlySlowHostsAreSoonNoLongerHedged(t *testing.T) {
	f, version := newFixture(4, 1000), newTestVersion("a")
	for range 500 {
		id := f.submit(&wire.PlaceRequest{Version: version})
		for range 10 {
			f.advance(2 * time.Millisecond)
		}
		require.NotNil(t, f.responses[id][0].Placement)
		for _, h := range f.hosts {
			h.acknowledge(true)
		}
	}
	require.Less(t, f.cell.Counters.Hedged, uint64(10))
}

func TestOnlyOneReservationIsAnsweredAheadOfItsAcknowledgement(t *testing.T) {
	f, version := newFixture(1, 10), newTestVersion("a")
	require.Empty(t, f.responses[f.submit(&wire.PlaceRequest{Version: version})])
	f.hosts[0].acknowledge(true)
	require.Len(t, f.responses[f.submit(&wire.PlaceRequest{Version: version})], 1)
	require.Empty(t, f.responses[f.submit(&wire.PlaceRequest{Version: version})])

	f.hosts[0].acknowledge(true)
	f.advance(recentAckPeriod)
	require.Empty(t, f.responses[f.submit(&wire.PlaceRequest{Version: version})])
}

func TestHostShortOfCPUReceivesOnlyItsStartCapacity(t *testing.T) {
	f, version := newFixture(1, 100), newTestVersion("a")
	f.cell.ApplyReport(f.hosts[0].session, &wire.HostReport{Load: &wire.HostLoad{StartCapacity: 2}}, f.now)
	for range 2 {
		f.submit(&wire.PlaceRequest{Version: version})
	}
	refusal := f.responses[f.submit(&wire.PlaceRequest{Version: version})][0]
	require.Nil(t, refusal.Placement)
	require.Positive(t, refusal.RetryAfterMs)
	require.Len(t, f.hosts[0].received, 2)

	f.hosts[0].acknowledge(true)
	require.NotNil(t, f.place(version).Placement)
}

func TestLastStartOfACellShortOfCPUIsKeptForTheRareFunction(t *testing.T) {
	f, frequent, rare := newFixture(1, 1000), newTestVersion("frequent"), newTestVersion("rare")
	for _, version := range []*wire.Version{frequent, rare, frequent, frequent} {
		require.NotNil(t, f.place(version).Placement)
	}
	f.cell.ApplyReport(f.hosts[0].session, &wire.HostReport{Load: &wire.HostLoad{StartCapacity: 2}}, f.now)
	f.submit(&wire.PlaceRequest{Version: frequent})
	require.Equal(t, ReasonFairShare, f.responses[f.submit(&wire.PlaceRequest{Version: frequent})][0].RefusalReason)
	f.submit(&wire.PlaceRequest{Version: rare})
	require.Len(t, f.hosts[0].received, 2)
	require.Same(t, rare, f.hosts[0].received[1].Version)
}

func TestLastUncongestedHostIsNotFlooded(t *testing.T) {
	for congestedCount, expectedCount := range map[int]int{1: 50, 2: 8} {
		f, version := newFixture(3, 100), newTestVersion("a")
		for _, h := range f.hosts[:congestedCount] {
			f.cell.ApplyReport(h.session, &wire.HostReport{Load: &wire.HostLoad{Exhausted: true, RestoringCount: 1}}, f.now)
		}
		for range 50 {
			f.submit(&wire.PlaceRequest{Version: version})
		}
		require.Equal(t, expectedCount, len(f.hosts[1].received)+len(f.hosts[2].received))
	}
}

func TestExcludedHostIsUsedOnlyIfTheCellHasNoOther(t *testing.T) {
	f := newFixture(2, 1)
	version := &wire.Version{Function: "f", Manifest: make([]byte, 32)}
	full := f.hosts[f.place(version).Placement.HostEpoch-1]
	excluded := f.hosts[2-full.epoch]
	f.submit(&wire.PlaceRequest{Version: version, Accepted: true, ExcludedAddresses: []string{excluded.session.member.Address}})
	excluded.report(nil)
	require.Empty(t, excluded.received)

	f.cell.RemoveHost(full.session, f.now)
	excluded.report(nil)
	require.Len(t, excluded.received, 1)
}
