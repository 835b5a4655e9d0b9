package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestHostWithDetoursReachesALeaderBehindAFailedLink(t *testing.T) {
	relay, leader, host := transporttest.NewEndpoint(t, "relay"), transporttest.NewEndpoint(t, "leader"), transporttest.NewEndpoint(t, "host")
	stores := []*wire.Store{{Name: leader.Name(), Address: leader.Address()}, {Name: relay.Name(), Address: relay.Address()}}
	terms := make(chan map[uint32]uint64, 1)
	terms <- map[uint32]uint64{1: 1}
	for endpoint, terms := range map[*transport.Endpoint]chan map[uint32]uint64{relay: nil, leader: terms} {
		fake := &fakeStore{terms: terms, stores: &stores, handle: func(context.Context) error { return nil }}
		wire.RegisterStoreRoutingServer(endpoint, fake)
		wire.RegisterStorePeerServer(endpoint, fake)
	}
	relay.ServeDetours(func(string) bool { return true })
	host.SetIsolatedFrom(leader.Address(), true)
	routes, err := router.New(router.Config{Endpoint: host, Seeds: []string{relay.Address()}, IsDeferrable: true})
	require.NoError(t, err)
	transporttest.Start(t, relay.Serve, leader.Serve, routes.Run)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, routes.WaitReady(ctx))

	routes.EnableDetours()
	require.NoError(t, callGroup(ctx, routes))
}
