package replication

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/store/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	discoveryTimeout     = time.Second
	discoveryInterval    = 20 * time.Millisecond
	discoveryLogInterval = 5 * time.Second
	// callerTimeout is how long a store that lists only itself waits for a call before it bootstraps.
	// It exceeds the 1.2 s for which a peer's failed connection can back off.
	callerTimeout = 3 * time.Second
)

// discoverDirectory finds the directory for a store with an empty disk. It adopts the directory of any
// store that is listed or that calls this one, as every store of its cluster does. It bootstraps the cluster
// only if it is listed itself and all others answer that they have none, so a wiped store can be started with
// its original flags.
func (n *Node) discoverDirectory(ctx context.Context) (*wire.StoreDirectory, error) {
	config := n.config
	listed := slices.DeleteFunc(slices.Clone(config.Stores), func(store *wire.Store) bool { return store.Name == config.Endpoint.Name() })
	isListed := len(listed) < len(config.Stores)
	startTime, logTime := time.Now(), time.Now()
	for {
		others := slices.Clone(listed)
		for _, caller := range n.callers.Range {
			if caller := caller.(*wire.Store); !slices.ContainsFunc(listed, func(store *wire.Store) bool { return store.Address == caller.Address }) {
				others = append(others, caller)
			}
		}
		newest, silentNames := queryDirectories(ctx, config.Endpoint, others)
		if newest != nil {
			return newest, nil
		}
		if isListed && len(silentNames) == 0 && (len(others) > 0 || time.Since(startTime) > callerTimeout) {
			damagedPath := config.FileSystem.PathJoin(config.DataDirectory, damagedDatabaseName)
			if _, err := config.FileSystem.Stat(damagedPath); err == nil {
				return nil, fmt.Errorf("no store has a usable database, and this one's damaged database is in %s; "+
					"restore a backup, or delete that directory to bootstrap an empty cluster", damagedPath)
			}
			return makeFirstDirectory(config.Stores, uint32(config.ShardCount), 0), nil
		}
		if time.Since(logTime) > discoveryLogInterval {
			logTime = time.Now()
			config.Logger.Warn("this store has no data and waits for others: to join a cluster, --stores must name one of its running stores; "+
				"to bootstrap one, all listed stores must run", "silent", silentNames)
		}
		if !clock.Sleep(ctx, discoveryInterval) {
			return nil, ctx.Err()
		}
	}
}

// queryDirectories returns a directory that one of the stores has, or else the stores that did not answer.
func queryDirectories(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store) (found *wire.StoreDirectory, silentNames []string) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	answers := make([]*wire.StoreDirectory, len(stores))
	var queries sync.WaitGroup
	for i, store := range stores {
		queries.Go(func() {
			conn := endpoint.Conn(store.Address, transport.ClassControl)
			conn.ResetConnectBackoff()
			if answers[i], _ = wire.NewStorePeerClient(conn).GetDirectory(ctx, &wire.Empty{}); answers[i].GetVersion() > 0 {
				cancel()
			}
		})
	}
	queries.Wait()
	for i, answer := range answers {
		if answer == nil {
			silentNames = append(silentNames, stores[i].Name)
		} else if answer.Version > found.GetVersion() {
			found = answer
		}
	}
	return found, silentNames
}

func makeFirstDirectory(stores []*wire.Store, shardCount uint32, backupID uint64) *wire.StoreDirectory {
	identity := &wire.ClusterIdentity{ShardCount: shardCount, BackupId: backupID}
	var entries []*wire.StoreEntry
	for _, store := range stores {
		identity.InitialStores = append(identity.InitialStores, store.Name+"="+store.Address)
		entries = append(entries, &wire.StoreEntry{Name: store.Name, Address: store.Address, State: wire.StoreState_STORE_STATE_ACTIVE})
	}
	slices.Sort(identity.InitialStores)
	if len(stores) == 1 {
		identity.Nonce = rand.Uint64()
	}
	return makeNextDirectory(&wire.StoreDirectory{Identity: identity}, entries...)
}

// initializeDatabase saves the first directory of an empty store. An initial store also gets the first state
// of its groups: the one in restored, or an empty one. For a wiped initial store that is a rollback to the
// beginning, which recovery handles.
func initializeDatabase(db *database, directory *wire.StoreDirectory, storeID uint64, restored map[uint32]*wire.AppliedState) {
	db.write(pebble.Sync, func(batch *pebble.Batch) {
		for groupID, placement := range directory.Placements {
			state := restored[groupID]
			if directory.Identity.BackupId == 0 || groupID == router.DirectoryGroup {
				state = &wire.AppliedState{Index: 1, Term: 1}
			}
			if directory.Version == 1 && state != nil && slices.Contains(placement.StoreIds, storeID) {
				writeFirstState(batch, groupID, placement, state)
			}
		}
		writeMessage(batch, directoryKey, directory)
	})
}

// writeFirstState starts a replica at state, with the stores of placement as its voters.
func writeFirstState(batch *pebble.Batch, groupID uint32, placement *wire.GroupPlacement, state *wire.AppliedState) {
	state.Replicas = &wire.ReplicaSet{Index: state.Index, Voters: placement.StoreIds}
	writeBaseState(batch, groupID, state, &raftpb.HardState{Term: &state.Term, Commit: &state.Index})
}
