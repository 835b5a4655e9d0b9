package router

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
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
	// detourDelay gives a direct connection the time to be established, or to be established again.
	detourDelay = 500 * time.Millisecond
)

// Run watches every store until ctx ends.
func (r *Router) Run(ctx context.Context) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopFunctions := map[string]context.CancelFunc{}
	for {
		changed := r.Changed()
		addresses := r.listWatchAddresses()
		for address, stop := range stopFunctions {
			if _, isWatched := addresses[address]; !isWatched {
				stop()
				delete(stopFunctions, address)
			}
		}
		for address, isDetour := range addresses {
			if stopFunctions[address] == nil {
				watchContext, stop := context.WithCancel(ctx)
				stopFunctions[address] = stop
				watch := r.watchStore
				if isDetour {
					watch = r.watchDetour
				}
				watchers.Go(func() { watch(watchContext, address) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// listWatchAddresses returns the members' addresses, the seeds while no member answers or the cluster is undecided,
// and a detour to each silent member through each that answers and hears it. The value tells whether an address is a detour.
func (r *Router) listWatchAddresses() map[string]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addresses := map[string]bool{}
	isConnected := false
	for _, store := range r.Stores() {
		addresses[store.Address] = false
		if !r.isAnswering(store.Address) {
			continue
		}
		isConnected = true
		for _, target := range r.Stores() {
			// Each try of a detour costs a TLS handshake. Hosts are too many for that, unless they run callers.
			isHeard := !slices.Contains(r.announcements[store.Address].SilentStores, target.Name)
			if r.announcements[target.Address] == nil && isHeard && (!r.config.IsDeferrable || r.hasDetours) {
				addresses[transport.FormatDetour(store.Address, target.Address)] = true
			}
		}
	}
	if !isConnected || r.config.Endpoint.GetClusterID() == 0 {
		for _, seed := range r.config.Seeds {
			addresses[seed] = false
		}
	}
	return addresses
}

// EnableDetours makes a router with IsDeferrable take detours too.
func (r *Router) EnableDetours() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasDetours = true
	r.publishTableLocked(r.clusterID)
}

// ServeDetours lets other nodes reach the stores through this one. It must precede the endpoint's Serve.
func (r *Router) ServeDetours() {
	r.config.Endpoint.ServeDetours(func(targetAddress string) bool {
		return slices.ContainsFunc(r.Stores(), func(store *wire.Store) bool { return store.Address == targetAddress })
	})
}

// watchDetour makes a store's announcements, and so its routes, arrive under a detour's address. ctx ends
// when the store answers directly again, which withdraws them.
func (r *Router) watchDetour(ctx context.Context, address string) {
	select {
	case <-time.After(detourDelay):
		r.watchStore(ctx, address)
		r.config.Endpoint.Disconnect(address)
	case <-ctx.Done():
	}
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
	request := &wire.WatchLeadersRequest{IsDeferrable: r.config.IsDeferrable}
	if r.config.Endpoint.GetClusterID() != 0 || r.config.FormerClusterID != 0 {
		request.MemberName = r.config.Endpoint.Name()
	}
	stream, err := client.WatchLeaders(ctx, request, grpc.WaitForReady(true))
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
		if previous == nil && r.isUnfamiliar(announcement) && !clock.Sleep(ctx, unfamiliarDelay) {
			return ctx.Err()
		}
		if err := r.checkCluster(address, announcement); err != nil {
			return err
		}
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
	// No cluster shrinks to one store, so this one has returned with a disk from before the others joined. It cannot
	// know that while they are down.
	isOutdated := len(announcement.GetStores()) == 1 && (r.config.ListsSeveralStores || len(r.Stores()) > 1)
	if isOutdated {
		announcement = outdatedAnnouncement
	}
	isChanged := !proto.Equal(r.announcements[address], announcement)
	if isOutdated && isChanged {
		r.config.Logger.Warn(ErrSoleStore.Error(), "address", address)
	}
	if announcement == nil {
		delete(r.announcements, address)
	} else {
		r.announcements[address] = announcement
	}
	clusterID := r.selectCluster()
	if !isChanged && clusterID == r.clusterID {
		return
	}
	r.publishTableLocked(clusterID)
}

func (r *Router) publishTableLocked(clusterID uint64) {
	previous := r.table.Load()
	base := previous
	if clusterID != r.clusterID && r.clusterID != 0 {
		base = previous.clear()
	}
	r.clusterID = clusterID
	announcements := maps.Clone(r.announcements)
	maps.DeleteFunc(announcements, func(_ string, other *wire.LeaderAnnouncement) bool {
		return other != outdatedAnnouncement && other.ClusterId != clusterID
	})
	r.adoptClusterVersion(announcements)
	r.table.Store(base.merge(announcements))
	close(previous.replaced)
}
