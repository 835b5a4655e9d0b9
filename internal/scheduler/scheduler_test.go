package scheduler_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/store/placer"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestFullClusterRefusesWithRetryAfterAndRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 1, cellCount: 2, hostsPerCell: 1, slotsPerHost: 4})
	p := c.startPlacer(nil)
	for range 7 {
		require.True(t, c.release(c.waitForPlacement(p)))
	}
	last := c.waitForPlacement(p)
	refusal := requestCredit(p)
	require.Equal(t, policy.ReasonNoSlot, refusal.RefusalReason)
	require.Positive(t, refusal.RetryAfterMs)

	p.Cancel(last)
	require.Equal(t, last.HostEpoch, c.waitForPlacement(p).HostEpoch)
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

			// The first credits may be pooled, or have to wait for the standby's streams, which the fixture does not.
			for c.waitForPlacement(p).Scheduler == active.member.Address {
			}
			for range 100 {
				credit := requestCredit(p).GetCredit()
				require.NotNil(t, credit)
				require.NotEqual(t, active.member.Address, credit.Scheduler)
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
		require.Same(t, c.hosts["host-1"], c.getHost(c.waitForPlacement(p)))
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
	p := c.startPlacer(nil)
	home := c.waitForPlacement(p)
	require.Equal(t, map[string]int{home.Cell: 1}, seededCounts, "the cell that retains the version takes its traffic")
	require.True(t, c.release(home))
	c.waitForBusyCount(1)
	c.getHost(home).slots.Reset()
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
		c.hosts[name].slots.Prewarm(testVersion, 3, time.Hour)
	}

	var runningCount atomic.Int64
	var clients sync.WaitGroup
	deadline := time.Now().Add(waitTimeout)
	for index := range 64 {
		clients.Go(func() {
			for runningCount.Load() < slotCount && assert.True(t, time.Now().Before(deadline), "the hosts did not fill up") {
				if credit := requestCredit(placers[index%len(placers)]).GetCredit(); credit != nil && c.release(credit) {
					runningCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	for name, h := range c.hosts {
		require.EqualValues(t, h.member.Slots, h.slots.GetCounts().Running, name)
	}
}

func TestBurstTakesPooledCreditsAndReturnsTheRest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 1, cellCount: 1, hostsPerCell: 2, slotsPerHost: 100_000})
	p := c.startPlacer(nil)
	runningCount := 0
	for pooledCount, deadline := 0, time.Now().Add(waitTimeout); pooledCount < 10; runningCount++ {
		require.True(t, time.Now().Before(deadline), "no request took a pooled credit")
		responses := make(chan *wire.PlaceResponse, 1)
		p.Place(&wire.PlaceRequest{Version: testVersion}, func(response *wire.PlaceResponse) { responses <- response })
		pooledCount += len(responses)
		require.True(t, c.release((<-responses).Credit))
	}
	c.waitForBusyCount(runningCount)
}

func TestPrewarmOfACappedFunctionWaitsForTheExitOfUsedSandboxes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterSize{schedulerCount: 1, cellCount: 1, hostsPerCell: 1, slotsPerHost: 8})
	version, host := proto.CloneOf(testVersion), c.hosts["host-0"]
	version.Config = &wire.FunctionConfig{MaxConcurrency: 1}
	slot := host.slots.Claim(1, version)
	_, _, err := slot.WaitRestored(t.Context())
	require.NoError(t, err)
	slot.Free(true)
	c.waitForFleet(func(hosts []*wire.HostStatus) bool { return hosts[0].IdleCount == 1 })
	response, err := c.getClient(c.getActiveScheduler()).Prewarm(t.Context(), &wire.PrewarmCellRequest{Cell: "cell-0", Version: version, SandboxCount: 1})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.SandboxCount)
}
