package origin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	repairInterval = 500 * time.Millisecond
	// checkBatchCount chunks are checked in one call, and copyBatchCount are copied in one call.
	checkBatchCount = 256
	copyBatchCount  = 32
)

// repairer copies this store's chunks to the other stores that should have them.
//
// It checks every chunk against a store when that store's generation or the list of stores has changed,
// and otherwise only the chunks written since the last check.
type repairer struct {
	disk *disk

	peersMu sync.Mutex
	peers   map[string]*peerState // by name
}

// peerState is what is known to be on another store. repairer.peersMu guards it.
type peerState struct {
	// isChecked means that the store had everything but unchecked in generation, for the list stores.
	isChecked  bool
	generation uint64
	stores     []string
	unchecked  []chunk.Hash
}

func newRepairer(d *disk) *repairer {
	return &repairer{disk: d, peers: map[string]*peerState{}}
}

func listNames(stores []*wire.Store) []string {
	names := make([]string, len(stores))
	for index, store := range stores {
		names[index] = store.Name
	}
	return names
}

func (r *repairer) addUnchecked(hashes []chunk.Hash) {
	r.peersMu.Lock()
	defer r.peersMu.Unlock()
	for _, peer := range r.peers {
		peer.unchecked = append(peer.unchecked, hashes...)
	}
}

func (r *repairer) getStatus() *wire.OriginReplicationStatus {
	// The scrub changes the generation, so it must be seen to have ended before the generation is read.
	status := &wire.OriginReplicationStatus{Scrubbed: r.disk.replica.isScrubbed(), Location: diskLocation, SynchronizedGenerations: map[string]uint64{}}
	status.Generation = r.disk.replica.generation.Load()
	stores := wire.ListMemberKeys(r.disk.config.Router.Stores())
	r.peersMu.Lock()
	defer r.peersMu.Unlock()
	for name, peer := range r.peers {
		if peer.isChecked && len(peer.unchecked) == 0 && slices.Equal(peer.stores, stores) {
			status.SynchronizedGenerations[name] = peer.generation
		}
	}
	return status
}

// run repairs each other store, for as long as it is listed, until ctx ends.
func (r *repairer) run(ctx context.Context) {
	type storeKey struct{ name, address string }
	var workers membership.Workers[storeKey]
	defer workers.Stop()
	for isRunning := true; isRunning; isRunning = membership.SleepWithJitter(ctx, repairInterval) {
		expected := map[storeKey]func(context.Context){}
		for _, store := range r.disk.config.Router.Stores() {
			if store.Name != r.disk.config.Endpoint.Name() {
				expected[storeKey{store.Name, store.Address}] = func(ctx context.Context) { r.repairStore(ctx, store) }
			}
		}
		workers.Reconcile(ctx, expected)
	}
}

func (r *repairer) repairStore(ctx context.Context, store *wire.Store) {
	peer := &peerState{}
	r.peersMu.Lock()
	r.peers[store.Name] = peer
	r.peersMu.Unlock()
	for isRunning := true; isRunning; isRunning = membership.SleepWithJitter(ctx, repairInterval) {
		if err := r.checkStore(ctx, store, peer); err != nil {
			r.peersMu.Lock()
			wasChecked := peer.isChecked
			*peer = peerState{}
			r.peersMu.Unlock()
			if wasChecked && ctx.Err() == nil {
				r.disk.config.Logger.Warn("cannot check origin replica", "store", store.Name, "error", err)
			}
		}
	}
	r.peersMu.Lock()
	defer r.peersMu.Unlock()
	if r.peers[store.Name] == peer {
		delete(r.peers, store.Name)
	}
}

func (r *repairer) checkStore(ctx context.Context, store *wire.Store, peer *peerState) error {
	status, err := getReplicationStatus(ctx, r.disk.config.Endpoint, store)
	if err != nil {
		return err
	}
	stores := r.disk.config.Router.Stores()
	r.peersMu.Lock()
	hashes, checkedCount := slices.Clone(peer.unchecked), len(peer.unchecked)
	peer.isChecked = peer.isChecked && peer.generation == status.Generation && slices.Equal(peer.stores, wire.ListMemberKeys(stores))
	needsFullCheck := !peer.isChecked
	r.peersMu.Unlock()
	if needsFullCheck {
		hashes = r.disk.replica.listHashes()
		// Stores that repair the same peer use different orders, so they seldom copy the same chunk.
		rand.Shuffle(len(hashes), func(a, b int) { hashes[a], hashes[b] = hashes[b], hashes[a] })
	}
	hashes = slices.DeleteFunc(hashes, func(hash chunk.Hash) bool { return !isReplica(stores, store.Name, hash) })
	for batch := range slices.Chunk(hashes, checkBatchCount) {
		err := r.copyMissing(ctx, store, batch)
		// A store without room names the live chunks that it lacks in its audit, and later reads them from the listed stores.
		if grpcstatus.Code(err) == codes.FailedPrecondition && slices.Contains(listNames(stores), r.disk.config.Endpoint.Name()) {
			break
		} else if err != nil {
			return err
		}
	}
	r.peersMu.Lock()
	defer r.peersMu.Unlock()
	*peer = peerState{isChecked: true, generation: status.Generation, stores: wire.ListMemberKeys(stores), unchecked: slices.Clone(peer.unchecked[checkedCount:])}
	return nil
}

func (r *repairer) copyMissing(ctx context.Context, store *wire.Store, hashes []chunk.Hash) error {
	findCtx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	missing, err := r.disk.findMissingOn(findCtx, store, hashes, false)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(missing, copyBatchCount) {
		if err := r.requestPull(ctx, store, batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) requestPull(ctx context.Context, store *wire.Store, hashes []chunk.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	endpoint := r.disk.config.Endpoint
	request := &wire.PullReplicasRequest{Hashes: chunk.JoinHashes(hashes), SourceName: endpoint.Name(), SourceAddress: endpoint.Address()}
	_, err := newBulkClient(endpoint, store).PullReplicas(ctx, request)
	return err
}
