package scheduler_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/store/placer"
	"github.com/burst-runtime/burst/internal/wire"
)

func newRequest() *wire.PlaceRequest {
	return &wire.PlaceRequest{Version: testVersion, ReservationId: rand.Uint64()}
}

func TestFullClusterRefusesWithRetryAfterAndRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 1, cellCount: 2, hostsPerCell: 1, slotsPerHost: 4})
	p := c.startPlacer(nil)
	for range 7 {
		c.waitForPlacement(p)
	}
	last, lastID := c.waitForPlacement(p)
	c.waitForBusyCount(8)

	_, err := p.Place(t.Context(), newRequest())
	var refusal *placer.RefusedError
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, policy.ReasonNoSlot, refusal.Reason)
	require.Positive(t, refusal.RetryAfter)

	p.Cancel(last, lastID)
	next, _ := c.waitForPlacement(p)
	require.Equal(t, last.Host, next.Host)
}

func TestStandbyTakesOverBeforeTheViewChanges(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*node){
		"crash":   func(n *node) { n.stop() },
		"silence": func(n *node) { n.endpoint.SetIsolated(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterSize{schedulerCount: 2, cellCount: 1, hostsPerCell: 2, slotsPerHost: 500})
			p := c.startPlacer(nil)
			active := c.getActiveScheduler()
			fail(active)

			// The first placement may have to wait for the standby's sessions, which the fixture does not.
			c.waitForPlacement(p)
			for range 100 {
				placement, err := p.Place(t.Context(), newRequest())
				require.NoError(t, err)
				require.NotEqual(t, active.member.Address, placement.Scheduler)
			}
		})
	}
}

func TestEndedEpochLosesItsSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 1, cellCount: 1, hostsPerCell: 2, slotsPerHost: 100})
	p := c.startPlacer(nil)
	c.hosts["host-0"].endpoint.SetIsolated(true)
	c.members.SetView(c.copyViewWithout(func(member *wire.Member) bool { return member.Name == "host-0" }))
	c.waitForFleet(func(hosts []*wire.HostStatus) bool { return len(hosts) == 1 })
	for range 20 {
		placement, _ := c.waitForPlacement(p)
		require.Equal(t, "host-1", placement.Host)
	}
}

func TestPreseedAndPrewarmReachHosts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 2, cellCount: 2, hostsPerCell: 4, slotsPerHost: 10})
	for _, n := range c.schedulers {
		_, err := c.getClient(n).Preseed(t.Context(), &wire.PreseedRequest{Version: testVersion})
		require.NoError(t, err)
	}
	seededCounts := make(map[string]int)
	for _, h := range c.hosts {
		if h.GetVersionReport(testManifest).State == wire.VersionState_VERSION_STATE_OPEN {
			seededCounts[h.member.Cell]++
		}
	}
	home, _ := c.waitForPlacement(c.startPlacer(nil))
	require.Equal(t, map[string]int{home.Cell: 1}, seededCounts, "the cell that retains the version takes its traffic")
	c.hosts[home.Host].CancelReservation(home.ReservationId)
	c.waitForBusyCount(0)

	request := &wire.PrewarmCellRequest{Cell: "cell-0", Version: testVersion, SandboxCount: 100}
	response, err := c.getClient(c.getActiveScheduler()).Prewarm(t.Context(), request)
	require.NoError(t, err)
	require.EqualValues(t, 40, response.SandboxCount)
	require.EqualValues(t, 4, response.HostCount)
}

// Sixteen schedulers serve eight placers, half of which use the standby of the first cell while the
// others use its active scheduler. All of them see the same few warm idle hosts, and their clients
// retry at once. The hosts must end up exactly full: no slot is used twice and none is leaked. The end-to-end
// test of the same name adds gateways, the ledger and real sandboxes.
func TestStaleViews(t *testing.T) {
	t.Parallel()
	const slotCount = 4 * 4 * 3
	c := startCluster(t, clusterSize{schedulerCount: 16, cellCount: 4, hostsPerCell: 4, slotsPerHost: 3})
	var placers []*placer.Placer
	for index := range 8 {
		members := membership.NewStaticWatcher(nil)
		members.SetView(c.copyViewWithout(func(member *wire.Member) bool {
			return index%2 == 1 && member == c.getActiveScheduler().member
		}))
		placers = append(placers, c.startPlacer(members))
	}
	for _, name := range []string{"host-0", "host-5"} {
		_, err := c.hosts[name].Prewarm(t.Context(), testVersion, 3, time.Hour)
		require.NoError(t, err)
	}

	var mu sync.Mutex
	running := make(map[string][]uint64)
	var runningCount atomic.Int64
	var clients sync.WaitGroup
	deadline := time.Now().Add(waitTimeout)
	for index := range 64 {
		clients.Go(func() {
			for runningCount.Load() < slotCount && assert.True(t, time.Now().Before(deadline), "the hosts did not fill up") {
				placement, err := placers[index%len(placers)].Place(t.Context(), newRequest())
				if err == nil && c.hosts[placement.Host].release(placement.ReservationId) {
					mu.Lock()
					running[placement.Host] = append(running[placement.Host], placement.ReservationId)
					mu.Unlock()
					runningCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	for name, h := range c.hosts {
		require.Len(t, running[name], int(h.member.Slots), name)
	}
}

func TestBurstTakesReservationsMadeAheadAndReturnsTheRest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 1, cellCount: 1, hostsPerCell: 2, slotsPerHost: 100_000})
	p := c.startPlacer(nil)
	runningCount := 0
	for aheadCount, deadline := 0, time.Now().Add(waitTimeout); aheadCount < 10; runningCount++ {
		require.True(t, time.Now().Before(deadline), "no request took a reservation that was made ahead")
		request := newRequest()
		placement, err := p.Place(t.Context(), request)
		require.NoError(t, err)
		require.True(t, c.hosts[placement.Host].release(placement.ReservationId))
		if placement.ReservationId != request.ReservationId {
			aheadCount++
		}
	}
	c.waitForBusyCount(runningCount)
}
