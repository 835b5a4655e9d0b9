package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/clusterversion"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// AnnouncementInterval is the longest time between two announcements of a store.
	AnnouncementInterval = 5 * time.Second

	// streamTimeout reopens a silent stream. The new request makes TCP notice a connection whose
	// other end has lost power.
	streamTimeout  = AnnouncementInterval + 2*time.Second
	reconnectDelay = 50 * time.Millisecond
)

// Run watches every store until ctx ends, or until a store announces that this binary is too old.
func (r *Router) Run(ctx context.Context) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopFunctions := map[string]context.CancelFunc{}
	for {
		changed := r.Changed()
		if required := r.table.Load().oldestNodeVersion; required > clusterversion.Latest {
			return fmt.Errorf("the stores need nodes of cluster version %d or later, and this binary supports up to %d; upgrade it", required, clusterversion.Latest)
		}
		addresses := r.listWatchAddresses()
		for address, stop := range stopFunctions {
			if !addresses[address] {
				stop()
				delete(stopFunctions, address)
			}
		}
		for address := range addresses {
			if stopFunctions[address] == nil {
				watchContext, stop := context.WithCancel(ctx)
				stopFunctions[address] = stop
				watchers.Go(func() { r.watchStore(watchContext, address) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// listWatchAddresses returns the members' addresses, and the seeds while no member answers.
func (r *Router) listWatchAddresses() map[string]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addresses := map[string]bool{}
	isConnected := false
	for _, store := range r.Stores() {
		addresses[store.Address] = true
		isConnected = isConnected || r.announcements[store.Address] != nil
	}
	if !isConnected {
		for _, seed := range r.config.Seeds {
			addresses[seed] = true
		}
	}
	return addresses
}

func (r *Router) watchStore(ctx context.Context, address string) {
	for ctx.Err() == nil {
		err := r.receiveAnnouncements(ctx, address)
		r.config.Logger.Debug("leader stream ended", "address", address, "error", err)
		r.setAnnouncement(address, nil)
		select {
		case <-time.After(reconnectDelay + rand.N(reconnectDelay)):
		case <-ctx.Done():
		}
	}
}

func (r *Router) receiveAnnouncements(ctx context.Context, address string) error {
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(streamTimeout, cancel)
	defer timeout.Stop()
	client := wire.NewStoreRoutingClient(r.config.Endpoint.Conn(address, transport.ClassControl))
	stream, err := client.WatchLeaders(ctx, &wire.WatchLeadersRequest{IsDeferrable: r.config.IsDeferrable}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	var previous *wire.LeaderAnnouncement
	for {
		announcement, err := stream.Recv()
		if err != nil {
			return err
		}
		timeout.Reset(streamTimeout)
		r.setAnnouncement(address, announcement)
		for peerAddress, count := range announcement.ConnectionCounts {
			if previous != nil && count > previous.ConnectionCounts[peerAddress] {
				pings.Go(func() { r.refreshConnection(ctx, peerAddress) })
			}
		}
		previous = announcement
	}
}

// refreshConnection reconnects to a store that has returned, before it is given groups to lead. The
// connection may be in its backoff, or may still look open after the store has lost power.
func (r *Router) refreshConnection(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	conn := r.config.Endpoint.Conn(address, transport.ClassControl)
	conn.ResetConnectBackoff()
	_, _ = wire.NewStoreRoutingClient(conn).Ping(ctx, &wire.Empty{}) // A failure closes the dead connection.
}

// setAnnouncement records the announcement of the store at address; nil withdraws it.
func (r *Router) setAnnouncement(address string, announcement *wire.LeaderAnnouncement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if proto.Equal(r.announcements[address], announcement) {
		return
	}
	if announcement == nil {
		delete(r.announcements, address)
	} else {
		r.announcements[address] = announcement
	}
	previous := r.table.Load()
	r.table.Store(previous.merge(r.announcements))
	close(previous.replaced)
}
