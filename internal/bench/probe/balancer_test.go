package probe

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBalancerMovesTheRequestsOfASilentGatewayToTheOthers(t *testing.T) {
	var isSilent atomic.Bool
	var gateways []string
	for index := range 3 {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if index == 0 && isSilent.Load() {
				<-r.Context().Done()
			}
			if r.Method == http.MethodPost {
				w.WriteHeader(http.StatusAccepted)
			}
		}))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		gateways = append(gateways, server.URL)
	}
	pool, err := Open(t.Context(), gateways, "token", 1)
	require.NoError(t, err)
	defer pool.Close()
	var balancer sync.WaitGroup
	defer balancer.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	balancer.Go(func() { pool.BalanceByHealth(ctx) })
	// On a busy machine any gateway can fail a check, so each state is awaited.
	waitForCounts := func(expected map[string]int) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			actual := map[string]int{}
			for route := range 12 {
				if response := pool.Submit(ctx, route, Request{Function: "f", ID: "id"}); response.IsAccepted() {
					actual[response.Gateway]++
				}
			}
			require.Equal(collect, expected, actual)
			require.Equal(collect, len(expected) == 3, slices.Contains(pool.ListHealthyGateways(), gateways[0]))
		}, time.Minute, 10*time.Millisecond)
	}
	evenCounts := map[string]int{gateways[0]: 4, gateways[1]: 4, gateways[2]: 4}
	waitForCounts(evenCounts)
	isSilent.Store(true)
	waitForCounts(map[string]int{gateways[1]: 6, gateways[2]: 6})
	isSilent.Store(false)
	waitForCounts(evenCounts)
}

func TestRequestToASilentGatewayEndsWhileAllHaveFailed(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-r.Context().Done()
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	pool, err := Open(t.Context(), []string{server.URL}, "token", 1)
	require.NoError(t, err)
	defer pool.Close()
	period, end := context.WithCancel(t.Context())
	end()
	pool.connections[0].health.period.Store(&period)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Zero(t, pool.Submit(ctx, 0, Request{Function: "f", ID: "id"}).Status)
	require.NoError(t, ctx.Err())
}
