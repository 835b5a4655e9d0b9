package scheduler_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/schedulerclient"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/store/placer"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

var (
	testManifest = chunk.Hash{1}
	testVersion  = &wire.Version{Function: "seat-hold", Manifest: testManifest[:], WorkingSetBytes: 3 << 20}
)

// node is one process of a test cluster.
type node struct {
	member   *wire.Member
	endpoint *transport.Endpoint
	stop     func()
}

// fakeHost implements schedulerclient.Host for testVersion, with real slots and fake sandboxes.
type fakeHost struct {
	*node
	client   *schedulerclient.Client
	slots    *slots.Pool[fakeSandbox]
	isCached atomic.Bool
}

type fakeSandbox struct {
	exited context.Context
	exit   context.CancelFunc
}

func (s fakeSandbox) Kill()     { s.exit() }
func (fakeSandbox) Freeze()     {}
func (s fakeSandbox) WaitExit() { <-s.exited.Done() }

func (h *fakeHost) restoreSandbox(context.Context, *wire.Version) (s fakeSandbox, _ error) {
	h.isCached.Store(true)
	s.exited, s.exit = context.WithCancel(context.Background())
	return s, nil
}

func (h *fakeHost) Reserve(reservation *wire.Reservation) {
	h.slots.Reserve(reservation.Id, reservation.Version, int(reservation.PromisedIdleCount))
}

func (h *fakeHost) CancelReservation(reservationID uint64) { h.slots.Cancel(reservationID) }

func (h *fakeHost) Evict(eviction *wire.Eviction) {
	h.slots.TrimIdle(eviction.VersionKey, int(eviction.KeptIdleCount))
}

func (h *fakeHost) Prefetch(_ context.Context, prefetch *wire.Prefetch) (int, error) {
	h.isCached.Store(true)
	return len(h.slots.Prewarm(prefetch.Version, int(prefetch.SandboxCount), time.Hour)), nil
}

func (*fakeHost) UpdatePlan(*wire.PlanUpdate)                 {}
func (*fakeHost) ListMemoryEstimates() []*wire.MemoryEstimate { return nil }
func (*fakeHost) ListVersions() []chunk.Hash                  { return []chunk.Hash{testManifest} }

func (h *fakeHost) GetLoad() *wire.HostLoad {
	return &wire.HostLoad{BusyCount: uint32(h.slots.GetCounts().Running), CoreCount: 2, FreeMemoryBytes: 1 << 50}
}

func (h *fakeHost) GetVersionReport(chunk.Hash) *wire.VersionReport {
	counts := h.slots.GetCounts()
	report := &wire.VersionReport{Key: placement.KeyOf(testManifest[:]), BusyCount: uint32(counts.Running), IdleCount: uint32(counts.Idle)}
	if h.isCached.Load() {
		report.State = wire.VersionState_VERSION_STATE_OPEN
	}
	return report
}

// cluster is real schedulers, placers and sessions on loopback, with a member view that tests set.
type cluster struct {
	t          *testing.T
	members    *membership.Watcher
	admin      *transport.Endpoint
	schedulers map[string]*node
	hosts      map[string]*fakeHost
}

type clusterSize struct {
	schedulerCount, cellCount, hostsPerCell, slotsPerHost int
}

// startCluster returns once every host has a session with the active scheduler of its cell.
func startCluster(t *testing.T, size clusterSize) *cluster {
	c := &cluster{
		t:          t,
		members:    membership.NewStaticWatcher(nil),
		admin:      transporttest.NewEndpoint(t, "admin"),
		schedulers: make(map[string]*node),
		hosts:      make(map[string]*fakeHost),
	}
	var members []*wire.Member
	addNode := func(member *wire.Member) *node {
		endpoint := transporttest.NewEndpoint(t, member.Name)
		member.Address, member.Epoch = endpoint.Address(), uint64(len(members)+1)
		members = append(members, member)
		return &node{member: member, endpoint: endpoint}
	}
	for index := range size.schedulerCount {
		n := addNode(&wire.Member{Name: fmt.Sprintf("scheduler-%d", index), Role: wire.Role_ROLE_SCHEDULER})
		routes, err := router.New(router.Config{Endpoint: n.endpoint, Seeds: []string{n.member.Address}}) // never run
		require.NoError(t, err)
		s, err := scheduler.New(scheduler.Config{Endpoint: n.endpoint, Router: routes, Members: c.members})
		require.NoError(t, err)
		n.stop = transporttest.Start(t, n.endpoint.Serve, s.Run)
		c.schedulers[n.member.Name] = n
	}
	for index := range size.cellCount * size.hostsPerCell {
		h := &fakeHost{node: addNode(&wire.Member{
			Name:  fmt.Sprintf("host-%d", index),
			Role:  wire.Role_ROLE_HOST,
			Cell:  fmt.Sprintf("cell-%d", index/size.hostsPerCell),
			Slots: uint32(size.slotsPerHost),
		})}
		h.client = schedulerclient.New(schedulerclient.Config{Endpoint: h.endpoint, Members: c.members, Host: h})
		h.slots = slots.New(slots.Config[fakeSandbox]{
			Capacity: size.slotsPerHost, Restore: h.restoreSandbox,
			OnChange: h.client.MarkChanged, OnSettle: h.client.SettleCredit, OnScarceSlotFreed: h.client.Flush,
		})
		t.Cleanup(h.slots.Close)
		h.client.SetLease(membership.State{Epoch: h.member.Epoch, Cell: h.member.Cell, Valid: true})
		h.stop = transporttest.Start(t, h.endpoint.Serve, h.client.Run)
		c.hosts[h.member.Name] = h
	}
	c.members.SetView(membership.NewView(members))
	c.waitForFleet(func(hosts []*wire.HostStatus) bool { return len(hosts) == len(c.hosts) })
	return c
}

func (c *cluster) getClient(n *node) wire.SchedulerClient {
	return wire.NewSchedulerClient(c.admin.Conn(n.member.Address, transport.ClassControl))
}

// waitForFleet waits until the active schedulers' view of the hosts satisfies condition.
func (c *cluster) waitForFleet(condition func([]*wire.HostStatus) bool) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		var hosts []*wire.HostStatus
		for _, member := range c.members.View().Schedulers() {
			fleet, err := c.getClient(c.schedulers[member.Name]).GetFleetStatus(c.t.Context(), &wire.FleetStatusRequest{Version: testVersion})
			if err != nil {
				return false
			}
			hosts = append(hosts, fleet.Hosts...)
		}
		return condition(hosts)
	}, waitTimeout, pollInterval)
}

// startPlacer returns a placer that has placed and cancelled one request. With a members of nil it
// uses the cluster's view.
func (c *cluster) startPlacer(members *membership.Watcher) *placer.Placer {
	if members == nil {
		members = c.members
	}
	endpoint := transporttest.NewEndpoint(c.t, "store")
	p, err := placer.New(placer.Config{Endpoint: endpoint, Members: members})
	require.NoError(c.t, err)
	transporttest.Start(c.t, p.Run)
	p.Cancel(c.waitForPlacement(p))
	c.waitForBusyCount(0)
	return p
}

func requestCredit(p *placer.Placer) *wire.PlaceResponse {
	responses := make(chan *wire.PlaceResponse, 1)
	p.Place(&wire.PlaceRequest{Version: testVersion}, func(response *wire.PlaceResponse) { responses <- response })
	return <-responses
}

func (c *cluster) waitForPlacement(p *placer.Placer) (credit *wire.Credit) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		credit = requestCredit(p).GetCredit()
		return credit != nil
	}, waitTimeout, pollInterval)
	return credit
}

func (c *cluster) getHost(credit *wire.Credit) *fakeHost {
	return c.hosts[c.members.View().MemberByEpoch(credit.HostEpoch).GetName()]
}

// release starts a run that never ends, and reports whether the host had a slot.
func (c *cluster) release(credit *wire.Credit) bool {
	return c.getHost(credit).slots.Claim(credit.ReservationId, testVersion) != nil
}

// waitForBusyCount waits until the hosts, and then their schedulers, count expected busy slots.
func (c *cluster) waitForBusyCount(expected int) {
	c.t.Helper()
	c.waitForFleet(func(hosts []*wire.HostStatus) bool {
		actual := 0
		for _, host := range hosts {
			if int(host.BusyCount) != c.hosts[host.Name].slots.GetCounts().Busy() {
				return false
			}
			actual += int(host.BusyCount)
		}
		return actual == expected
	})
}

func (c *cluster) getActiveScheduler() *node {
	return c.schedulers[c.members.View().SchedulersFor("cell-0")[0].Name]
}

// copyViewWithout returns the cluster's view without the members for which remove is true.
func (c *cluster) copyViewWithout(remove func(*wire.Member) bool) *membership.View {
	view := c.members.View()
	return membership.NewView(slices.DeleteFunc(slices.Concat(view.Hosts(), view.Schedulers()), remove))
}
