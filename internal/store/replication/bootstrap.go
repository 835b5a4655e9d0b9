package replication

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	discoveryTimeout     = time.Second
	discoveryInterval    = 20 * time.Millisecond
	discoveryLogInterval = 5 * time.Second
	// callerRoundCount is the number of discovery intervals for which a store that knows no other store waits
	// for a call. Counting rounds leaves out the time for which the process was starved.
	callerRoundCount = 25
	// maxSoleStartCount bounds ClusterIdentity.SoleStartIds. An older disk is treated as another cluster's.
	maxSoleStartCount = 1024
)

// discovery finds the directory with which a store starts.
//
// The stores of the saved directory are asked by each replica's recovery poll. Any other store that is listed or that
// calls, as every store of the cluster does, may know a later membership, and must answer here first.
type discovery struct {
	node *Node
	// directory is the newest one seen. It starts as the one on the disk, which has version zero if that is empty.
	directory  *wire.StoreDirectory
	isEmpty    bool
	roundCount int
	// silentNames holds the stores that the last round waited for.
	silentNames []string
}

// startDiscovery publishes the saved directory at once, because stores that wait for each other must all answer.
func (n *Node) startDiscovery(db *database) *discovery {
	saved := readDirectory(db)
	n.directory.Store(saved)
	return &discovery{node: n, directory: saved, isEmpty: saved.Version == 0}
}

func (d *discovery) run(ctx context.Context) error {
	config := d.node.config
	for logTime := time.Now(); ; {
		targets := d.node.listQueryTargets(d.directory)
		if isDone, err := d.evaluateRound(targets, queryDirectories(ctx, config.Endpoint, targets, d.directory)); isDone || err != nil {
			return err
		}
		if time.Since(logTime) > discoveryLogInterval {
			logTime = time.Now()
			if d.isEmpty {
				config.Logger.Warn("this store has no data and waits for others: to join a cluster, --stores must name one of its running stores; "+
					"to bootstrap one, all listed stores must run", "silent", d.silentNames)
			} else {
				config.Logger.Warn("--stores lists stores that this store's disk does not know, so the disk may be outdated: start them, "+
					"or remove them from --stores if they never joined", "silent", d.silentNames)
			}
		}
		if !clock.Sleep(ctx, discoveryInterval) {
			return ctx.Err()
		}
	}
}

// evaluateRound takes the answer of each target, or nil, and reports whether the store may start with directory.
func (d *discovery) evaluateRound(targets []*wire.Store, answers []*wire.StoreDirectory) (isDone bool, err error) {
	config, name := d.node.config, d.node.config.Endpoint.Name()
	for _, answer := range answers {
		if isContinuation(d.directory, answer) {
			d.directory = answer
		} else if len(answer.GetEntries()) > 1 && !areCompatible(d.directory, answer) && isExpected(findEntry(answer, getStoreID(name))) {
			return false, newForkError(name, answer.Entries)
		}
	}
	d.silentNames = nil
	for i, target := range targets {
		if answers[i] == nil && findEntry(d.directory, getStoreID(target.Name)) == nil {
			d.silentNames = append(d.silentNames, target.Name)
		}
	}
	d.roundCount++
	hasWaited := d.roundCount > callerRoundCount
	isConfirmed := len(d.silentNames) == 0 && (len(d.directory.Entries) > 1 || len(targets) > 0 || hasWaited)
	switch {
	case d.isEmpty && d.directory.Version > 0:
		return true, nil // Any directory is safe with replicas that have nothing to offer.
	case d.isEmpty && isConfirmed && slices.ContainsFunc(config.Stores, func(store *wire.Store) bool { return store.Name == name }):
		if hasDamagedDatabase(config) {
			return false, fmt.Errorf("no store has a usable database, and this one's damaged database is in %s; "+
				"restore a backup, or delete that directory to bootstrap an empty cluster", getDamagedPath(config))
		}
		d.directory = makeFirstDirectory(config.Stores, uint32(config.ShardCount), 0)
	case d.isEmpty || !isConfirmed && (!config.TrustDisk || !hasWaited):
		return false, nil
	}
	d.directory = recordSoleStart(d.directory, name)
	return true, nil
}

// finish saves the directory and returns the engine that runs under it.
func (d *discovery) finish(ctx context.Context, db *database) *engine {
	if d.isEmpty {
		initializeDatabase(db, d.directory, getStoreID(d.node.config.Endpoint.Name()), nil)
	} else {
		db.write(pebble.Sync, func(batch *pebble.Batch) { writeMessage(batch, directoryKey, d.directory) })
	}
	d.node.directory.Store(d.directory)
	return newEngine(ctx, d.node, db, d.isEmpty)
}

// listQueryTargets returns the other stores that are listed or have called, unless all are in directory. Those
// that are in it need not answer, but their directory may account for one that does not.
func (n *Node) listQueryTargets(directory *wire.StoreDirectory) []*wire.Store {
	stores := slices.Clone(n.config.Stores)
	for _, caller := range n.callers.Range {
		if caller := caller.(*wire.Store); !slices.ContainsFunc(stores, func(store *wire.Store) bool { return store.Address == caller.Address }) {
			stores = append(stores, caller)
		}
	}
	stores = slices.DeleteFunc(stores, func(store *wire.Store) bool { return store.Name == n.config.Endpoint.Name() })
	if !slices.ContainsFunc(stores, func(store *wire.Store) bool { return findEntry(directory, getStoreID(store.Name)) == nil }) {
		return nil
	}
	return stores
}

// queryDirectories returns the answer of each store, or nil. It returns early with a continuation of known.
func queryDirectories(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store, known *wire.StoreDirectory) []*wire.StoreDirectory {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	answers := make([]*wire.StoreDirectory, len(stores))
	var queries sync.WaitGroup
	for i, store := range stores {
		queries.Go(func() {
			conn := endpoint.Conn(store.Address, transport.ClassControl)
			conn.ResetConnectBackoff()
			if answers[i], _ = wire.NewStorePeerClient(conn).GetDirectory(ctx, &wire.Empty{}); isContinuation(known, answers[i]) {
				cancel()
			}
		})
	}
	queries.Wait()
	return answers
}

// isSameCluster reports whether later belongs to the history that includes earlier. Every history includes the
// empty directory.
func isSameCluster(earlier, later *wire.StoreDirectory) bool {
	if earlier.Version == 0 {
		return true
	}
	identity, startIDs := proto.CloneOf(earlier.Identity), earlier.Identity.SoleStartIds
	if len(earlier.Entries) == 1 && (len(startIDs) == 0 || slices.Contains(later.Identity.SoleStartIds, startIDs[len(startIDs)-1])) {
		identity.SoleStartIds = later.Identity.SoleStartIds
	}
	return proto.Equal(identity, later.Identity)
}

// areCompatible reports whether two stores belong to one history. They can differ in their identities: a new store
// keeps the directory of a sole store until that has admitted it, and the sole store may restart meanwhile.
func areCompatible(a, b *wire.StoreDirectory) bool { return isSameCluster(a, b) || isSameCluster(b, a) }

func isContinuation(earlier, later *wire.StoreDirectory) bool {
	return later.GetVersion() > earlier.Version && isSameCluster(earlier, later)
}

// recordSoleStart returns directory with a new identity if the named store is its only one, and else unchanged.
func recordSoleStart(directory *wire.StoreDirectory, name string) *wire.StoreDirectory {
	if len(directory.Entries) > 1 || directory.Entries[0].Name != name {
		return directory
	}
	directory = proto.CloneOf(directory)
	startIDs := append(directory.Identity.SoleStartIds, rand.Uint64())
	directory.Identity.SoleStartIds = startIDs[max(len(startIDs)-maxSoleStartCount, 0):]
	return directory
}

// newForkError describes a store whose data has a history apart from that of the cluster with entries.
func newForkError(name string, entries []*wire.StoreEntry) error {
	var others []string
	for _, entry := range entries {
		if entry.Name != name && isExpected(entry) {
			others = append(others, entry.Name+"="+entry.Address)
		}
	}
	return fmt.Errorf("store %s has run as a cluster of its own, but is a member of another, and both keep their data; to rejoin that one, "+
		"move or empty its data directory, and start it with --stores %s", name, strings.Join(others, ","))
}

// readDirectory returns the directory on the disk, or one of version zero. A sole store has committed every
// directory in its log, and may have sent the last one to a new store before saving it.
func readDirectory(db *database) *wire.StoreDirectory {
	directory := &wire.StoreDirectory{}
	if readMessage(db, directoryKey, directory); len(directory.Entries) != 1 {
		return directory
	}
	log := loadStableLog(db, router.DirectoryGroup)
	entries, err := log.Entries(log.baseIndex+1, log.getLast().index+1, math.MaxUint64)
	mustSucceed(err)
	for _, entry := range entries {
		for command := range splitCommands(entry) {
			logged := &wire.StoreDirectory{}
			if mustSucceed(proto.Unmarshal(command, logged)); logged.Version > directory.Version {
				directory = logged
			}
		}
	}
	return directory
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
		mustSucceed(batch.Set(joiningKey, []byte{1}, nil))
	})
}

// writeFirstState starts a replica at state, with the stores of placement as its voters.
func writeFirstState(batch *pebble.Batch, groupID uint32, placement *wire.GroupPlacement, state *wire.AppliedState) {
	state.Replicas = &wire.ReplicaSet{Index: state.Index, Voters: placement.StoreIds}
	writeBaseState(batch, groupID, state, &raftpb.HardState{Term: &state.Term, Commit: &state.Index})
}
