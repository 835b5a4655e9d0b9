package membership

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const testLease = 2500 * time.Millisecond

// fakeCatalog is both the router and the connection to a catalog with one live epoch.
type fakeCatalog struct {
	grpc.ClientConnInterface

	mu                   sync.Mutex
	lastEpoch, liveEpoch uint64
	// responseDelay applies after a request has taken effect.
	responseDelay time.Duration
	renewalCount  int
}

func (c *fakeCatalog) Call(ctx context.Context, _ uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	return call(ctx, c)
}

func (c *fakeCatalog) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	c.mu.Lock()
	switch response := response.(type) {
	case *wire.RegisterResponse:
		c.lastEpoch++
		c.liveEpoch, response.Epoch, response.Cell = c.lastEpoch, c.lastEpoch, "cell-0"
	case *wire.RenewResponse:
		c.renewalCount++
		response.LeaseMs = uint32(testLease.Milliseconds())
		response.EndedEpochs = slices.DeleteFunc(slices.Clone(request.(*wire.RenewRequest).Epochs), func(epoch uint64) bool { return epoch == c.liveEpoch })
	}
	delay := c.responseDelay
	c.mu.Unlock()
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *fakeCatalog) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func TestLeaseLapsesResumesAndRegistersAgain(t *testing.T) {
	endpoint := transporttest.NewEndpoint(t, "host")
	synctest.Test(t, func(t *testing.T) {
		catalog, states := new(fakeCatalog), make(chan State, 100)
		lease := NewLease(LeaseConfig{Endpoint: endpoint, Router: catalog, Member: &wire.Member{}, OnChange: func(state State) { states <- state }})
		transporttest.Start(t, lease.Run)
		require.Equal(t, State{Epoch: 1, Cell: "cell-0", Valid: true}, <-states)
		time.Sleep(time.Minute + time.Millisecond)
		require.Empty(t, states)

		// An answer that takes longer than the lease renews nothing.
		catalog.update(func() { catalog.responseDelay = testLease + time.Millisecond })
		slowSince := time.Now()
		require.Equal(t, State{Epoch: 1, Cell: "cell-0"}, <-states)
		require.LessOrEqual(t, time.Since(slowSince), testLease)
		time.Sleep(time.Minute)
		require.Empty(t, states)

		catalog.update(func() { catalog.responseDelay = 0 })
		require.Equal(t, State{Epoch: 1, Cell: "cell-0", Valid: true}, <-states)

		catalog.update(func() { catalog.liveEpoch = 0 })
		require.Equal(t, State{}, <-states)
		require.Equal(t, State{Epoch: 2, Cell: "cell-0", Valid: true}, <-states)
	})
}

func startHostLease(t *testing.T, catalog *fakeCatalog, relayAddress string, onChange func(State)) {
	lease := NewLease(LeaseConfig{
		Endpoint: transporttest.NewEndpoint(t, "host"),
		Router:   catalog,
		Members:  NewStaticWatcher([]*wire.Member{{Role: wire.Role_ROLE_SCHEDULER, Address: relayAddress, Epoch: 9}}),
		Member:   &wire.Member{},
		OnChange: onChange,
	})
	transporttest.Start(t, lease.Run)
}

func TestHostRenewsDirectlyWhenItsRelayIsSilent(t *testing.T) {
	scheduler := transporttest.NewEndpoint(t, "scheduler") // accepts connections, but never serves
	catalog := new(fakeCatalog)
	startHostLease(t, catalog, scheduler.Address(), nil)
	require.Eventually(t, func() (isRenewed bool) {
		catalog.update(func() { isRenewed = catalog.renewalCount >= 3 })
		return isRenewed
	}, time.Minute, 10*time.Millisecond)
}

// flakyRelay fails its first stream, and renews every lease on later ones.
type flakyRelay struct {
	wire.UnimplementedLeaseRelayServer
	streamCount, renewalCount atomic.Int64
}

func (r *flakyRelay) Renew(stream wire.LeaseRelay_RenewServer) error {
	if r.streamCount.Add(1) == 1 {
		return errors.New("the catalog has no leader")
	}
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		r.renewalCount.Add(1)
		if err := stream.Send(&wire.RenewResponse{LeaseMs: uint32(testLease.Milliseconds())}); err != nil {
			return err
		}
	}
}

func TestHostWithoutAPathToTheCatalogReturnsToItsRelay(t *testing.T) {
	scheduler, relay := transporttest.NewEndpoint(t, "scheduler"), new(flakyRelay)
	wire.RegisterLeaseRelayServer(scheduler, relay)
	transporttest.Start(t, scheduler.Serve)
	catalog := new(fakeCatalog)
	startHostLease(t, catalog, scheduler.Address(), func(State) { catalog.update(func() { catalog.responseDelay = time.Hour }) })
	require.Eventually(t, func() bool { return relay.renewalCount.Load() >= 2 }, time.Minute, 10*time.Millisecond)
}

func TestHostWithoutAPathToTheCatalogOrOneRelayUsesTheOther(t *testing.T) {
	for silentRank := range schedulersPerCell {
		relay, catalog := new(flakyRelay), new(fakeCatalog)
		schedulers := []*wire.Member{{Role: wire.Role_ROLE_SCHEDULER, Name: "a", Epoch: 8}, {Role: wire.Role_ROLE_SCHEDULER, Name: "b", Epoch: 9}}
		for rank, member := range NewView(schedulers).SchedulersFor("cell-0") {
			endpoint := transporttest.NewEndpoint(t, member.Name)
			if member.Address = endpoint.Address(); rank != silentRank {
				wire.RegisterLeaseRelayServer(endpoint, relay)
				transporttest.Start(t, endpoint.Serve)
			}
		}
		transporttest.Start(t, NewLease(LeaseConfig{
			Endpoint: transporttest.NewEndpoint(t, "host"), Router: catalog, Members: NewStaticWatcher(schedulers), Member: &wire.Member{},
			OnChange: func(State) { catalog.update(func() { catalog.responseDelay = time.Hour }) },
		}).Run)
		require.Eventually(t, func() bool { return relay.renewalCount.Load() >= 2 }, time.Minute, 10*time.Millisecond)
	}
}

func TestRelayMergesRenewalsAndSplitsTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &fakeCatalog{liveEpoch: 7}
		r := newRelay(catalog)
		var hosts sync.WaitGroup
		for epoch := range uint64(64) {
			hosts.Go(func() {
				response, err := r.renewInBatch(&wire.RenewRequest{Epochs: []uint64{epoch}})
				assert.NoError(t, err)
				assert.Equal(t, epoch != 7, slices.Equal(response.EndedEpochs, []uint64{epoch}))
			})
		}
		hosts.Wait()
		require.Equal(t, 1, catalog.renewalCount)
	})
}
