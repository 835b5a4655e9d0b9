package scheduler_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/schedulerclient"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler"
	"github.com/burst-runtime/burst/internal/scheduler/placement"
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

// fakeHost implements schedulerclient.Host for testVersion, with slots but no sandboxes.
type fakeHost struct {
	*node
	client *schedulerclient.Client

	mu           sync.Mutex
	reservations map[uint64]bool // true once released
	settled      map[uint64]bool // released or cancelled
	state        versionState
}

func (h *fakeHost) Reserve(reservationID uint64, _ *wire.Version) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.settled[reservationID] || h.reserveLocked(reservationID)
}

// release starts a run that never ends, in the reserved slot or a free one.
func (h *fakeHost) release(reservationID uint64) (started bool) {
	h.update(func() {
		h.settled[reservationID] = true
		if started = h.reserveLocked(reservationID); started {
			h.reservations[reservationID] = true
		}
	})
	return started
}

func (h *fakeHost) reserveLocked(reservationID uint64) bool {
	if _, found := h.reservations[reservationID]; found || len(h.reservations) == int(h.member.Slots) {
		return found
	}
	h.reservations[reservationID] = false
	h.state = versionState{BusyCount: len(h.reservations), IdleCount: max(0, h.state.IdleCount-1), Cached: true}
	return true
}

func (h *fakeHost) CancelReservation(reservationID uint64) {
	h.update(func() {
		h.settled[reservationID] = true
		if !h.reservations[reservationID] {
			delete(h.reservations, reservationID)
		}
		h.state.BusyCount = len(h.reservations)
	})
}

func (h *fakeHost) Prefetch(context.Context, *wire.Version) error {
	h.update(func() { h.state.Cached = true })
	return nil
}

func (*fakeHost) AskPeers(*wire.Version, []string) {}

func (*fakeHost) UpdatePlan(*wire.PlanUpdate) {}

func (h *fakeHost) Prewarm(_ context.Context, _ *wire.Version, sandboxCount int, _ time.Duration) (int, error) {
	h.update(func() { h.state.IdleCount = sandboxCount })
	return sandboxCount, nil
}

func (h *fakeHost) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
	h.client.MarkChanged(testManifest)
}

type versionState struct {
	BusyCount, IdleCount int
	Cached               bool
}

func (h *fakeHost) GetLoad() *wire.HostLoad {
	return &wire.HostLoad{BusyCount: h.GetVersionReport(testManifest).BusyCount, CoreCount: 2}
}

func (h *fakeHost) GetVersionReport(chunk.Hash) *wire.VersionReport {
	h.mu.Lock()
	defer h.mu.Unlock()
	report := &wire.VersionReport{Key: placement.KeyOf(testManifest[:]), BusyCount: uint32(h.state.BusyCount), IdleCount: uint32(h.state.IdleCount)}
	if h.state.Cached {
		report.State = wire.VersionState_VERSION_STATE_OPEN
	}
	return report
}

func (h *fakeHost) ListVersions() []chunk.Hash { return []chunk.Hash{testManifest} }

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
		h := &fakeHost{reservations: make(map[uint64]bool), settled: make(map[uint64]bool), node: addNode(&wire.Member{
			Name:  fmt.Sprintf("host-%d", index),
			Role:  wire.Role_ROLE_HOST,
			Cell:  fmt.Sprintf("cell-%d", index/size.hostsPerCell),
			Slots: uint32(size.slotsPerHost),
		})}
		h.client = schedulerclient.New(schedulerclient.Config{Endpoint: h.endpoint, Members: c.members, Host: h})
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
			fleet, err := c.getClient(c.schedulers[member.Name]).GetFleetStatus(c.t.Context(), &wire.FleetStatusRequest{Manifest: testManifest[:]})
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

func (c *cluster) waitForPlacement(p *placer.Placer) (placement *wire.Placement, reservationID uint64) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		placement, _ = p.Place(c.t.Context(), &wire.PlaceRequest{Version: testVersion, ReservationId: rand.Uint64()})
		return placement != nil
	}, waitTimeout, pollInterval)
	return placement, placement.ReservationId
}

// waitForBusyCount waits until the hosts, and then their schedulers, count expected busy slots.
func (c *cluster) waitForBusyCount(expected int) {
	c.t.Helper()
	c.waitForFleet(func(hosts []*wire.HostStatus) bool {
		actual := 0
		for _, host := range hosts {
			if host.BusyCount != c.hosts[host.Name].GetLoad().BusyCount {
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
