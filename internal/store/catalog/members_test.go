package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestCellsFillInOrderAndAreStableByName(t *testing.T) {
	f := startFixture(t, longLease)
	first := f.startHost("a")
	f.startHost("b")
	require.Equal(t, "cell-1", f.startHost("c").lease.State().Cell)
	require.Equal(t, "rack-7", f.startMember("d", &wire.Member{Role: wire.Role_ROLE_HOST, Cell: "rack-7"}).lease.State().Cell)

	first.stop()
	require.NoError(t, membership.ReportExit(t.Context(), f.router, first.instanceID))
	second := f.startHost("a")
	require.Equal(t, "cell-0", second.lease.State().Cell)
	require.Len(t, f.members.View().Hosts(), 4)
}

func TestCellLiesInOneZone(t *testing.T) {
	f := startFixture(t, longLease)
	startHost := func(name, zone, cell string) *testMember {
		return f.startMember(name, &wire.Member{Role: wire.Role_ROLE_HOST, Zone: zone, Cell: cell})
	}
	require.Equal(t, "east/cell-0", startHost("a", "east", "").lease.State().Cell)
	require.Equal(t, "east/rack-7", startHost("b", "east", "rack-7").lease.State().Cell)
	require.Equal(t, "west/rack-7", startHost("c", "west", "rack-7").lease.State().Cell)
	for _, move := range [][2]string{{"", "cell-0"}, {"west", "west/cell-0"}, {"east", "east/cell-0"}, {"", "cell-0"}} {
		host := startHost("d", move[0], "")
		require.Equal(t, move[1], host.lease.State().Cell)
		host.stop()
		require.NoError(t, membership.ReportExit(t.Context(), f.router, host.instanceID))
	}
}

func TestSecondProcessWaitsUntilItsNameIsFree(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_ROLE_HOST, wire.Role_ROLE_SCHEDULER, wire.Role_ROLE_GATEWAY} {
		t.Run(role.String(), func(t *testing.T) {
			f := startFixture(t, 5*time.Second)
			first := f.startMember("a", &wire.Member{Role: role})
			endpoint, stores := f.NewClient("a")
			second := membership.NewLease(membership.LeaseConfig{Endpoint: endpoint, Router: stores, Member: &wire.Member{Role: role}})
			transporttest.Start(t, second.Run)
			f.waitUntil(func() bool {
				roster, _ := router.CallMethod(t.Context(), f.router, router.CatalogGroup, wire.NewRosterClient, wire.RosterClient.GetRoster, &wire.RosterRequest{})
				return len(roster.GetDuplicateMembers()) == 1
			})
			require.Zero(t, second.State().Epoch)
			require.Equal(t, first.epoch, first.lease.State().Epoch)

			first.endpoint.SetIsolated(true)
			f.waitUntil(func() bool { return second.State().Valid })
			require.False(t, first.lease.State().Valid)
		})
	}
}

func TestCrashEndsTheEpochWithoutWaitingForTheLease(t *testing.T) {
	f := startFixture(t, longLease)
	crashed, healthy := f.startHost("a"), f.startHost("b")
	crashed.stop()
	require.NoError(t, membership.ReportExit(t.Context(), f.router, crashed.instanceID))
	f.waitUntil(func() bool { return f.members.View().IsEpochEnded(crashed.epoch) })
	require.False(t, f.members.View().IsEpochEnded(healthy.epoch))

	successor := f.startHost("a")
	require.NoError(t, membership.ReportExit(t.Context(), f.router, crashed.instanceID))
	f.startHost("c")
	require.False(t, f.members.View().IsEpochEnded(successor.epoch), "a late report ended the next process's epoch")
}

// Closing a live process's endpoint resets its connections and refuses new ones, as a REJECT rule does.
func TestRefusedConnectionEndsNoHostsEpoch(t *testing.T) {
	f := startFixture(t, longLease)
	host := f.startHost("a")
	scheduler := f.startMember("a", &wire.Member{Role: wire.Role_ROLE_SCHEDULER, Address: host.endpoint.Address()})
	host.endpoint.Close()
	f.waitUntil(func() bool { return f.members.View().IsEpochEnded(scheduler.epoch) })
	require.True(t, host.lease.State().Valid)
	require.False(t, f.members.View().IsEpochEnded(host.epoch))
}

func TestIsolatedHostLosesItsLeaseBeforeItsEpochEnds(t *testing.T) {
	f := startFixture(t, time.Second)
	f.startMember("scheduler", &wire.Member{Role: wire.Role_ROLE_SCHEDULER})
	host := f.startHost("a")
	host.endpoint.SetIsolated(true)
	f.waitUntil(func() bool { return len(f.members.View().Hosts()) == 0 })
	require.False(t, host.lease.State().Valid)

	host.endpoint.SetIsolated(false)
	f.waitUntil(func() bool {
		state := host.lease.State()
		return state.Valid && state.Epoch > host.epoch
	})
}

func TestIsolatedLeaderNeitherRenewsNorEndsLeases(t *testing.T) {
	f := startFixture(t, longLease)
	host := f.startHost("a")
	index := f.Leader(router.CatalogGroup)
	for other := range f.Addresses() {
		f.SetIsolated(other, other != index)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	leader := wire.NewMembershipClient(f.endpoint.Conn(f.Addresses()[index], transport.ClassControl))
	_, err := leader.Renew(ctx, &wire.RenewRequest{Epochs: []uint64{host.epoch}})
	require.Error(t, err)

	for other := range f.Addresses() {
		f.SetIsolated(other, other == index)
	}
	f.startHost("b")
	require.NotNil(t, f.members.View().MemberByEpoch(host.epoch))
}

func TestDrainingOutlastsRestartsOfNodeAndStores(t *testing.T) {
	f := startFixture(t, longLease)
	host := f.startHost("a")
	mustCall(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "a", Draining: true})
	f.waitUntil(func() bool { return f.members.View().Member("a").Draining })
	host.stop()
	require.NoError(t, membership.ReportExit(t.Context(), f.router, host.instanceID))
	for index := range f.Addresses() {
		f.Kill(index)
	}
	for index := range f.Addresses() {
		f.Restart(index)
	}
	require.Greater(t, f.startHost("a").epoch, host.epoch)
	require.True(t, f.members.View().Member("a").Draining)

	_, err := call(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "unknown", Draining: true})
	require.Equal(t, codes.NotFound, status.Code(err))
}
