package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestOnlyARenewalBetweenFailedProbesRevokesALease(t *testing.T) {
	now := time.Unix(0, 0)
	table := newLeaseTable(defaultLeaseDuration, now)
	advance := func() time.Time { now = now.Add(time.Millisecond); return now }
	renew := func() bool { return len(table.renew([]uint64{1}, func(uint64) bool { return true }, advance())) == 0 }
	probe := func(isReachable bool) bool { return table.recordProbe(&wire.Member{Epoch: 1}, isReachable, advance()) }
	require.True(t, renew())

	// A partition heals during the last probe that fails.
	require.False(t, probe(false))
	startTime := advance()
	require.True(t, renew())
	table.recordProbe(&wire.Member{Epoch: 2}, true, advance())
	require.False(t, table.recordProbe(&wire.Member{Epoch: 1}, false, startTime))
	require.False(t, probe(true))

	require.False(t, probe(false))
	require.True(t, renew())
	renewalTime := now
	require.False(t, probe(false), "no host has been reached since")
	table.recordProbe(&wire.Member{Epoch: 2}, true, advance())
	require.True(t, probe(false))
	require.False(t, renew())

	// The host may not have heard of it, so the epoch lasts as long as its last renewal.
	members := []*wire.Member{{Epoch: 1}}
	for len(table.takeExpired(members, advance())) == 0 {
		table.renew(nil, nil, now)
	}
	require.Greater(t, now.Sub(renewalTime), defaultLeaseDuration)
}

func TestHostThatAcceptsNoConnectionHoldsNoLease(t *testing.T) {
	checkLeaseIsRevoked(t, wire.Role_ROLE_HOST)
}

func TestSchedulerThatAcceptsNoConnectionHoldsNoLease(t *testing.T) {
	checkLeaseIsRevoked(t, wire.Role_ROLE_SCHEDULER)
}

func checkLeaseIsRevoked(t *testing.T, role wire.Role) {
	f := startFixture(t, defaultLeaseDuration)
	startMember := func(name string) (*transport.Endpoint, *membership.Lease) {
		endpoint, routes := f.NewClient(name)
		lease := membership.NewLease(membership.LeaseConfig{Endpoint: endpoint, Router: routes, Member: &wire.Member{Role: role}})
		transporttest.Start(t, endpoint.Serve, lease.Run)
		f.waitUntil(func() bool { return lease.State().Valid })
		return endpoint, lease
	}
	startMember("reachable")
	endpoint, lease := startMember("unreachable")
	epoch := lease.State().Epoch

	setBlocked := func(isBlocked bool) {
		for index := range f.Addresses() {
			f.Store(index).Endpoint.SetIsolatedFrom(endpoint.Address(), isBlocked)
		}
	}
	setBlocked(true)
	f.waitUntil(func() bool { return f.members.View().IsEpochEnded(epoch) })
	// A new leader of the catalog lets the host register once more.
	request := &wire.RegisterRequest{Member: &wire.Member{Name: "other", Address: endpoint.Address(), Role: role}}
	f.waitUntil(func() bool {
		_, err := router.CallMethod(t.Context(), f.router, router.CatalogGroup, wire.NewMembershipClient, wire.MembershipClient.Register, request)
		return err != nil && strings.Contains(err.Error(), "cannot connect to node other")
	})
	setBlocked(false)
	f.waitUntil(func() bool { return lease.State().Valid })
}
