package membership

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// peerViewInterval leaves a working catalog time to answer first.
const peerViewInterval = 500 * time.Millisecond

type peerViewServer struct {
	wire.UnimplementedPeerViewServer
	watcher *Watcher
}

func (s peerViewServer) GetView(context.Context, *wire.Empty) (*wire.ViewUpdate, error) {
	if !s.watcher.IsReady() {
		return nil, status.Error(codes.Unavailable, "this store has no view of the members yet")
	}
	view := s.watcher.View()
	return &wire.ViewUpdate{Revision: view.revision, LastEpoch: view.lastEpoch, Complete: true, Members: slices.Collect(maps.Values(view.byEpoch))}, nil
}

// ShareAmongStores serves the view to other stores. Until the catalog has sent one, the returned task asks those for theirs,
// because a store that starts during the catalog's outage could otherwise lead shards and place nothing.
func (w *Watcher) ShareAmongStores(listStores func() []*wire.Store) func(context.Context) error {
	wire.RegisterPeerViewServer(w.config.Endpoint, peerViewServer{watcher: w})
	empty := w.current.Load()
	return func(ctx context.Context) error {
		for SleepWithJitter(ctx, peerViewInterval) && !w.IsReady() {
			for _, store := range listStores() {
				go func() {
					ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
					defer cancel()
					update, err := wire.NewPeerViewClient(w.config.Endpoint.Conn(store.Address, transport.ClassControl)).GetView(ctx, &wire.Empty{})
					if err == nil && w.current.CompareAndSwap(empty, newPublishedView(empty.view.apply(update))) {
						w.announceReplacement(empty)
					}
				}()
			}
		}
		return nil
	}
}
