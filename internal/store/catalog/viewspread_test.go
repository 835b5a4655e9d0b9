package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// The only bound on time is a lower one, which a busy machine cannot break.
func TestViewChangeIsNotSentToAllHostsAtOnce(t *testing.T) {
	const hostCount, watcherCount = 1000, 30
	f := startFixture(t, longLease)
	register := func(index int) error {
		request := &wire.RegisterRequest{Nonce: 1, Member: &wire.Member{Name: fmt.Sprint("host-", index), Address: f.endpoint.Address(), Role: wire.Role_ROLE_HOST}}
		_, err := router.CallMethod(t.Context(), f.router, router.CatalogGroup, wire.NewMembershipClient, wire.MembershipClient.Register, request)
		return err
	}
	var registrations errgroup.Group
	registrations.SetLimit(50)
	for index := range hostCount {
		registrations.Go(func() error { return register(index) })
	}
	require.NoError(t, registrations.Wait())
	watchers := make([]*membership.Watcher, watcherCount)
	for index := range watchers {
		watchers[index] = membership.NewWatcher(membership.Config{Endpoint: f.endpoint, Router: f.router})
		transporttest.Start(t, watchers[index].Run)
	}
	waitForHostCount := func(count int) {
		f.waitUntil(func() bool {
			return !slices.ContainsFunc(watchers, func(watcher *membership.Watcher) bool { return len(watcher.View().Hosts()) < count })
		})
	}
	waitForHostCount(hostCount)
	time.Sleep(2 * hostCount * hostPausePerMember) // The pause after an update would delay the next one too.

	changeTime := time.Now()
	require.NoError(t, register(hostCount))
	waitForHostCount(hostCount + 1)
	require.Greater(t, time.Since(changeTime), 100*time.Millisecond, "each delay is uniform over 200 ms")
}
